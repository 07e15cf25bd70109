/**
 * Partitions of any keys. The frozen version is a log of records with an index, and a checkpoint
 * saves the range of it that is new. The reasons are in journal/decisions/table-stores.md.
 */
package tessera.core.table.log;
