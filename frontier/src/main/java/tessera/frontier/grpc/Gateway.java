package tessera.frontier.grpc;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import javax.net.ssl.SSLException;
import tessera.api.BadInputException;
import tessera.client.ProtocolClient;
import tessera.frontier.Endpoint;
import tessera.net.cluster.ClusterDirectory;

/** One frontier's gRPC server, and its connection to the cluster. */
final class Gateway implements AutoCloseable {
  private final FrontierServer server;
  private final ProtocolClient client;

  private Gateway(FrontierServer server, ProtocolClient client) {
    this.server = server;
    this.client = client;
  }

  static Gateway open(
      ClusterDirectory cluster, String job, InetSocketAddress address, Optional<Endpoint.Tls> tls)
      throws IOException {
    Optional<SslContext> context = tls.map(Gateway::credentials);
    // A client of its own keeps the crawlers' traffic off the controller's loop.
    ProtocolClient client = ProtocolClient.connect(cluster);
    try {
      FrontierJob frontier = FrontierJob.named(job, client);
      return new Gateway(
          new FrontierServer(frontier, address, context, FrontierServer.Limits.DEFAULT), client);
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  static SslContext credentials(Endpoint.Tls tls) {
    try {
      SslContextBuilder builder =
          GrpcSslContexts.forServer(new File(tls.certificate()), new File(tls.key()));
      tls.clients()
          .ifPresent(file -> builder.trustManager(new File(file)).clientAuth(ClientAuth.REQUIRE));
      return builder.build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new BadInputException("cannot use the frontier's TLS credentials: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    server.close();
    client.close();
  }
}
