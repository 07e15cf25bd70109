package tessera.node.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import javax.net.ssl.SSLException;
import tessera.node.cluster.Credentials;

/** Mutually authenticated TLS 1.3: BoringSSL where it loads, and otherwise the JDK's. */
public final class Tls {
  public static final String PROTOCOL = "TLSv1.3";

  /** A controller that has just started may have a thousand handshakes queued on one core. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 15_000;

  static {
    NettySettings.apply();
  }

  private final SslContext client;
  private final SslContext server;

  public Tls(Credentials credentials) throws IOException {
    ClusterKey key = new ClusterKey(credentials);
    ClusterTrust trust = new ClusterTrust(credentials);
    client = build(SslContextBuilder.forClient().keyManager(key), trust);
    server = build(SslContextBuilder.forServer(key).clientAuth(ClientAuth.REQUIRE), trust);
  }

  /** The first call unpacks and loads the native library. */
  public static SslProvider provider() {
    return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }

  private static SslContext build(SslContextBuilder builder, ClusterTrust trust)
      throws IOException {
    return builder
        .sslProvider(provider())
        .protocols(PROTOCOL)
        .trustManager(trust)
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Whether a connection failed because one end would not have the other, not by accident. */
  static boolean isRefusal(Throwable cause) {
    return cause instanceof SSLException
        && !(cause instanceof SslHandshakeTimeoutException)
        && !(cause instanceof SslClosedEngineException);
  }

  SslHandler handler(boolean dialled, ByteBufAllocator allocator) {
    SslHandler handler = (dialled ? client : server).newHandler(allocator);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    // OutgoingFrames has gathered frames into segments; gathering them again would copy them.
    handler.setWrapDataSize(0);
    handler.setCloseNotifyFlushTimeoutMillis(1_000);
    return handler;
  }
}
