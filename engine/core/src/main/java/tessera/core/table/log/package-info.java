/**
 * Partitions of any keys. The frozen version is a log of records with an index, and a checkpoint
 * saves the range of it that is new. The reasons are in journal/decisions/table-stores.md.
 *
 * <p>A partition that outgrows memory keeps only recent writes in that log, above sorted runs on
 * the disk. Start at {@code LogPartition}. {@code Runs} merges them, {@code SpilledChain} saves
 * them, and {@link tessera.core.table.log.TableMemory} decides when. The reasons are in
 * journal/decisions/sorted-runs.md.
 */
package tessera.core.table.log;
