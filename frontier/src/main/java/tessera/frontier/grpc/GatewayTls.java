package tessera.frontier.grpc;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.DecoderException;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSessionContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.frontier.Endpoint;

/** A gateway's TLS credentials, which can be replaced on disk. Open connections keep theirs. */
final class GatewayTls extends SslContext {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayTls.class);

  private final Endpoint.Tls files;
  private volatile SslContext current;
  private String lastTried;

  /** Refuses credentials that cannot be used. */
  GatewayTls(Endpoint.Tls files) {
    this.files = files;
    lastTried = text();
    current = credentials(files);
  }

  /** Files that are half copied or unusable are ignored. */
  void reload() {
    String text = text();
    if (!text.equals(lastTried)) {
      lastTried = text;
      try {
        current = credentials(files);
        LOG.info("now using the renewed {}", files);
      } catch (BadInputException e) {
        LOG.warn("the credentials in use are kept: {}", e.getMessage());
      }
    }
  }

  private String text() {
    try {
      StringBuilder all = new StringBuilder();
      for (String file :
          Stream.concat(Stream.of(files.certificate(), files.key()), files.clients().stream())
              .toList()) {
        all.append(Files.readString(Path.of(file), StandardCharsets.ISO_8859_1));
      }
      return all.toString();
    } catch (IOException e) {
      // Parsing them will say what is wrong.
      return "";
    }
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return current.cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // gRPC asks for it.
  public io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNegotiator
      applicationProtocolNegotiator() {
    return current.applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return current.newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return current.newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return current.sessionContext();
  }

  private static SslContext credentials(Endpoint.Tls tls) {
    try {
      SslContextBuilder builder =
          GrpcSslContexts.forServer(new File(tls.certificate()), new File(tls.key()));
      requireHandshake(builder.build(), tls);
      tls.clients()
          .ifPresent(file -> builder.trustManager(new File(file)).clientAuth(ClientAuth.REQUIRE));
      return builder.build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new BadInputException("cannot use the frontier's TLS credentials: " + e.getMessage());
    }
  }

  /** In memory. Only a handshake shows whether the key is the certificate's. */
  private static void requireHandshake(SslContext server, Endpoint.Tls tls) throws SSLException {
    SslContext anyClient =
        GrpcSslContexts.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE).build();
    EmbeddedChannel gateway = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel crawler = new EmbeddedChannel(anyClient.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (deliver(crawler, gateway) || deliver(gateway, crawler)) {
        // Each message may call for another.
      }
    } catch (DecoderException e) {
      throw new SSLException(
          "%s is not the key of %s (%s)".formatted(tls.key(), tls.certificate(), e.getMessage()),
          e);
    } finally {
      var _ = gateway.pipeline().close();
      var _ = crawler.pipeline().close();
      gateway.releaseOutbound();
      crawler.releaseOutbound();
    }
  }

  private static boolean deliver(EmbeddedChannel from, EmbeddedChannel to) {
    Object message = from.readOutbound();
    if (message != null) {
      to.writeInbound(message);
    }
    return message != null;
  }
}
