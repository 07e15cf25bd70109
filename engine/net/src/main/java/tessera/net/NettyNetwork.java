package tessera.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.net.cluster.Address;
import tessera.protocol.Identity;
import tessera.protocol.spi.Network;

/** Frames over TCP and mutual TLS. */
public final class NettyNetwork implements Network, AutoCloseable {
  private final LoopScheduler scheduler;
  private final Tls tls;
  private final EventLoopGroup loops;
  private final OpenConnections connections;
  private volatile boolean admitsClients;
  private volatile @Nullable Channel listener;
  private volatile @Nullable Receiver acceptor;
  private volatile String address = "";

  /**
   * Makes a network that does not listen yet.
   *
   * @param threads how many threads move bytes; with 0, the scheduler's loop does that too
   */
  public NettyNetwork(LoopScheduler scheduler, Tls tls, int threads) {
    this.scheduler = scheduler;
    this.tls = tls;
    loops = threads == 0 ? scheduler.loop : Transport.threads("network", threads);
    loops.forEach(scheduler::watch);
    connections = new OpenConnections(scheduler, tls.credentials);
  }

  /**
   * Holds back all frames to and from nodes until a {@link RevocationQuorum} has answered. Called
   * before any connection is made. The answers come on the connections that the caller opens, so it
   * must keep dialling every controller.
   *
   * @param self this process's address among the controllers', or empty
   * @param needsMajority false if the controllers work without one
   */
  public void learnRevocationsFrom(List<String> controllers, String self, boolean needsMajority) {
    connections.gate.close(new RevocationQuorum(controllers, needsMajority), self);
  }

  @Override
  public void controllersHaveGrown(List<String> controllers) {
    connections.gate.growTo(controllers);
  }

  @Override
  public Optional<String> distrust() {
    return connections.gate.reason();
  }

  /** Called before {@link #listen}. Without this, only nodes can connect. */
  public void admitClients() {
    admitsClients = true;
    long period = ConnectionLimiter.PERIOD_MILLIS;
    var unused =
        loops.scheduleWithFixedDelay(
            connections.clients::enforce, period, period, TimeUnit.MILLISECONDS);
  }

  /**
   * Called before {@link #listen}, by a process with few peers and little memory to spare. Each
   * unfinished handshake can hold about 100 KB.
   */
  public void limitHandshakes(int count) {
    connections.handshakes = OpenConnections.handshakesUpTo(count);
  }

  /** Until this is called, connections that select HTTP are closed. */
  public void acceptHttp(HttpAcceptor http) {
    connections.http = http;
  }

  @Override
  public Identity identity() {
    return tls.credentials.identity();
  }

  @Override
  public Optional<String> refusal() {
    return connections.refusal;
  }

  @Override
  public void revoke(List<Long> serials) {
    tls.credentials.revoked().addAll(serials);
  }

  /** Binds the port, any free one if it is 0. Others are told to reach it at the given host. */
  public void listen(Address local, String advertisedHost) throws IOException {
    ChannelFuture bound =
        Transport.listener(loops)
            .childHandler(pipeline(tls.newServer(admitsClients), this::accepted))
            .bind(new InetSocketAddress(local.host(), local.port()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String cause = Objects.toString(bound.cause().getMessage(), "unknown host");
      throw new IOException("cannot listen on " + local + ": " + cause, bound.cause());
    }
    listener = bound.channel();
    connections.listens = true;
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    address = new Address(advertisedHost, port).toString();
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public void accept(Receiver receiver) {
    acceptor = receiver;
    Objects.requireNonNull(listener, "this node does not listen").config().setAutoRead(true);
  }

  @Override
  public Connection connect(String peer, Receiver receiver) {
    return connect(peer, receiver, ByteBuffer.allocate(0));
  }

  @Override
  public Connection connect(String peer, Receiver receiver, ByteBuffer greeting) {
    EventLoop loop = loops.next();
    FramedConnection connection = new FramedConnection(loop, peer, true, receiver, connections);
    connection.greetWith(greeting);
    try {
      Address remote = Address.parse(peer);
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(remote.host());
      if (literal != null) {
        dial(loop, connection, new InetSocketAddress(literal, remote.port()));
      } else {
        scheduler.start("resolve", () -> resolveAndDial(loop, connection, remote));
      }
    } catch (BadInputException e) {
      connections.refused(peer + ": not an address");
      connection.close();
    }
    return connection;
  }

  private void resolveAndDial(EventLoop loop, FramedConnection connection, Address remote) {
    try {
      InetAddress host = InetAddress.getByName(remote.host());
      dial(loop, connection, new InetSocketAddress(host, remote.port()));
    } catch (UnknownHostException e) {
      connections.refused(remote + ": unknown host");
      connection.close();
    }
  }

  private void dial(EventLoop loop, FramedConnection connection, InetSocketAddress remote) {
    ChannelFutureListener reportFailure =
        attempt -> {
          if (!attempt.isSuccess()) {
            connection.onLoop(() -> connection.fail(attempt.cause()));
          }
        };
    Bootstrap dialler = Transport.dialler(loop).handler(pipeline(tls.client, socket -> connection));
    connection.onLoop(() -> dialler.connect(remote).addListener(reportFailure));
  }

  private FramedConnection accepted(SocketChannel channel) {
    String peer = String.valueOf(channel.remoteAddress());
    return new FramedConnection(
        channel.eventLoop(), peer, false, Objects.requireNonNull(acceptor), connections);
  }

  private static ChannelInitializer<SocketChannel> pipeline(
      SslContext context, Function<SocketChannel, FramedConnection> connection) {
    return Transport.initializer(
        channel -> {
          Transport.configure(channel);
          SslHandler encryption = Tls.handler(context, channel.alloc());
          channel
              .pipeline()
              .addLast(new HandshakeLimit(encryption), encryption, connection.apply(channel));
        });
  }

  /** Stops listening. Connections on the scheduler's loop end when the scheduler is closed. */
  @Override
  public void close() {
    connections.close();
    Channel bound = listener;
    if (bound != null) {
      var unused = bound.close();
    }
    if (!loops.equals(scheduler.loop)) {
      var unused = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
