/**
 * Saved files: checkpoints, published tables and the data of backups. Files never change. A {@link
 * tessera.core.store.Manifest} in the metadata store says which of them make up a job's state or a
 * table, and which workers hold each: a {@code ReplicaSet} of copies, or {@code Stripes}.
 *
 * <p><b>On the leader.</b> The {@link tessera.core.store.Store} has a {@link
 * tessera.core.store.Dataset} for each job and each version of a table, which decides what workers
 * may delete. {@code Repair} replaces lost copies, and a {@link tessera.core.store.Transfer} copies
 * files into a backup or out of one. A {@link tessera.core.store.TopUp} gives new files the copies
 * that a job could not make, and {@code SpareCopies} gives old ones a fourth. All work through the
 * one {@code CopyScheduler}, and {@link tessera.core.store.Safety} says how many copies are needed
 * and which count, by the recorded {@link tessera.core.store.Membership}.
 *
 * <p><b>On a worker,</b> or on a controller that stands in for one (see {@link
 * tessera.core.store.Holders}). The {@link tessera.core.store.WorkerStore} serves and deletes the
 * files on its disk, and the {@link tessera.core.store.FileCopier} runs the leader's tasks. A copy
 * and a restore both read through a {@link tessera.core.store.SegmentSearch}, which tries the
 * holders until the bytes pass their checksum. Only the first writing of a file is elsewhere, in
 * {@code checkpoint}.
 */
package tessera.core.store;
