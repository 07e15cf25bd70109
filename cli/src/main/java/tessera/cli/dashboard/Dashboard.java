package tessera.cli.dashboard;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.cli.command.Token;
import tessera.client.ProtocolClient;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.FreePorts;

/** A controller's web server. Its address is settled first, because the controller announces it. */
public final class Dashboard {
  private static final Logger LOG = LoggerFactory.getLogger(Dashboard.class);
  private static final int FIRST_PORT = 7300;

  /** Long enough for a throw-away cluster to have started, and too short for anyone to notice. */
  private static final Duration DELAY = Duration.ofMillis(1500);

  private final String url;
  private final Consumer<ClusterSource> opening;

  private Dashboard(String url, Consumer<ClusterSource> opening) {
    this.url = url;
    this.opening = opening;
  }

  /** Listens at {@code HOST:PORT}; if that is empty, on loopback at the usual port or any other. */
  public static Dashboard bind(ClusterDirectory cluster, int id, String wanted) throws IOException {
    String ownHost = cluster.portsOf(id).rpc().host();
    if (wanted.isEmpty()) {
      HttpServer server = listenNear(cluster, FIRST_PORT + id);
      return on(server, Address.LOOPBACK, Optional.empty());
    }
    Address address = Address.parse(wanted);
    HttpServer server;
    try {
      server = listen(address);
    } catch (IOException e) {
      throw new BadInputException(
          "--dashboard: cannot listen at " + wanted + ": " + e.getMessage());
    }
    InetAddress bound = server.getAddress().getAddress();
    String host = bound.isAnyLocalAddress() ? ownHost : address.host();
    return on(
        server,
        host,
        bound.isLoopbackAddress() ? Optional.empty() : Optional.of(Token.of(cluster)));
  }

  /** On loopback, and loading nothing until the controller has had time to start its job. */
  public static Dashboard deferred() throws IOException {
    Address address = new Address(Address.LOOPBACK, FreePorts.take(1).getFirst());
    return new Dashboard(
        "http://" + address,
        source ->
            Thread.ofPlatform().name("dashboard").daemon().start(() -> openLater(address, source)));
  }

  public String url() {
    return url;
  }

  /** Begins to answer, on daemon threads. */
  public void open(ProtocolClient client) {
    opening.accept(new LeaderSource(client));
  }

  static HttpServer listen(Address address) throws IOException {
    // Read once, when the JDK's server is first used. They bound what a stalled client can hold.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    System.setProperty("jdk.httpserver.maxConnections", "1000");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    return HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
  }

  static void serve(HttpServer server, ClusterSource source, Optional<String> token) {
    server.createContext("/", new Routes(source, new AccessControl(token)));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private static Dashboard on(HttpServer server, String host, Optional<String> token) {
    return new Dashboard(
        "http://" + new Address(host, server.getAddress().getPort()),
        source -> serve(server, source, token));
  }

  private static HttpServer listenNear(ClusterDirectory cluster, int port) throws IOException {
    boolean reserved =
        cluster.ports().stream()
            .flatMap(controller -> controller.all().stream())
            .anyMatch(address -> address.port() == port);
    try {
      return listen(new Address(Address.LOOPBACK, reserved ? 0 : port));
    } catch (BindException _) {
      return listen(new Address(Address.LOOPBACK, 0));
    }
  }

  private static void openLater(Address address, ClusterSource source) {
    try {
      Thread.sleep(DELAY);
      serve(listen(address), source, Optional.empty());
    } catch (IOException | InterruptedException e) {
      LOG.warn("there is no dashboard at {}: {}", address, e.toString());
    }
  }
}
