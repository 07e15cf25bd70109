/**
 * The workers' side of checkpoints. Each worker writes its partitions as one checkpoint file, which
 * is copied or striped within a fixed group of workers. The leader records a manifest of all the
 * files once every replica is durable, and only then are older files deleted.
 *
 * <p><b>Saving.</b> A worker's {@link tessera.core.checkpoint.CheckpointParticipant} has a {@code
 * CheckpointWriter} send its snapshots to the file's {@link tessera.core.store.ReplicaSet}, or to
 * {@code SpareHolders} if those fail or are slow. Each holder's {@code UploadChannel} puts them on
 * disk. From the reports, the leader's {@link tessera.core.coordinator.checkpoint.CheckpointState}
 * makes the next {@link tessera.core.store.Manifest}.
 *
 * <p><b>Restoring.</b> {@link tessera.core.checkpoint.RestorePlan} tells each worker its part of
 * the manifest, a bounded number of segments at a time. Its {@link
 * tessera.core.checkpoint.RestoreStep} runs a {@code SegmentSearch} for each segment. Reading,
 * repairing and deleting files belong to {@link tessera.core.store}.
 */
package tessera.core.checkpoint;
