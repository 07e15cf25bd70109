/**
 * The engine's entry points: a {@code controller} and a {@code worker}, and their child processes,
 * a {@code driver} and an {@code executor}. Each hands messages and ticks to the protocols beneath
 * it.
 */
package tessera.engine.node;
