/**
 * One epoch, from both ends. The controller's {@link tessera.core.coordinator.job.Barrier} sends an
 * order down the tree. Each {@link tessera.core.worker.epoch.WorkerEpoch} passes it on to its
 * {@code BarrierNode}, runs the step on its {@code WorkerTables}, and sends one report back up.
 */
package tessera.core.worker.epoch;
