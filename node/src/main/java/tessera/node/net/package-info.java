/**
 * The engine's scheduler and network, which share Netty's event loops.
 *
 * <p>{@link tessera.node.net.LoopScheduler} is time and threads, with what only a real JVM needs:
 * {@code SpareHeap}. {@link tessera.node.net.NettyNetwork} makes a {@code FramedConnection} for
 * each peer, always over mutual {@link tessera.node.net.Tls}. {@code OpenConnections} spreads
 * revocations, and holds the limits on clients.
 */
package tessera.node.net;
