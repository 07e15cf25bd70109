/**
 * An executor's side of the inputs that a cluster keeps between jobs. One consists of
 * <em>pieces</em>: its base, and any number of columns. A piece has a <em>part</em> from each
 * partition of the job that wrote it, whose bytes only the input's library understands.
 *
 * <p>All that one job writes is one dataset in the leader's catalog, in which each part is a shard.
 * So it is copied, repaired and backed up as a version of a published table is.
 */
package tessera.core.kernel.kept;
