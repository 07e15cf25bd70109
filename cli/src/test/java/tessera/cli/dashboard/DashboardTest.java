package tessera.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tessera.cli.Browser.get;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.cli.Browser;
import tessera.cli.command.Token;
import tessera.client.ProtocolClient;
import tessera.net.SocketOwners;
import tessera.net.cluster.Address;
import tessera.net.cluster.Authority;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.FreePorts;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.TableInfo;

/** The server and the page, on a made-up cluster. */
@Tag("slow")
class DashboardTest {
  private EventLoopGroup server;
  private int port;

  @AfterEach
  void stop() {
    server.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aSlowWorkerStandsOutAmongAThousand() throws IOException {
    String url = serve(Optional.of("secret"));
    try (Browser browser = new Browser()) {
      browser.open(url + "/?token=secret");
      browser.awaitText("barrier", "4.2 s for worker-617 (in kernel spread, partition 2470)");
      browser.awaitText("workers", "most: worker-617");
      browser.awaitText("workers", "worker-lost stopped answering");
      browser.awaitText("hot-keys", ThousandWorkers.MARKUP, "9M");
      browser.awaitText("tables", "links", "400 GB");
      browser.awaitText("step", "round 31, kernel spread", "93% after 4.2 s");
      // The last event was at 53 s: the clock must go on during a long round.
      browser.awaitText("figures", "30 of 40", "57.2 s");
      browser.awaitText("aggregates", "change", "log scale", "dangling");
      browser.awaitText("published", "ranks", "2,900,000,000");
      browser.awaitText(
          "graphs", "web", "40,000,000,000 edges", "owner ann", "trust", "unreadable", "not yet");
      browser.photograph("dashboard-1000");

      assertThat(browser.evaluate("location.search").asText()).isEmpty();
      assertThat(browser.evaluate("document.querySelector('.awaited').title").asText())
          .startsWith("worker-617 ");
      assertThat(
              browser
                  .evaluate(
                      "[...document.querySelectorAll('.heat div')].filter(cell => cell.offsetWidth >= 7 && cell.offsetHeight >= 7).length")
                  .asInt())
          .isEqualTo(1001);
      browser.evaluate("document.querySelector('[data-measure=memory]').click()");
      browser.awaitText("workers", "median 472 MB");
      browser.evaluate(
          "Object.assign(document.getElementById('filter'), {value: 'failed'}).dispatchEvent(new Event('input'))");
      browser.awaitText("jobs", "No job matches");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void redrawingKeepsTheFocusAndAnUnknownJobIsNotTakenForAnother() throws IOException {
    String url = serve(Optional.empty());
    try (Browser browser = new Browser()) {
      browser.open(url + "/#nightly");
      browser.awaitText("title", "nightly", "tessera logs nightly");
      browser.evaluate("(window.link = document.querySelector('#jobs a')).focus()");

      browser.evaluate("location.hash = '#weekly'");
      browser.awaitText("title", "No such job", "weekly");

      assertThat(browser.evaluate("link.hasAttribute('aria-current')").asBoolean()).isFalse();
      assertThat(browser.evaluate("document.activeElement === link").asBoolean()).isTrue();
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aLogIsShownToThoseWithTheToken() throws IOException {
    String url = serve(Optional.of("secret"));

    assertThat(get(url + "/log?job=nightly&token=secret").body()).contains("the log of nightly");
  }

  @Test
  void withATokenNothingButHealthIsOpen() throws IOException {
    String url = serve(Optional.of("secret"));
    for (String path :
        List.of(
            "/",
            "/main.js",
            "/metrics",
            "/api/overview",
            "/api/events",
            "/api/controllers",
            "/log")) {
      assertThat(get(url + path).statusCode()).isEqualTo(401);
      assertThat(get(url + path + "?token=secre").statusCode()).isEqualTo(401);
      assertThat(get(url + path, "Authorization", "Bearer secrets").statusCode()).isEqualTo(401);
      assertThat(get(url + path, "Authorization", "Bearer secret").statusCode()).isEqualTo(200);
    }
    assertThat(get(url + "/health").body()).isEqualTo("ok\n");
  }

  @Test
  void withoutATokenOnlyLoopbacksOwnNamesAreServed() throws IOException {
    serve(Optional.empty());
    assertThat(statusLine("GET /metrics", "localhost:1")).contains("200");
    assertThat(statusLine("GET /metrics", "localhost.example.org")).contains("403");
    assertThat(statusLine("GET /log?job=nightly", "localhost")).contains("403");
    assertThat(statusLine("HEAD /", "localhost")).contains("200");
    assertThat(statusLine("POST /metrics", "localhost")).contains("405");
    assertThat(statusLine("GET /../Routes.class", "localhost")).contains("404");
    assertThat(statusLine("GET /api/events?after=x", "localhost")).contains("400");
  }

  @Test
  void onLoopbackAnotherUserNeedsTheToken(@TempDir Path proc) throws IOException {
    Path table = Files.createDirectory(proc.resolve("net")).resolve("tcp");
    String url =
        serve(new ThousandWorkers(), () -> "secret", Optional.of(SocketOwners.under(proc)));
    try (Socket socket = new Socket(Address.LOOPBACK, port)) {
      String line = "0: 0100007F:%04X 0100007F:%04X 01 0:0 0:0 0 54321";
      Files.writeString(table, line.formatted(socket.getLocalPort(), port));
      socket
          .getOutputStream()
          .write("GET /api/overview HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().contains("401");
    }
    assertThat(get(url + "/metrics").statusCode()).as("an unknown user").isEqualTo(401);
    assertThat(get(url + "/metrics?token=secret").statusCode()).isEqualTo(200);
    assertThat(get(url + "/health").statusCode()).isEqualTo(200);
  }

  @Test
  void withoutALeaderAnUnseenTokenIsNeitherAdmittedNorCalledWrong(@TempDir Path directory)
      throws IOException {
    String controller = Address.LOOPBACK + ":" + FreePorts.takeConsecutive(4);
    var cluster =
        ClusterDirectory.create(directory, List.of(controller), "", Authority.DEFAULT_VALIDITY);
    Token token = new Token(cluster);
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      ProtocolClient leader = client.withTimeout(Duration.ofMillis(100));
      String url = serve(new ThousandWorkers(), () -> token.current(leader), Optional.empty());

      var answer = get(url + "/metrics?token=perhaps-the-new-one");
      assertThat(answer.statusCode()).isEqualTo(503);
      assertThat(answer.body()).doesNotContain(controller);
      assertThat(get(url + "/metrics").statusCode()).isEqualTo(401);
    }
  }

  @Test
  void metricsAreInPrometheusFormat() throws IOException {
    List<String> lines = get(serve(Optional.empty()) + "/metrics").body().lines().toList();
    assertThat(lines)
        .doesNotHaveDuplicates()
        .allMatch(
            line -> line.matches("# (HELP|TYPE) tessera_\\w+ .+|tessera_\\w+(\\{.+})? [-\\d.E]+"))
        .contains(
            "tessera_workers 1000.0",
            "tessera_leader_refusing 0.0",
            "tessera_job_barrier_wait_seconds{name=\"nightly\"} 4.2",
            "tessera_job_last_round_seconds{name=\"nightly\"} 1.1",
            "tessera_table_bytes{name=\"nightly\",table=\"a \\\"table\\\"\"} 7.2E10");
  }

  @Test
  void onlyAPageThatKnowsTheClustersIdMayAskFromElsewhereWhetherItLives() throws IOException {
    String url = serve(Optional.of("secret")) + "/health/live";
    String header = "Access-Control-Allow-Origin";
    assertThat(get(url + "?cluster=ours").headers().firstValue(header)).hasValue("*");
    assertThat(get(url + "?cluster=theirs").headers().firstValue(header)).isEmpty();
    assertThat(get(url).headers().firstValue(header)).isEmpty();
  }

  @Test
  void tablesThatCannotBeListedDoNotCostTheOtherMetrics() throws IOException {
    ClusterSource source =
        new ThousandWorkers() {
          @Override
          public List<TableInfo> publishedTables() {
            throw new IllegalArgumentException("the store is away");
          }
        };
    assertThat(get(serve(source, Optional.empty()) + "/metrics").body())
        .contains(
            "tessera_workers 1000", "tessera_kept_timestamp_seconds", "tessera_leader_refusing 1")
        .doesNotContain("tessera_published");
  }

  @Test
  void hostWithTooManyOpenRequestsIsRefusedMoreButGetsMetrics() throws IOException {
    CompletableFuture<Reply.Progress> news = new CompletableFuture<>();
    AtomicInteger waiting = new AtomicInteger();

    ClusterSource source =
        new ThousandWorkers() {
          @Override
          public Reply.Progress events(String job, long afterSerial) {
            waiting.incrementAndGet();
            return news.join();
          }
        };
    serve(source, Optional.empty());
    for (int i = 0; i < Routes.MAX_OPEN_REQUESTS / 2; i++) {
      try (Socket socket = new Socket(Address.LOOPBACK, port)) {
        String head = "GET /api/events HTTP/1.1\r\nHost: localhost\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        // It hangs up only once its request runs, and must gain nothing by that.
        int begun = i + 1;
        await().until(() -> waiting.get() == begun);
      }
    }
    assertThat(statusLine("GET /api/events", "localhost")).contains("429");
    assertThat(statusLine("GET /metrics", "localhost")).contains("200");
    assertThat(statusLine("GET /health", "localhost")).contains("200");
    news.complete(
        new Reply.Progress(List.of(), JobState.RUNNING, Optional.empty(), Optional.empty()));
    await().until(() -> statusLine("GET /api/events", "localhost").contains("200"));
  }

  @Test
  void strangerHasADeadlineAndABoundOnBytesAndHoldsUpNobody() throws IOException {
    serve(Optional.of("secret"));
    try (Socket slow = new Socket(Address.LOOPBACK, port)) {
      slow.getOutputStream().write("GET / HT".getBytes(StandardCharsets.UTF_8));

      assertThat(statusLine("GET /", "x".repeat(33 << 10))).contains("400");

      slow.setSoTimeout(60_000);
      assertThat(slow.getInputStream().readAllBytes()).isEmpty();
    }
  }

  private String serve(Optional<String> token) throws IOException {
    return serve(new ThousandWorkers(), token);
  }

  private String serve(ClusterSource source, Optional<String> token) throws IOException {
    var owners = Optional.of(SocketOwners.under(SocketOwners.OWN_PROC));
    return serve(source, () -> token.orElse("secret"), owners.filter(_ -> token.isEmpty()));
  }

  private String serve(ClusterSource source, Supplier<String> token, Optional<SocketOwners> owners)
      throws IOException {
    Dashboard dashboard = Dashboard.onLoopback(0);
    port = dashboard.port().socket().getLocalPort();
    server = dashboard.serve(source, token, owners);
    return dashboard.url();
  }

  /** By hand, because a proper client will not send a host or a path that is wrong. */
  private String statusLine(String request, String host) throws IOException {
    try (Socket socket = new Socket(Address.LOOPBACK, port)) {
      String head = request + " HTTP/1.1\r\nHost: " + host + "\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    }
  }
}
