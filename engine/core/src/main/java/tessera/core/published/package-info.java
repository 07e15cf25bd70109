/**
 * The files of published tables: how they are written and read. {@code
 * tessera.core.coordinator.catalog} keeps their names and versions.
 *
 * <p><b>Writing.</b> Kernels' output lines become rows in a {@link
 * tessera.core.published.RowCollector}. When the program has returned, a {@code WriteStep} sends
 * each row to the worker that builds its shard, and that worker writes the shard as one checkpoint
 * file, on three disks, as a checkpoint's files are written.
 *
 * <p><b>Reading.</b> {@link tessera.protocol.rows.TableLayout} says where a key lies. The leader,
 * for a client, or an executor, for a kernel, splits a {@link tessera.core.published.LookupBatch}
 * by shard. {@link tessera.core.published.ShardClient} asks a holder of each, whose {@link
 * tessera.core.published.ShardServer} reads its disk.
 */
package tessera.core.published;
