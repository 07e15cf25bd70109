/**
 * Who gets what in a job's next epoch: a seat in the grid, partitions, and a share of the writing.
 * A poor choice here costs time and never an answer.
 */
package tessera.core.coordinator.assignment;
