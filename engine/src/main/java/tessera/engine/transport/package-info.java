/**
 * How a message gets from one node to another. {@link tessera.engine.transport.Peers} keeps a
 * node's connections and may lose what it sends; {@link tessera.engine.transport.Streams} delivers
 * each message of an epoch over them exactly once, and in order.
 *
 * <p>Each deals with the faults that it alone can see. Peers sees a dial go unanswered: after 0.5 s
 * it asks its neighbours for a way round, and after 0.8 s it takes one that was offered. A stream
 * sees that its messages are not acknowledged: it has Peers try another neighbour every 1.5 s while
 * there is no connection, has it reconnect after 2 s, and after 6 s reports the member unreachable.
 * The reasons are in journal/membership.md.
 */
package tessera.engine.transport;
