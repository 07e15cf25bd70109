package tessera.cli.dashboard;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.Optional;
import java.util.function.Supplier;
import tessera.cli.command.Token;
import tessera.cli.http.HttpConnection;
import tessera.client.ProtocolClient;
import tessera.core.task.FairQuota;
import tessera.net.ConnectionLimiter;
import tessera.net.SocketOwners;
import tessera.net.Transport;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.ControllerProcess;

/**
 * A controller's web server. Its port is bound first, because the controller announces it, and
 * without Netty, which is then still loading.
 *
 * @param host at which others reach it
 * @param token what it asks of everyone, if it listens beyond loopback
 */
public record Dashboard(ServerSocketChannel port, String host, Optional<Token> token) {
  private static final int FIRST_PORT = 7300;
  private static final int MAX_CONNECTIONS = 1000;
  private static final long MAX_UNREAD_BYTES = 64 << 20;

  /** No request needs a body. A small one is read, so that its method can be refused in words. */
  private static final int MAX_BODY_BYTES = 16 << 10;

  /** Listens at {@code HOST:PORT}; if that is empty, on loopback at the usual port or any other. */
  public static Dashboard bind(ClusterDirectory cluster, int id, String wanted) throws IOException {
    String ownHost = cluster.portsOf(id).rpc().host();
    if (wanted.isEmpty()) {
      boolean reserved =
          cluster.ports().stream()
              .flatMap(controller -> controller.all().stream())
              .anyMatch(address -> address.port() == FIRST_PORT + id);
      return onLoopback(reserved ? 0 : FIRST_PORT + id);
    }
    Address address = Address.parse(wanted);
    ServerSocketChannel port;
    try {
      port = listen(address);
    } catch (IOException e) {
      // Not bad input: the port may come free, or the address come up, so it is worth a restart.
      throw new IOException("--dashboard: cannot listen at " + wanted + ": " + e.getMessage(), e);
    }
    InetAddress bound = port.socket().getInetAddress();
    Optional<Token> token =
        bound.isLoopbackAddress() ? Optional.empty() : Optional.of(new Token(cluster));
    return new Dashboard(port, bound.isAnyLocalAddress() ? ownHost : address.host(), token);
  }

  /** Listens at any free port if this one is 0 or in use. */
  public static Dashboard onLoopback(int port) throws IOException {
    ServerSocketChannel channel;
    try {
      channel = listen(new Address(Address.LOOPBACK, port));
    } catch (BindException _) {
      channel = listen(new Address(Address.LOOPBACK, 0));
    }
    return new Dashboard(channel, Address.LOOPBACK, Optional.empty());
  }

  private static ServerSocketChannel listen(Address address) throws IOException {
    ServerSocketChannel port = ServerSocketChannel.open();
    port.socket().bind(new InetSocketAddress(address.host(), address.port()));
    return port;
  }

  public String url() {
    return "http://" + new Address(host, port.socket().getLocalPort());
  }

  /** Begins to answer, on daemon threads. */
  public void open(ProtocolClient client, ClusterDirectory cluster, ControllerProcess.Started own) {
    ProtocolClient leader = client.withTimeout(LeaderSource.PATIENCE);
    Optional<SocketOwners> loopback =
        Optional.of(SocketOwners.under(SocketOwners.OWN_PROC)).filter(_ -> token.isEmpty());
    serve(
        new LeaderSource(client, cluster.id(), own),
        () -> tokenOf(cluster).current(leader),
        loopback);
  }

  /** On loopback the secret is read only for another user, so a controller starts without it. */
  private Token tokenOf(ClusterDirectory cluster) {
    try {
      return token.isPresent() ? token.get() : new Token(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the listener's thread, whose shutdown closes the port. */
  EventLoopGroup serve(
      ClusterSource source, Supplier<String> token, Optional<SocketOwners> loopback) {
    AccessControl access = new AccessControl(token, loopback, port.socket().getLocalPort());
    FairQuota openRequests = new FairQuota(Routes.MAX_OPEN_REQUESTS);
    var limiter = new ConnectionLimiter(MAX_CONNECTIONS, MAX_UNREAD_BYTES, System::nanoTime);
    return Transport.serve(
        "dashboard",
        port,
        channel -> {
          var visitor = access.new Visitor(channel.remoteAddress(), channel.localAddress());
          var limits = new HttpConnection.Limits(visitor.host(), MAX_BODY_BYTES, 10, 30);
          HttpConnection.install(
              channel, limits, limiter, new Routes(source, access, visitor, openRequests));
        });
  }
}
