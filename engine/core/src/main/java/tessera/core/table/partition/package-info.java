/**
 * What a partition does however it is held: it keeps a frozen and a pending version, commits at the
 * barrier, and is saved as a chain of segments.
 */
package tessera.core.table.partition;
