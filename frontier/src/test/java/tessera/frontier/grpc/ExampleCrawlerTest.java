package tessera.frontier.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ExampleCrawlerTest {
  private static final int PAGES = 40;

  @Test
  void theExampleFetchesEveryPageOfASiteOnce() throws Exception {
    List<Integer> fetched = new CopyOnWriteArrayList<>();
    HttpServer site =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.createContext(
        "/",
        exchange -> {
          int page = Integer.parseInt(exchange.getRequestURI().getPath().substring(1));
          fetched.add(page);
          byte[] body =
              ("<a href=\"/%d\"><a href=\"%d#top\"><a href=\"http://elsewhere.invalid/\">"
                      + "<a href=\"no link\">")
                  .formatted(2 * page % PAGES, (2 * page + 1) % PAGES)
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    site.start();
    try (Stubs stubs = new Stubs(new FakeFrontier(3))) {
      stubs.api.setDelay(QueueDelayParams.getDefaultInstance());
      Process crawler =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  "../examples/crawler/Crawler.java",
                  stubs.address,
                  "http://localhost:" + site.getAddress().getPort() + "/0")
              .redirectErrorStream(true)
              .start();
      crawler.waitFor(2, TimeUnit.MINUTES);
      crawler.toHandle().destroyForcibly();
      String output = new String(crawler.getInputStream().readAllBytes(), UTF_8);
      assertThat(crawler.waitFor()).as(output).isZero();
    } finally {
      site.stop(0);
    }
    assertThat(fetched)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, PAGES).boxed().toList());
  }
}
