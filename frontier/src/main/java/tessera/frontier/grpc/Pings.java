package tessera.frontier.grpc;

import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Sends HTTP/2 pings on one of gRPC's connections, and takes their answers before gRPC does. */
final class Pings extends Http2FrameListenerDecorator {
  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler http2;
  private final Map<Long, CompletableFuture<Void>> unanswered = new ConcurrentHashMap<>();

  /** Counts down, since the pings of gRPC itself carry positive numbers. */
  private final AtomicLong lastNumber = new AtomicLong();

  Pings(ChannelHandlerContext context, Http2ConnectionHandler http2) {
    super(http2.decoder().frameListener());
    this.context = context;
    this.http2 = http2;
  }

  /**
   * The result completes once all that the client had sent before it got the ping has been read. If
   * the client is gone, it is for the caller to end it.
   */
  CompletableFuture<Void> send() {
    long number = lastNumber.decrementAndGet();
    CompletableFuture<Void> answered = new CompletableFuture<>();
    unanswered.put(number, answered);
    var _ = answered.whenComplete((_, _) -> unanswered.remove(number));
    context
        .executor()
        .execute(
            () -> {
              var _ = http2.encoder().writePing(context, false, number, context.newPromise());
              context.flush();
            });
    return answered;
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext from, long number) throws Http2Exception {
    CompletableFuture<Void> answered = unanswered.get(number);
    if (answered != null) {
      answered.complete(null);
    } else if (number >= 0) {
      super.onPingAckRead(from, number);
    }
  }
}
