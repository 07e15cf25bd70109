package tessera.net;

import io.netty.channel.Channel;
import tessera.protocol.Identity;

/** Takes over connections whose TLS handshake selected HTTP (by ALPN) instead of frames. */
public interface HttpAcceptor {
  /**
   * Adds its handlers to the channel's pipeline. Called on the channel's event loop.
   *
   * @param peer signed by the cluster's authority, but possibly revoked
   * @param limiter shared with the port's other clients; the connection must add and remove itself
   * @param openedNanos the {@link System#nanoTime} before the handshake, and so before any request
   *     was sent
   */
  void accept(Channel channel, Identity peer, ConnectionLimiter limiter, long openedNanos);
}
