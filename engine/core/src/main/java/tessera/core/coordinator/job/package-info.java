/**
 * A job on the leader: one epoch after another, each from the last recorded checkpoint, until the
 * job stops. Four classes nest, each within the one before it:
 *
 * <ol>
 *   <li>{@link tessera.core.coordinator.job.JobRun} is the job, and ends in a {@code
 *       JobCompletion}.
 *   <li>{@code EpochSupervisor} replaces an epoch that has ended. It asks {@code Readiness}, {@code
 *       MissingCheckpointFiles}, {@code Retries} and {@code ExecutorAllocation} whether and when to
 *       begin the next.
 *   <li>{@code Epoch} watches its members for faults. It asks {@code Rebalancing} whether to end so
 *       as to change its members, and permits each round.
 *   <li>{@code DriverEpoch}, in the driver process, does the epoch's work: load, restore, and run
 *       rounds. Each step goes through the {@code Barrier}, and {@code CheckpointCoordinator} takes
 *       checkpoints between steps.
 * </ol>
 */
package tessera.core.coordinator.job;
