/**
 * Assigns ranks and partitions to the workers of a job's next epoch. A poor choice here costs time,
 * but cannot change a result.
 */
package tessera.core.coordinator.assignment;
