/**
 * Saved files: checkpoints, published tables and the data of backups. Files never change. A {@code
 * Manifest} in the metadata store says which of them make up a job's state or a table, and which
 * workers hold each.
 *
 * <p><b>On the leader.</b> The {@link tessera.core.store.Store} has a {@link
 * tessera.core.store.Dataset} for each job and each version of a table, which decides what workers
 * may delete. {@code Repair} replaces lost copies, and a {@link tessera.core.store.Transfer} copies
 * files into a backup or out of one. Both work through the one {@code CopyScheduler}.
 */
package tessera.core.store;
