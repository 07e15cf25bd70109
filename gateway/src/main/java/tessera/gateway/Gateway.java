package tessera.gateway;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import tessera.api.BadInputException;
import tessera.client.Client;
import tessera.jobs.frontier.Endpoint;
import tessera.node.cluster.ClusterDirectory;

/** One frontier's gRPC server. Calls run on virtual threads, so they simply wait for the job. */
final class Gateway implements AutoCloseable {
  /** Far above what is stored, so that an oversized URL is skipped and does not end its stream. */
  static final int MOST_MESSAGE_BYTES = 16 << 20;

  private final Server server;
  private final Client client;

  private Gateway(Server server, Client client) {
    this.server = server;
    this.client = client;
  }

  static Gateway open(
      ClusterDirectory cluster, String job, InetSocketAddress address, Optional<Endpoint.Tls> tls)
      throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .executor(Thread::startVirtualThread)
            .maxInboundMessageSize(MOST_MESSAGE_BYTES)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    tls.map(Gateway::credentials).ifPresent(builder::sslContext);
    // A client of its own keeps the crawlers' traffic off the controller's loop.
    Client client = Client.connect(cluster);
    try {
      Partitions partitions = new Partitions(FrontierJob.named(job, client));
      return new Gateway(
          builder.addService(new FrontierService(partitions)).build().start(), client);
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
    server.shutdownNow();
    client.close();
  }
}
