/**
 * The files of published tables: how they are written and read. {@code tessera.engine.catalog}
 * keeps their names and versions.
 *
 * <p><b>Writing.</b> Kernels' output lines become rows in a {@link
 * tessera.engine.published.RowCollector}. When the program has returned, a {@code WriteStep} sends
 * each row to the worker that builds its shard, and that worker writes the shard as one piece, on
 * three disks, as a checkpoint's pieces are written.
 *
 * <p><b>Reading.</b> {@link tessera.engine.published.TableLayout} says where a key lies. The
 * leader, for a client, or an executor, for a kernel, splits a {@link
 * tessera.engine.published.LookupBatch} by shard. {@link tessera.engine.published.ReplicaClient}
 * asks a holder of each, whose {@link tessera.engine.published.ReplicaServer} reads its disk.
 */
package tessera.engine.published;
