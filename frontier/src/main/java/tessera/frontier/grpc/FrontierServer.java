package tessera.frontier.grpc;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tessera.net.ConnectionLimiter;

/**
 * The frontier's gRPC server, with a bound on all that crawlers can make it hold. Calls run on
 * virtual threads, so they simply wait for the job.
 *
 * <p>Memory is of two kinds. What belongs to a {@link CrawlerConnection} is freed by closing that
 * connection, which the {@link ConnectionLimiter} does when there is too much. Requests that the
 * cluster has yet to answer cannot be freed, so they wait for room first; see {@link OpenCall}.
 */
final class FrontierServer implements AutoCloseable {
  private static final int HANDSHAKE_SECONDS = 15;
  private static final int MAX_CALLS_PER_CONNECTION = 256;
  private static final int MAX_UNANSWERED_BYTES = 64 << 20;

  /** How much of a stream HTTP/2 takes before the gateway asks for it. Fixed, not auto-tuned. */
  private static final int WINDOW_BYTES = 1 << 20;

  /** For all connections together. */
  record Limits(int connections, long heldBytes) {
    static final Limits DEFAULT =
        new Limits(2048, Math.min(Runtime.getRuntime().maxMemory() / 4, 512 << 20));
  }

  /** Decides at a connection's first call whether its crawler is served. It may block. */
  interface Gate {
    Gate OPEN = (_, _) -> Optional.empty();

    Optional<String> refusal(InetSocketAddress crawler, InetSocketAddress gateway)
        throws IOException;
  }

  private record Addresses(@Nullable SocketAddress remote, @Nullable SocketAddress local) {}

  private final EventLoopGroup loops =
      new NioEventLoopGroup(
          Math.min(Runtime.getRuntime().availableProcessors(), 8),
          new DefaultThreadFactory("frontier", true));
  private final Map<Addresses, CrawlerConnection> connections = new ConcurrentHashMap<>();
  private final Semaphore clusterBytes = new Semaphore(MAX_UNANSWERED_BYTES, true);
  private final ConnectionLimiter limiter;
  private final Gate gate;
  private final Server server;

  /** Starts to listen. */
  FrontierServer(
      FrontierJob job,
      InetSocketAddress address,
      Optional<SslContext> tls,
      Gate gate,
      Limits limits)
      throws IOException {
    this.gate = gate;
    limiter = new ConnectionLimiter(limits.connections(), limits.heldBytes(), System::nanoTime);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .channelFactory(this::newListener)
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .executor(Thread::startVirtualThread)
            // OversizedMessages bounds what arrives, and RequestParser what it is inflated to.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .flowControlWindow(WINDOW_BYTES)
            .handshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addTransportFilter(
                new ServerTransportFilter() {
                  @Override
                  public Attributes transportReady(Attributes transport) {
                    connectionOf(transport).ifPresent(CrawlerConnection::ready);
                    return transport;
                  }
                })
            .addStreamTracerFactory(OpenCall.StreamEnd.FACTORY)
            .addService(
                RequestParser.parsedFor(new FrontierService(new Partitions(job)).bindService()))
            .intercept(this::countCall);
    tls.ifPresent(builder::sslContext);
    try {
      server = builder.build().start();
    } catch (IOException | RuntimeException e) {
      stopThreads();
      throw e;
    }
    long period = ConnectionLimiter.PERIOD_MILLIS;
    var _ = loops.scheduleWithFixedDelay(limiter::enforce, period, period, TimeUnit.MILLISECONDS);
  }

  int port() {
    return server.getPort();
  }

  /** The memory that all connections hold now. */
  long heldBytes() {
    return connections.values().stream().mapToLong(CrawlerConnection::heldBytes).sum();
  }

  @Override
  public void close() {
    server.shutdownNow();
    stopThreads();
  }

  /** They go on for a moment, to close the connections. */
  private void stopThreads() {
    var _ = loops.shutdownGracefully(100, 5_000, TimeUnit.MILLISECONDS);
  }

  /** A listening socket that shows each new connection to this server before gRPC has it. */
  private ServerChannel newListener() {
    ServerChannel listener = new NioServerSocketChannel();
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                admit((SocketChannel) accepted);
                context.fireChannelRead(accepted);
              }
            });
    return listener;
  }

  private void admit(SocketChannel channel) {
    Addresses addresses = new Addresses(channel.remoteAddress(), channel.localAddress());
    CrawlerConnection connection =
        new CrawlerConnection(
            channel.remoteAddress(),
            channel.localAddress(),
            closed -> {
              connections.remove(addresses, closed);
              limiter.remove(closed);
            });
    channel.pipeline().addFirst(connection);
    connections.put(addresses, connection);
    limiter.add(connection);
  }

  private Optional<CrawlerConnection> connectionOf(Attributes transport) {
    return Optional.ofNullable(
        connections.get(
            new Addresses(
                transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
                transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR))));
  }

  private <Q, A> ServerCall.Listener<Q> countCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> handler) {
    CrawlerConnection connection = connectionOf(call.getAttributes()).orElse(null);
    Status admission =
        connection == null
            ? Status.UNAVAILABLE.withDescription("the connection is closed")
            : connection.pass(gate);
    if (connection == null || !admission.isOk()) {
      call.close(admission, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return OpenCall.start(connection, clusterBytes, call, headers, handler);
  }
}
