package tessera.frontier.grpc;

import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private final List<GatewayTls> inUse = new ArrayList<>();
  private final Set<String> complaints = new HashSet<>();

  @Override
  public void serve(ClusterDirectory cluster, String host, JobSpec job)
      throws InterruptedException {
    Endpoint endpoint = Endpoint.from(new Arguments(job.arguments(), job.directory()));
    List<InetSocketAddress> wanted = new ArrayList<>(FrontierPort.addresses(endpoint, host));
    while (true) {
      wanted.removeIf(address -> tryToOpen(cluster, job, address, endpoint));
      inUse.forEach(GatewayTls::reload);
      Thread.sleep(PAUSE);
    }
  }

  private boolean tryToOpen(
      ClusterDirectory cluster, JobSpec job, InetSocketAddress address, Endpoint endpoint) {
    try {
      FrontierPort.checkFree(address);
      Optional<GatewayTls> tls = endpoint.tls().map(GatewayTls::new);
      open.add(listen(cluster, job, address, tls.map(SslContext.class::cast)));
      tls.ifPresent(inUse::add);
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
      FrontierServer.Gate gate =
          tls.isPresent() ? FrontierServer.Gate.OPEN : LocalUsers.of(cluster.path());
      return new FrontierServer(
          FrontierJob.of(job, client), address, tls, gate, FrontierServer.Limits.DEFAULT);
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
