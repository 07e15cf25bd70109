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
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.client.ProtocolClient;
import tessera.core.job.Arguments;
import tessera.frontier.Endpoint;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.JobSpec;
import tessera.server.Sidecar;

/**
 * The gateway: serves one frontier's gRPC API beside one controller. Controllers that share a host
 * all want the same port: one sidecar gets it, and the others keep trying, so that one of them
 * takes over when it dies.
 */
public final class FrontierSidecar implements Sidecar {
  private static final Logger LOG = LoggerFactory.getLogger(FrontierSidecar.class);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final List<FrontierServer> open = new ArrayList<>();
  private final Set<String> complaints = new HashSet<>();

  @Override
  public void serve(ClusterDirectory cluster, String host, JobSpec job)
      throws InterruptedException {
    Endpoint endpoint = Endpoint.from(new Arguments(job.arguments(), job.directory()));
    List<InetSocketAddress> wanted = new ArrayList<>(FrontierPort.addresses(endpoint, host));
    while (true) {
      wanted.removeIf(address -> tryToOpen(cluster, job, address, endpoint));
      Thread.sleep(PAUSE);
    }
  }

  private boolean tryToOpen(
      ClusterDirectory cluster, JobSpec job, InetSocketAddress address, Endpoint endpoint) {
    try {
      FrontierPort.checkFree(address);
      open.add(listen(cluster, job, address, endpoint.tls().map(FrontierSidecar::credentials)));
      LOG.info("{}: serving at {}", job.name(), address);
      return true;
    } catch (IOException | RuntimeException e) {
      if (complaints.add(e.toString())) {
        LOG.warn(
            "{}: cannot serve beside this controller, and will keep trying: {}."
                + " That is expected only if another controller on this host has the port.",
            job.name(),
            e.getMessage());
      }
      return false;
    }
  }

  private static FrontierServer listen(
      ClusterDirectory cluster, JobSpec job, InetSocketAddress address, Optional<SslContext> tls)
      throws IOException {
    ProtocolClient client = ProtocolClient.connect(cluster);
    try {
      return new FrontierServer(
          FrontierJob.of(job, client), address, tls, FrontierServer.Limits.DEFAULT);
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  static SslContext credentials(Endpoint.Tls tls) {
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
