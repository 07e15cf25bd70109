package tessera.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tessera.net.ConnectionLimiter;
import tessera.net.Transport;

class HttpConnectionTest {
  private final List<String> handled = new CopyOnWriteArrayList<>();

  /**
   * As after a pause of the process, the request and the end of its connection are both waiting.
   */
  @Test
  void requestWhoseClientHasHungUpIsNotRun() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    ServerSocketChannel port = ServerSocketChannel.open().bind(new InetSocketAddress(host, 0));
    int number = port.socket().getLocalPort();
    try (Socket gone = new Socket(host, number)) {
      gone.getOutputStream().write("POST /stale HTTP/1.1\r\n\r\n".getBytes(UTF_8));
    }

    EventLoopGroup server = serve(port);
    try {
      for (int i = 0; i < 20; i++) {
        try (Socket waiting = new Socket(host, number)) {
          waiting.getOutputStream().write("POST /new HTTP/1.1\r\n\r\n".getBytes(UTF_8));
          assertThat(waiting.getInputStream().readNBytes(12)).asString().endsWith("200");
        }
      }
    } finally {
      server.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
    assertThat(handled).containsOnly("/new");
  }

  /** A {@code top} that reads a large table may take any time. */
  @Test
  void answerThatEndsByItselfHasNoDeadline() throws Exception {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    HttpConnection.Handler slow =
        new HttpConnection.Handler() {
          @Override
          public HttpReply answer(HttpRequest head, byte[] body) {
            begun.complete(null);
            return reply.join();
          }

          @Override
          public boolean endsByItself() {
            return true;
          }
        };
    EmbeddedChannel channel = new EmbeddedChannel();
    var limiter = new ConnectionLimiter(100, 1 << 20, System::nanoTime);
    HttpConnection.install(
        channel, new HttpConnection.Limits("client", 100, 60, 60), limiter, slow);
    channel.writeInbound(Unpooled.copiedBuffer("GET /top HTTP/1.1\r\n\r\n", UTF_8));
    while (!begun.isDone()) {
      channel.runScheduledPendingTasks();
      Thread.yield();
    }

    channel.advanceTimeBy(1, TimeUnit.HOURS);
    channel.runScheduledPendingTasks();

    assertThat(channel.isOpen()).isTrue();
    channel.finishAndReleaseAll();
    reply.complete(HttpReply.text(200, "done"));
  }

  /** Python's client, like many, sends the whole body before it reads. */
  @Test
  void bodyThatIsTooLargeIsDroppedForAsLongAsItComesButNotForEver() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    HttpConnection.install(
        channel,
        new HttpConnection.Limits("client", 100, 60, 60),
        new ConnectionLimiter(100, 1 << 20, System::nanoTime),
        (_, _) -> HttpReply.text(200, "done"));
    channel.writeInbound(
        Unpooled.copiedBuffer("POST / HTTP/1.1\r\nContent-Length: 10000000\r\n\r\n", UTF_8));
    ByteBuf response = channel.readOutbound();
    assertThat(response.toString(UTF_8)).contains(" 413 ");
    response.release();

    for (int second = 0; second < 60; second++) {
      assertThat(channel.isOpen()).isTrue();
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[1000]));
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }

    assertThat(channel.isOpen()).isFalse();
    channel.finishAndReleaseAll();
  }

  private EventLoopGroup serve(ServerSocketChannel port) {
    var limiter = new ConnectionLimiter(100, 1 << 20, System::nanoTime);
    var limits = new HttpConnection.Limits("client", 100, 60, 60);
    HttpConnection.Handler handler =
        (head, _) -> {
          handled.add(head.uri());
          return HttpReply.text(200, "done");
        };
    return Transport.serve(
        "test", port, channel -> HttpConnection.install(channel, limits, limiter, handler));
  }
}
