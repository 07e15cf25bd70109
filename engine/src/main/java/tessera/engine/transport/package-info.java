/**
 * How a message gets from one node to another. {@link tessera.engine.transport.Peers} keeps a
 * node's connections and may lose what it sends; {@link tessera.engine.transport.Streams} delivers
 * each message of an epoch over them exactly once, and in order.
 */
package tessera.engine.transport;
