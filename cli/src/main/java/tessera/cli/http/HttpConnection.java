package tessera.cli.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.cli.http.ApiException.Code;
import tessera.net.ConnectionLimiter;

/**
 * One client's HTTP/1.1 connection, to the API or the dashboard. Its state belongs to the channel's
 * event loop.
 *
 * <pre>
 * idle --headers--> reading the body --last chunk--> answering --response written--> idle
 * </pre>
 *
 * <p>A request is answered on a virtual thread. One that arrives meanwhile (pipelining) closes the
 * connection, so a connection holds one request or one response at most. That memory counts towards
 * the port's {@link ConnectionLimiter}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection.
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements ConnectionLimiter.Connection {

  /** Enough for the longest text key, percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 50 << 10;

  /** A browser sends the cookies of every server on the host. */
  private static final int MAX_HEADER_BYTES = 32 << 10;

  /** How long a client may pause in a body that was refused, before the connection is closed. */
  private static final int LINGER_SECONDS = 2;

  /** Answers a complete request. It may block. */
  public interface Handler {
    HttpReply answer(HttpRequest head, byte[] body) throws IOException;

    /** Whether it limits its own waits, and stops when the client leaves, so needs no deadline. */
    default boolean endsByItself() {
      return false;
    }
  }

  /**
   * What a client is allowed.
   *
   * @param client its name for the {@link ConnectionLimiter}
   * @param requestSeconds for it to send its next request
   * @param responseSeconds for it to be answered, unless {@link Handler#endsByItself}, and again to
   *     read the response
   */
  public record Limits(String client, int bodyBytes, int requestSeconds, int responseSeconds) {}

  private final Channel channel;
  private final Limits limits;
  private final ConnectionLimiter limiter;
  private final Handler handler;

  private @Nullable HttpRequest request;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private boolean answering;

  /**
   * The rest of a refused body is read and dropped. Closing would reset the connection, and a
   * client that reads only after it has sent everything would never see the refusal.
   */
  private boolean lingering;

  private Future<?> deadline;
  private volatile long heldBytes;
  private volatile long lastUsedNanos = System.nanoTime();

  private HttpConnection(
      Channel channel, Limits limits, ConnectionLimiter limiter, Handler handler) {
    this.channel = channel;
    this.limits = limits;
    this.limiter = limiter;
    this.handler = handler;
    deadline = channel.newSucceededFuture();
  }

  public static void install(
      Channel channel, Limits limits, ConnectionLimiter limiter, Handler handler) {
    HttpConnection connection = new HttpConnection(channel, limits, limiter, handler);
    HttpDecoderConfig sizes =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(sizes), connection);
    connection.restartDeadline(limits.requestSeconds);
    limiter.add(connection);
    channel.closeFuture().addListener(_ -> connection.deadline.cancel(false));
    channel.closeFuture().addListener(_ -> limiter.remove(connection));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (answering) {
      if (part instanceof HttpRequest) {
        disconnect();
      } else if (lingering) {
        restartDeadline(LINGER_SECONDS);
      }
    } else if (part.decoderResult().isFailure()) {
      refuse(Code.BAD_REQUEST, "malformed HTTP: " + part.decoderResult().cause().getMessage());
    } else if (part instanceof HttpRequest headers) {
      begin(headers);
    } else if (part instanceof HttpContent chunk && request != null) {
      append(request, chunk);
    }
  }

  private void begin(HttpRequest headers) {
    lastUsedNanos = System.nanoTime();
    request = headers;
    if (HttpUtil.getContentLength(headers, 0L) > limits.bodyBytes) {
      refuseAsTooLarge();
    } else if (HttpUtil.is100ContinueExpected(headers)) {
      channel.writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void append(HttpRequest headers, HttpContent chunk) {
    if (chunk.content().readableBytes() > limits.bodyBytes - body.size()) {
      refuseAsTooLarge();
      return;
    }
    body.writeBytes(ByteBufUtil.getBytes(chunk.content()));
    hold(body.size());
    if (chunk instanceof LastHttpContent) {
      byte[] complete = takeBody();
      // The loop reads its sockets between two scheduled tasks, and so sees the end of this one.
      afterThisTurn(() -> afterThisTurn(() -> answerUnlessGone(headers, complete)));
    }
  }

  private void afterThisTurn(Runnable action) {
    channel.eventLoop().schedule(action, 0, TimeUnit.NANOSECONDS);
  }

  /**
   * Runs once all that the socket held has been read. After a pause of this process, that may be a
   * request whose client has hung up and had it done elsewhere long ago.
   */
  private void answerUnlessGone(HttpRequest headers, byte[] content) {
    if (channel.isActive()) {
      if (handler.endsByItself()) {
        deadline.cancel(false);
      }
      Thread.startVirtualThread(() -> answer(headers, content));
    }
  }

  private byte[] takeBody() {
    byte[] complete = body.toByteArray();
    body = new ByteArrayOutputStream();
    request = null;
    answering = true;
    restartDeadline(limits.responseSeconds);
    return complete;
  }

  private void answer(HttpRequest headers, byte[] content) {
    HttpReply response = responseTo(headers, content);
    boolean keepAlive =
        HttpUtil.isKeepAlive(headers) && response.status() != Code.UNAUTHORIZED.status;
    channel.eventLoop().execute(() -> send(response, keepAlive));
  }

  private HttpReply responseTo(HttpRequest headers, byte[] content) {
    try {
      return handler.answer(headers, content);
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      LoggerFactory.getLogger(HttpConnection.class).error("an HTTP request failed", e);
      return new ApiException(Code.INTERNAL, e.toString()).toResponse();
    }
  }

  private void refuseAsTooLarge() {
    lingering = true;
    Future<?> latest =
        channel.eventLoop().schedule(this::disconnect, limits.requestSeconds, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> latest.cancel(false));
    refuse(Code.TOO_LARGE, "the body of a request may have " + limits.bodyBytes + " bytes at most");
  }

  private void refuse(Code code, String message) {
    takeBody();
    send(new ApiException(code, message).toResponse(), false);
  }

  private void send(HttpReply response, boolean keepAlive) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
    var message =
        new DefaultFullHttpResponse(HTTP_1_1, status, Unpooled.wrappedBuffer(response.body()));
    message.headers().set(response.headers());
    HttpUtil.setContentLength(message, response.body().length);
    HttpUtil.setKeepAlive(message, keepAlive);
    hold(response.body().length);
    restartDeadline(limits.responseSeconds);
    channel.writeAndFlush(message).addListener(written -> sent(written.isSuccess() && keepAlive));
  }

  private void sent(boolean staysOpen) {
    heldBytes = 0;
    if (staysOpen) {
      answering = false;
      restartDeadline(limits.requestSeconds);
    } else if (lingering) {
      restartDeadline(LINGER_SECONDS);
    } else {
      channel.close();
    }
  }

  private void hold(long bytes) {
    long added = bytes - heldBytes;
    heldBytes = bytes;
    limiter.allocated(Math.max(0, added));
  }

  private void restartDeadline(int seconds) {
    deadline.cancel(false);
    if (channel.isOpen()) {
      deadline = channel.eventLoop().schedule(this::disconnect, seconds, TimeUnit.SECONDS);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(HttpConnection.class).debug("lost an HTTP connection", cause);
    disconnect();
  }

  @Override
  public String client() {
    return limits.client;
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public long lastUsedNanos() {
    return lastUsedNanos;
  }

  /** Closes the socket from below TLS, which would first wait for the peer to read. */
  @Override
  public void disconnect() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
