/** Partitions with a value for each page, held in arrays and saved as packed bits. */
package tessera.engine.table.dense;
