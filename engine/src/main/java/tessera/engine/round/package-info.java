/**
 * One epoch, from both ends. The controller's {@link tessera.engine.round.Barrier} sends an order
 * down the tree. Each {@link tessera.engine.round.WorkerEpoch} passes it on to its {@code Subtree},
 * runs the step on its {@code WorkerTables}, and sends one report back up.
 */
package tessera.engine.round;
