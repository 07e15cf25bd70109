package tessera.frontier.grpc;

import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocatorMetric;
import io.grpc.netty.shaded.io.netty.buffer.UnpooledByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.ChannelPipeline;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListener;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.net.ConnectionLimiter;

/**
 * One TCP connection to the gateway, and the memory that it holds. gRPC does not say how much it
 * has buffered, so each connection has an allocator of its own. That counts half-received messages,
 * messages not yet asked for, and unread answers alike. Each {@link OpenCall} adds its objects.
 */
final class CrawlerConnection extends ChannelDuplexHandler implements ConnectionLimiter.Connection {
  private static final int MAX_CLUSTER_REQUESTS = 32;

  private final UnpooledByteBufAllocator buffers =
      new UnpooledByteBufAllocator(
          /* preferDirect= */ false, /* disableLeakDetector= */ true, /* tryNoCleaner= */ false);
  private final AtomicLong objectBytes = new AtomicLong();

  /** Limits how many of this connection's requests can be ahead of another connection's. */
  final Semaphore clusterRequests = new Semaphore(MAX_CLUSTER_REQUESTS, true);

  /** The flow control of all its {@code GetURLs} calls together. */
  final LeaseWindow leaseWindow = new LeaseWindow();

  /** Its calls that have queued leased URLs. */
  final Set<OpenCall> leasing = ConcurrentHashMap.newKeySet();

  private long checkedNanos = System.nanoTime();

  private final InetSocketAddress remote;
  private final InetSocketAddress local;
  private final String host;
  private final Consumer<CrawlerConnection> whenClosed;
  private volatile long lastUsedNanos = System.nanoTime();
  private volatile @Nullable ChannelHandlerContext context;
  private volatile @Nullable Pings pings;
  private volatile boolean disconnected;
  private boolean admitted;

  CrawlerConnection(
      InetSocketAddress remote, InetSocketAddress local, Consumer<CrawlerConnection> whenClosed) {
    this.remote = remote;
    this.local = local;
    this.whenClosed = whenClosed;
    host = remote.getAddress().getHostAddress();
  }

  @Override
  public void channelRegistered(ChannelHandlerContext registered) {
    // Not earlier: gRPC sets its shared allocator just before the channel is registered.
    registered.channel().config().setAllocator(buffers);
    context = registered;
    registered.fireChannelRegistered();
    if (disconnected) {
      disconnect();
    }
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext closed) {
    whenClosed.accept(this);
    closed.fireChannelUnregistered();
  }

  /**
   * After a pause, URLs may be queued whose leases have ended. A reset of their call would only be
   * queued behind them.
   */
  @Override
  public void flush(ChannelHandlerContext first) {
    long now = System.nanoTime();
    if (now - checkedNanos > Leasing.QUICK_NANOS) {
      checkedNanos = now;
      if (leasing.stream().anyMatch(call -> call.holdsEndedLeases(now))) {
        disconnect();
      }
    }
    if (!disconnected) {
      first.flush();
    }
  }

  /** Runs on the event loop when HTTP/2 has begun, before any call. */
  void ready() {
    ChannelPipeline pipeline = Objects.requireNonNull(context).pipeline();
    Http2ConnectionHandler http2 = pipeline.get(Http2ConnectionHandler.class);
    pings = new Pings(pipeline.context(http2), http2);
    http2.decoder().frameListener(pings);
    http2.decoder().frameListener(new OversizedMessages(http2, this::addHeld));
    followStreamWindow(http2);
  }

  /** Clients that tune their window announce each change in new settings. */
  private void followStreamWindow(Http2ConnectionHandler http2) {
    leaseWindow.setStreamWindow(http2.encoder().flowController().initialWindowSize());
    Http2FrameListener follower =
        new Http2FrameListenerDecorator(http2.decoder().frameListener()) {
          @Override
          public void onSettingsRead(ChannelHandlerContext from, Http2Settings settings)
              throws Http2Exception {
            leaseWindow.setStreamWindow(http2.encoder().flowController().initialWindowSize());
            super.onSettingsRead(from, settings);
          }
        };
    http2.decoder().frameListener(follower);
  }

  /** Once the gate has admitted this connection, it is not asked again. */
  synchronized Status pass(FrontierServer.Gate gate) {
    try {
      Optional<String> refusal = admitted ? Optional.empty() : gate.refusal(remote, local);
      admitted = refusal.isEmpty();
      return refusal.map(Status.PERMISSION_DENIED::withDescription).orElse(Status.OK);
    } catch (IOException e) {
      return Status.UNAVAILABLE.withDescription("cannot tell whether to admit you: " + e);
    }
  }

  /** See {@link Pings#send}. */
  CompletableFuture<Void> ping() {
    return Objects.requireNonNull(pings).send();
  }

  @Override
  public String client() {
    return host;
  }

  @Override
  public long heldBytes() {
    ByteBufAllocatorMetric used = buffers.metric();
    return used.usedHeapMemory() + used.usedDirectMemory() + objectBytes.get();
  }

  @Override
  public long lastUsedNanos() {
    return lastUsedNanos;
  }

  /** Closes the socket from below HTTP/2, which would first wait for the client to read. */
  @Override
  public void disconnect() {
    disconnected = true;
    ChannelHandlerContext first = context;
    if (first != null) {
      first
          .executor()
          .execute(
              () -> {
                if (first.channel().isOpen()) {
                  first.channel().config().setOption(ChannelOption.SO_LINGER, 0);
                  var _ = first.close();
                }
              });
    }
  }

  void used() {
    lastUsedNanos = System.nanoTime();
  }

  void addHeld(long bytes) {
    objectBytes.addAndGet(bytes);
  }
}
