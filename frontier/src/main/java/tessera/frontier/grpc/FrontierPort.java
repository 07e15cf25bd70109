package tessera.frontier.grpc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.frontier.Endpoint;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;

/**
 * What the command that submits a frontier can tell of its port, if a controller is on its host.
 */
public final class FrontierPort {
  private static final Duration RETRY = Duration.ofMillis(20);

  /** The gateway of a job that was just cancelled needs a moment to let go. */
  private static final Duration RELEASE = Duration.ofSeconds(2);

  private static final Duration OPENING = Duration.ofSeconds(30);

  private FrontierPort() {}

  /** Refuses a port that is taken, and credentials that cannot be used. */
  public static void checkUsable(Endpoint endpoint) {
    var _ = endpoint.tls().map(GatewayTls::new);
    try {
      retry(RELEASE, () -> checkFree(address(endpoint)));
    } catch (IOException e) {
      throw new BadInputException(e.getMessage() + "; stop what uses it, or give another --port");
    }
  }

  /** Returns once crawlers can connect. */
  public static void awaitOpen(Endpoint endpoint) throws IOException {
    try {
      retry(OPENING, () -> new Socket(InetAddress.getLoopbackAddress(), endpoint.port()).close());
    } catch (IOException e) {
      throw new IOException(
          "the job was accepted, but nothing listens on port %d; the controllers' logs say why"
              .formatted(endpoint.port()),
          e);
    }
  }

  /** Where a controller listens. Those with loopback addresses of their own are each reachable. */
  static List<InetSocketAddress> addresses(Endpoint endpoint, String host) {
    return endpoint.tls().isEmpty() && host.startsWith("127.")
        ? Stream.of(address(endpoint), new InetSocketAddress(host, endpoint.port()))
            .distinct()
            .toList()
        : List.of(address(endpoint));
  }

  private static InetSocketAddress address(Endpoint endpoint) {
    return endpoint.tls().isPresent()
        ? new InetSocketAddress(endpoint.port())
        : new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.port());
  }

  /** Binds without listening, so that {@link #awaitOpen} cannot take this for the gateway. */
  static void checkFree(InetSocketAddress address) throws IOException {
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on port " + address.getPort() + ": " + e.getMessage(), e);
    }
  }

  public static boolean hasControllerHere(ClusterDirectory cluster) {
    return cluster.controllers().stream().anyMatch(FrontierPort::isHere);
  }

  private static boolean isHere(String hostAndPort) {
    try {
      InetAddress host = InetAddress.getByName(Address.parse(hostAndPort).host());
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (IOException _) {
      return false;
    }
  }

  private interface Attempt {
    void run() throws IOException;
  }

  private static void retry(Duration limit, Attempt attempt) throws IOException {
    long start = System.nanoTime();
    while (true) {
      try {
        attempt.run();
        return;
      } catch (IOException e) {
        if (System.nanoTime() - start > limit.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }
}
