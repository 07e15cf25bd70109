/**
 * One epoch on one worker. The leader's {@link tessera.core.coordinator.job.Barrier} sends a
 * command down the tree. Each {@link tessera.core.worker.epoch.WorkerEpoch} passes it on to its
 * {@code BarrierNode}, runs the step on its {@code WorkerTables}, and sends one report back up.
 */
package tessera.core.worker.epoch;
