/**
 * A job on the leader: one epoch after another, each from the last recorded checkpoint, until the
 * job stops. {@link tessera.core.coordinator.job.Jobs} assembles the parts. Each of these calls
 * only those after it, and gets their answers as values:
 *
 * <ol>
 *   <li>{@link tessera.core.coordinator.job.JobRun} replaces an epoch that has ended, or ends the
 *       job with its {@code JobCompletion}. It asks {@code Attempts} whether to go on, {@code
 *       Readiness} when, and {@code EpochMembers} on which workers.
 *   <li>{@code Epoch} runs the steps that {@code DriverEpoch}, in the driver process, asks for, and
 *       watches its members for faults.
 *   <li>{@code Rebalancing} says when the members could be better chosen.
 *   <li>{@code CheckpointCoordinator} takes checkpoints between steps.
 *   <li>{@code Barrier} runs one step on all workers.
 * </ol>
 */
package tessera.core.coordinator.job;
