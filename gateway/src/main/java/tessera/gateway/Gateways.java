package tessera.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.engine.job.Arguments;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Status;
import tessera.jobs.frontier.Endpoint;
import tessera.jobs.frontier.Frontier;
import tessera.node.cluster.ClusterDirectory;

/**
 * Keeps a gateway open in this controller for each frontier job that has not stopped. Controllers
 * that share a host all want the same port: one gets it, and the others keep trying, so that one of
 * them takes over when it dies.
 */
public final class Gateways {
  private static final Logger LOG = LoggerFactory.getLogger(Gateways.class);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final ClusterDirectory cluster;
  private final String ownAddress;
  private final Client client;
  private final Map<Long, List<WantedGateway>> byJobId = new HashMap<>();

  private Gateways(ClusterDirectory cluster, int controller, Client client) {
    ownAddress = cluster.controllers().get(controller);
    this.cluster = cluster;
    this.client = client.withTimeout(Duration.ofSeconds(1));
  }

  /** Watches the cluster on a daemon thread, for the life of the process. */
  public static void start(ClusterDirectory cluster, int controller, Client client) {
    Thread.ofPlatform()
        .name("gateways")
        .daemon()
        .start(new Gateways(cluster, controller, client)::watch);
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(PAUSE);
        try {
          follow(client.jobs());
        } catch (RequestException e) {
          LOG.debug("The gateways stay as they are until a controller leads: {}", e.getMessage());
        } catch (RuntimeException e) {
          LOG.error("Cannot tell which frontiers to serve; trying again", e);
        }
        byJobId.values().stream().flatMap(List::stream).forEach(WantedGateway::open);
      }
    } catch (InterruptedException _) {
      byJobId.values().stream().flatMap(List::stream).forEach(WantedGateway::close);
    }
  }

  private void follow(List<Status.Job> jobs) {
    Map<Long, List<WantedGateway>> stopped = new HashMap<>(byJobId);
    for (Status.Job job : jobs) {
      if (job.code().equals(Frontier.CODE)
          && !job.state().stopped()
          && stopped.remove(job.id()) == null) {
        byJobId.put(job.id(), wanted(client.specification(job.name())));
      }
    }
    byJobId.keySet().removeAll(stopped.keySet());
    stopped.values().stream().flatMap(List::stream).forEach(WantedGateway::close);
  }

  private List<WantedGateway> wanted(JobSpec spec) {
    Endpoint endpoint = endpointOf(spec).orElse(null);
    if (endpoint == null) {
      return List.of();
    }
    return FrontierPort.addresses(endpoint, ownAddress).stream()
        .map(address -> new WantedGateway(spec.name(), address, endpoint.tls()))
        .toList();
  }

  /**
   * Empty for a job that only looked like a frontier in the list: a user's class of that name, or
   * another job that has taken the name since.
   */
  static Optional<Endpoint> endpointOf(JobSpec spec) {
    return spec.jar().length == 0 && spec.code().equals(Frontier.CODE)
        ? Optional.of(Endpoint.from(new Arguments(spec.arguments(), spec.directory())))
        : Optional.empty();
  }

  /** A gateway that should be open, and may be. */
  private final class WantedGateway {
    private final String job;
    private final InetSocketAddress address;
    private final Optional<Endpoint.Tls> tls;
    private @Nullable Gateway gateway;
    private String complaint = "";

    WantedGateway(String job, InetSocketAddress address, Optional<Endpoint.Tls> tls) {
      this.job = job;
      this.address = address;
      this.tls = tls;
    }

    void open() {
      if (gateway != null) {
        return;
      }
      try {
        FrontierPort.checkFree(address);
        gateway = Gateway.open(cluster, job, address, tls);
        LOG.info("Serving the job {} at {}", job, address);
      } catch (IOException | RuntimeException e) {
        if (!complaint.equals(e.toString())) {
          complaint = e.toString();
          LOG.warn(
              "This controller cannot serve the job {} and will keep trying: {}."
                  + " That is expected only if another controller on this host has the port.",
              job,
              e.getMessage());
        }
      }
    }

    void close() {
      if (gateway != null) {
        gateway.close();
      }
    }
  }
}
