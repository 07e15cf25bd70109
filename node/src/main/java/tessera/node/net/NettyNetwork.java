package tessera.node.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.engine.port.Network;
import tessera.node.cluster.Address;

/** Frames over TCP and mutual TLS. */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long REFUSAL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoopScheduler scheduler;
  private final Tls tls;
  private final EventLoopGroup loops;
  private final AtomicLong nextRefusalReport = new AtomicLong(System.nanoTime());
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
    loops = threads == 0 ? scheduler.loop() : Transport.threads("network", threads);
    loops.forEach(scheduler::watch);
  }

  /** Binds the port, any free one if it is 0. Others are told to reach it at the given host. */
  public void listen(Address local, String advertisedHost) throws IOException {
    ChannelFuture bound =
        Transport.listener(loops)
            .childHandler(pipeline(false, this::accepted))
            .bind(new InetSocketAddress(local.host(), local.port()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String cause = Objects.toString(bound.cause().getMessage(), "unknown host");
      throw new IOException("cannot listen on " + local + ": " + cause, bound.cause());
    }
    listener = bound.channel();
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
    EventLoop loop = loops.next();
    FramedConnection connection = new FramedConnection(loop, peer, true, receiver, this::refused);
    try {
      Address remote = Address.parse(peer);
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(remote.host());
      if (literal != null) {
        dial(loop, connection, new InetSocketAddress(literal, remote.port()));
      } else {
        scheduler.start("resolve", () -> resolveAndDial(loop, connection, remote));
      }
    } catch (BadInputException e) {
      refused(peer + ": not an address");
      connection.close();
    }
    return connection;
  }

  private void resolveAndDial(EventLoop loop, FramedConnection connection, Address remote) {
    try {
      InetAddress host = InetAddress.getByName(remote.host());
      dial(loop, connection, new InetSocketAddress(host, remote.port()));
    } catch (UnknownHostException e) {
      refused(remote + ": unknown host");
      connection.close();
    }
  }

  private void dial(EventLoop loop, FramedConnection connection, InetSocketAddress remote) {
    connection.onLoop(
        () -> {
          var _ =
              Transport.dialler(loop)
                  .handler(pipeline(true, _ -> connection))
                  .connect(remote)
                  .addListener(
                      attempt -> {
                        if (!attempt.isSuccess()) {
                          connection.onLoop(() -> connection.fail(attempt.cause()));
                        }
                      });
        });
  }

  private FramedConnection accepted(SocketChannel channel) {
    String peer = String.valueOf(channel.remoteAddress());
    return new FramedConnection(
        channel.eventLoop(), peer, false, Objects.requireNonNull(acceptor), this::refused);
  }

  private ChannelInitializer<SocketChannel> pipeline(
      boolean dialled, Function<SocketChannel, FramedConnection> connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        Transport.configure(channel);
        channel
            .pipeline()
            .addLast(tls.handler(dialled, channel.alloc()), connection.apply(channel));
      }
    };
  }

  /** Peers dial again several times a second, so most refusals go unreported. */
  private void refused(String reason) {
    long due = nextRefusalReport.get();
    long now = System.nanoTime();
    if (now - due >= 0 && nextRefusalReport.compareAndSet(due, now + REFUSAL_REPORT_NANOS)) {
      LOG.warn("no connection with {}", reason);
    }
  }

  /** Stops listening. Connections on the scheduler's loop end when the scheduler is closed. */
  @Override
  public void close() {
    Channel bound = listener;
    if (bound != null) {
      var _ = bound.close();
    }
    if (!loops.equals(scheduler.loop())) {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
