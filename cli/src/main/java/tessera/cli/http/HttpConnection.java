package tessera.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.net.ConnectionLimiter;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Role;

/**
 * One client's HTTP/1.1 connection. Its state belongs to the channel's event loop.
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
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements ConnectionLimiter.Connection {
  static final int MAX_BODY_BYTES = 1 << 20;

  /** For a client that may submit jobs: the largest jar in Base64, and its arguments. */
  private static final int MAX_SUBMISSION_BYTES = Frames.MAX_VALUE_BYTES / 3 * 4 + MAX_BODY_BYTES;

  /** Enough for the longest text key, percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 50 << 10;

  /** For a client to send its next request, and again to read a response. */
  private static final int DEADLINE_SECONDS = 60;

  /** Answers a complete request. It may block. */
  interface Handler {
    Response answer(String method, String uri, byte[] body);
  }

  /** A status and a JSON body. */
  record Response(int status, byte[] body) {
    static Response of(ApiException failure) {
      return new Response(failure.code.status, failure.toJson().toLine());
    }
  }

  private final Channel channel;
  private final Identity peer;
  private final ConnectionLimiter limiter;
  private final Handler handler;
  private final int maxBodyBytes;
  private @Nullable HttpRequest request;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private boolean answering;
  private @Nullable Future<?> deadline;
  private volatile long heldBytes;
  private volatile long lastUsedNanos = System.nanoTime();

  private HttpConnection(
      Channel channel, Identity peer, ConnectionLimiter limiter, Handler handler) {
    this.channel = channel;
    this.peer = peer;
    this.limiter = limiter;
    this.handler = handler;
    maxBodyBytes = peer.role().includes(Role.SUBMIT) ? MAX_SUBMISSION_BYTES : MAX_BODY_BYTES;
  }

  static void install(Channel channel, Identity peer, ConnectionLimiter limiter, Handler handler) {
    HttpConnection connection = new HttpConnection(channel, peer, limiter, handler);
    HttpDecoderConfig limits =
        new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(limits), connection);
    connection.restartDeadline();
    limiter.add(connection);
    channel.closeFuture().addListener(_ -> connection.closed());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (answering) {
      if (part instanceof HttpRequest) {
        disconnect();
      }
    } else if (part.decoderResult().isFailure()) {
      refuse(
          ApiException.badRequest("malformed HTTP: " + part.decoderResult().cause().getMessage()));
    } else if (part instanceof HttpRequest headers) {
      begin(headers);
    } else if (part instanceof HttpContent chunk && request != null) {
      append(request, chunk);
    }
  }

  private void begin(HttpRequest headers) {
    lastUsedNanos = System.nanoTime();
    request = headers;
    if (HttpUtil.getContentLength(headers, 0L) > maxBodyBytes) {
      refuseAsTooLarge();
    } else if (HttpUtil.is100ContinueExpected(headers)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void append(HttpRequest headers, HttpContent chunk) {
    if (chunk.content().readableBytes() > maxBodyBytes - body.size()) {
      refuseAsTooLarge();
      return;
    }
    body.writeBytes(ByteBufUtil.getBytes(chunk.content()));
    hold(body.size());
    if (chunk instanceof LastHttpContent) {
      byte[] complete = takeBody();
      Thread.startVirtualThread(() -> answer(headers, complete));
    }
  }

  private byte[] takeBody() {
    byte[] complete = body.toByteArray();
    body = new ByteArrayOutputStream();
    request = null;
    answering = true;
    restartDeadline();
    return complete;
  }

  private void answer(HttpRequest headers, byte[] content) {
    Response response = handler.answer(headers.method().name(), headers.uri(), content);
    boolean keepAlive =
        HttpUtil.isKeepAlive(headers) && response.status != ApiException.Code.UNAUTHORIZED.status;
    channel.eventLoop().execute(() -> send(response, keepAlive));
  }

  private void refuseAsTooLarge() {
    refuse(
        new ApiException(
            ApiException.Code.TOO_LARGE,
            "the body of a request may have " + maxBodyBytes + " bytes at most"));
  }

  private void refuse(ApiException failure) {
    takeBody();
    send(Response.of(failure), false);
  }

  private void send(Response response, boolean keepAlive) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status),
            Unpooled.wrappedBuffer(response.body));
    message.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/json");
    HttpUtil.setContentLength(message, response.body.length);
    HttpUtil.setKeepAlive(message, keepAlive);
    hold(response.body.length);
    restartDeadline();
    channel
        .writeAndFlush(message)
        .addListener(
            written -> {
              heldBytes = 0;
              if (written.isSuccess() && keepAlive) {
                answering = false;
                restartDeadline();
              } else {
                channel.close();
              }
            });
  }

  private void hold(long bytes) {
    long added = bytes - heldBytes;
    heldBytes = bytes;
    limiter.allocated(Math.max(0, added));
  }

  private void restartDeadline() {
    cancelDeadline();
    if (channel.isOpen()) {
      deadline = channel.eventLoop().schedule(this::disconnect, DEADLINE_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  private void closed() {
    cancelDeadline();
    limiter.remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(HttpConnection.class).debug("lost an HTTP connection", cause);
    disconnect();
  }

  @Override
  public String client() {
    return "the credentials " + peer.serialText();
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
