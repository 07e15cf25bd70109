/** The engine's two entry points, each of which hands messages to the protocols beneath it. */
package tessera.engine.node;
