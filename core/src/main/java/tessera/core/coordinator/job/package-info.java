/**
 * A job's life on the leader: one epoch after another, each from the last recorded checkpoint,
 * until the job stops. Four classes nest, each within the one before it:
 *
 * <ol>
 *   <li>{@link tessera.core.coordinator.job.JobRun} is the job, and ends in a {@code
 *       JobCompletion}.
 *   <li>{@code Recovery} replaces an epoch that has ended. It asks {@code Readiness}, {@code
 *       MissingCheckpointFiles}, {@code StorageFailures} and {@code ExecutorAllocation} whether to,
 *       and when.
 *   <li>{@code Epoch} watches its members for faults, and for {@code Rebalancing}.
 *   <li>{@code DriverEpoch} is its work, done in a driver: load, restore, and run {@code
 *       LiveRounds}. {@code CheckpointScheduler} takes checkpoints between those.
 * </ol>
 */
package tessera.core.coordinator.job;
