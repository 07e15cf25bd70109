/**
 * How bytes get from one node to another exactly once: {@link tessera.engine.exchange.Peers} keeps
 * connections, {@link tessera.engine.exchange.Streams} makes them reliable within an epoch, and
 * {@link tessera.engine.exchange.Exchange} batches, relays and counts a step's parcels, on the grid
 * that {@link tessera.engine.exchange.Hops} has chosen.
 */
package tessera.engine.exchange;
