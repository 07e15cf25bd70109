/**
 * The leader's side of checkpoints: starting and recording them, compacting their chains, and
 * re-replicating their files. The workers' side is in {@link tessera.core.checkpoint}.
 */
package tessera.core.coordinator.checkpoint;
