/**
 * The engine's two entry points, a {@code controller} and a {@code worker}, and what both have.
 * Each hands messages and ticks to the protocols beneath it.
 */
package tessera.engine.node;
