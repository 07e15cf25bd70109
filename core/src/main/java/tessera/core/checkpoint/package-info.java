/**
 * Saving and restoring. Each worker writes its partitions as one checkpoint file, copied or striped
 * within a fixed group; the controller records a manifest of all checkpoint files once every copy
 * is durable; only then do older checkpoint files go.
 *
 * <p><b>Saving.</b> A worker's {@link tessera.core.checkpoint.CheckpointParticipant} has a {@code
 * CheckpointWriter} send its snapshots to the checkpoint file's {@link
 * tessera.core.checkpoint.ReplicaSet}, or to {@code SpareHolders} if those fail or are slow, whose
 * {@code ReplicaWriter} put them on disk. From the reports, the leader's {@link
 * tessera.core.coordinator.checkpoint.CheckpointCoordinator} makes the next {@link
 * tessera.core.checkpoint.Manifest}.
 *
 * <p><b>Restoring.</b> {@link tessera.core.checkpoint.RestoreCoordinator} tells each worker its
 * part of the manifest. Its {@link tessera.core.checkpoint.RestoreStep} runs a {@code
 * SegmentSearch} for each segment, which reads through {@code CheckpointReader}: from a disk, or by
 * {@code FetchClient} from another worker's {@link tessera.core.checkpoint.CheckpointStore}.
 *
 * <p><b>Repairing.</b> The leader's {@link tessera.core.coordinator.checkpoint.Rereplication} has
 * the workers' {@link tessera.core.checkpoint.Replicator}s check and copy checkpoint files, with no
 * job running.
 */
package tessera.core.checkpoint;
