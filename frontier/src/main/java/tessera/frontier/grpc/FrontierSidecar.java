package tessera.frontier.grpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.job.Arguments;
import tessera.frontier.Endpoint;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.JobSpec;
import tessera.server.Sidecar;

/**
 * Serves one frontier's gRPC API beside one controller. Controllers that share a host all want the
 * same port: one sidecar gets it, and the others keep trying, so that one of them takes over when
 * it dies.
 */
public final class FrontierSidecar implements Sidecar {
  private static final Logger LOG = LoggerFactory.getLogger(FrontierSidecar.class);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final List<Gateway> open = new ArrayList<>();
  private final Set<String> complaints = new HashSet<>();

  @Override
  public void serve(ClusterDirectory cluster, String host, JobSpec job)
      throws InterruptedException {
    Endpoint endpoint = Endpoint.from(new Arguments(job.arguments(), job.directory()));
    List<InetSocketAddress> wanted = new ArrayList<>(FrontierPort.addresses(endpoint, host));
    while (true) {
      wanted.removeIf(address -> tryToOpen(cluster, job.name(), address, endpoint));
      Thread.sleep(PAUSE);
    }
  }

  private boolean tryToOpen(
      ClusterDirectory cluster, String job, InetSocketAddress address, Endpoint endpoint) {
    try {
      FrontierPort.checkFree(address);
      open.add(Gateway.open(cluster, job, address, endpoint.tls()));
      LOG.info("{}: serving at {}", job, address);
      return true;
    } catch (IOException | RuntimeException e) {
      if (complaints.add(e.toString())) {
        LOG.warn(
            "{}: cannot serve beside this controller, and will keep trying: {}."
                + " That is expected only if another controller on this host has the port.",
            job,
            e.getMessage());
      }
      return false;
    }
  }
}
