/**
 * How a message gets from one node to another. {@link tessera.core.rpc.Peers} keeps a node's
 * connections and may lose what it sends; {@link tessera.core.rpc.Streams} delivers each message of
 * an epoch over them exactly once, and in order.
 *
 * <p>A path that carries nothing is left to {@code PathRepair}, whoever notices it. If a stream has
 * still had no answer after 6 s, it reports the member as unreachable. The reasons are in
 * journal/decisions/membership.md.
 */
package tessera.core.rpc;
