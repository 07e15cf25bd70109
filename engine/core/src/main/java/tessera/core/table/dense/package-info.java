/**
 * Partitions with a value for each key of an input table, held in arrays and saved as packed bits.
 */
package tessera.core.table.dense;
