package tessera.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.cli.Command.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.client.TableClient;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Request;
import tessera.protocol.Status;

/** A real cluster in Prometheus' rules and in a browser. The later tests take its nodes away. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorIT {
  private static final Path RULES =
      Path.of("../integrations/deploy/prometheus/rules.yml").toAbsolutePath();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.withUserJar(work, 5, 3);
  }

  @Test
  @Order(1)
  void theRulesFireAndStayQuietInTheirOwnTests() {
    promtool("check rules " + RULES);
    promtool("test rules " + RULES.resolveSibling("rules-test.yml"));
  }

  @Test
  @Order(2)
  void aServingJobShowsTheRateLatencyAndErrorsOfItsRequests() throws Exception {
    cluster.start("run", "counters", "--detach").succeeds();
    try (Browser browser = new Browser()) {
      browser.open(standbys().getFirst().dashboard() + "/#counters");
      browser.awaitText("step", "waiting for requests");
      browser.awaitText("figures", "0 so far", "Errors\n0");

      TableClient counts = cluster.client().table("counters", "counts");
      Pattern rate = Pattern.compile("Reads and updates\n[.\\d]*[1-9].*/s");
      eventually()
          .until(
              () -> {
                counts.update(7, 1).join();
                return rate.matcher(browser.text("figures")).find();
              });
      var wrong = new Request.Call("counters", "no such service", List.of(new byte[1]));
      assertThatThrownBy(() -> Client.await(cluster.client().send(wrong)))
          .isInstanceOf(RequestException.class);
      browser.awaitText("figures", "99% within", "Errors\n1");
      assertThat(browser.text("figures")).doesNotContain("A round takes");
      browser.photograph("dashboard-serving");
      assertThat(browser.errors()).isEmpty();

      long updates = counts.get(7).join().orElseThrow();
      String labels = "{kind=\"call\",name=\"counters\"";
      eventually()
          .untilAsserted(
              () ->
                  assertThat(scrape())
                      .containsEntry("tessera_requests_total" + labels + ",outcome=\"error\"}", 1.0)
                      .hasEntrySatisfying(
                          "tessera_request_items_total" + labels + "}",
                          items -> assertThat(items).isGreaterThan((double) updates)));
      assertThat(scrape().get("tessera_request_duration_seconds_sum" + labels + "}")).isPositive();
    }
    cluster.start("cancel", "counters").succeeds();
  }

  @Test
  @Order(3)
  void theRulesFindWhatARealClusterExports() throws Exception {
    double began = System.currentTimeMillis() / 1e3;
    cluster.start(words("run import --input generated:web?links=10K --keep web")).succeeds();
    cluster
        .start(words("run pagerank --graph web --iterations 2 --into pr --publish ranks"))
        .succeeds();
    cluster.start("table", "get", "ranks", 1).succeeds();
    leaseFromAFrontierUntilTheLeasesRunOut();
    Map<String, Double> series = scrape();
    Files.writeString(work.resolve("scraped"), metrics());
    cluster.start("cancel", "frontier").succeeds();

    assertThat(series.get("tessera_published_timestamp_seconds{table=\"ranks\"}"))
        .isBetween(began, System.currentTimeMillis() / 1e3);
    assertThat(series.get("tessera_requests_total{kind=\"lookup\",name=\"ranks\",outcome=\"ok\"}"))
        .isPositive();
    for (String node : cluster.client().status().identities().keySet()) {
      double size = series.get("tessera_disk_size_bytes{node=\"" + node + "\"}");
      assertThat(size).isCloseTo((double) work.toFile().getTotalSpace(), withinPercentage(10));
      assertThat(series.get("tessera_disk_free_bytes{node=\"" + node + "\"}")).isBetween(1.0, size);
    }
    assertThat(series.keySet().stream().map(name -> name.replaceFirst("\\{.*", "")))
        .containsAll(
            Pattern.compile("tessera_\\w+")
                .matcher(Files.readString(RULES))
                .results()
                .map(MatchResult::group)
                .toList());
    promtool("check metrics < scraped");
    promtool("test rules " + testOfNothingChangingForADay(series));
  }

  @Test
  @Order(4)
  @EnabledOnOs(OS.LINUX)
  void aJobOnOneGzipFileThatLosesWorkersExplainsItsTimeAndGivesEachFaultOneCost() throws Exception {
    Command.start(work, words("generate graph --shape web --links 100K --ids urls --output links"))
        .succeeds();
    SlowInput input = SlowInput.write(work.resolve("links"), work.resolve("slow.gz"));
    Path bait = Files.createFile(work.resolve("bait"));
    Command run =
        cluster.start(
            "run",
            UserJar.held("tessera.jobs.pagerank.PageRank", "spread", 8, bait),
            words("--input slow.gz --ids text --name nightly --output out --events events"),
            words("--iterations 12 --checkpoint-every 5"));
    long reader =
        input.pauseItsReader(
            cluster.client().status().workers().stream().map(Status.Worker::pid).toList());
    ProcessHandle executor = ProcessHandle.of(reader).orElseThrow();
    long worker = executor.parent().orElseThrow().pid();
    awaitUsage("stages", ".*\"reading names\":\\{[^}]*\"idle\".*");
    TestCluster.kill(worker);
    executor.destroyForcibly();

    try (Browser browser = new Browser()) {
      browser.open(standbys().getFirst().dashboard() + "/#nightly");
      long victim = run.awaitTrap(bait);
      browser.awaitText("figures", "7 of 12", "lost");
      browser.awaitText("whole", "left");
      List<String> planned = browser.each(".parts .track", "title");
      assertThat(planned).startsWith("reading names").endsWith("rounds", "output");
      awaitUsage("peak_table_bytes", "[1-9].*");
      Command.pause(victim);
      Files.delete(bait);
      TestCluster.kill(victim);
      run.succeeds();

      browser.awaitText("phases", planned.toArray(String[]::new));
      browser.awaitText("advice", "One thread must read", "slow.gz");
      browser.awaitText("figures", "Peak of its tables", "of the fullest heap");
      browser.awaitText("incidents", "The load went on", "Back at round", "Finished");
      browser.photograph("dashboard-finished");
      assertThat(browser.text("phases")).containsPattern("reading names\\s+[.\\d]+ m?s\\s+\\d+%");
      assertThat(browser.text("incidents"))
          .doesNotContainPattern("worker-\\d, in loading: reading names");
      assertThat(browser.text("workers")).contains("free now").doesNotContain("no part");

      Path events = work.resolve("events");
      double lost =
          Results.events(events, "recovery").stream()
              .map(each -> each.get("lost_seconds"))
              .mapToDouble(JsonNode::asDouble)
              .sum();
      List<Double> costs = secondsIn(browser.text("incidents"), "It cost %s");
      assertThat(costs).hasSameSizeAs(Results.events(events, "fault")).hasSizeGreaterThan(1);
      assertThat(
              List.of(
                  costs.stream().mapToDouble(cost -> cost).sum(),
                  secondsIn(browser.text("figures"), "%s lost").getFirst(),
                  secondsIn(browser.text("phases"), "lost to faults\\s+%s").getFirst()))
          .allSatisfy(total -> assertThat(total).isCloseTo(lost, withinPercentage(1)));
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  @Order(5)
  void whenTwoControllersDieThePageLeadsToTheThirdWhichSaysWhatToDo() throws Exception {
    Status.ControllerInfo leader = cluster.leader();
    Status.ControllerInfo watched = standbys().getFirst();
    Status.ControllerInfo third = standbys().getLast();
    try (Browser browser = new Browser()) {
      browser.open(watched.dashboard().replace("127.0.0.1", "localhost"));
      browser.awaitText("controllers", leader.id(), third.id());
      TestCluster.kill(leader.pid());
      TestCluster.kill(watched.pid());
      browser.awaitText("trouble", "These controllers answer");
      eventually()
          .untilAsserted(
              () ->
                  assertThat(browser.each("#trouble a", "href"))
                      .containsExactly(third.dashboard() + "/"));

      browser.open(third.dashboard());
      browser.awaitText(
          "trouble",
          leader.id() + " (" + leader.address(),
          watched.id() + " (" + watched.address(),
          "A leader needs 2 of the 3",
          "tessera cluster up");
      browser.photograph("dashboard-no-leader");
      assertThat(browser.evaluate("document.body.innerText").asText())
          .doesNotContain("Timeline", "Workers");
    }
  }

  /** The leader samples it, and a quick machine might finish between two samples. */
  private static void awaitUsage(String name, String pattern) {
    eventually()
        .until(
            () ->
                cluster.job("nightly").orElseThrow().usage().stream()
                    .anyMatch(
                        field -> field.name().equals(name) && field.value().matches(pattern)));
  }

  private static void leaseFromAFrontierUntilTheLeasesRunOut() throws Exception {
    int port = FreePorts.take(1).getFirst();
    cluster.start("run", "frontier", "--port", port, "--detach").succeeds();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("localhost", port, InsecureChannelCredentials.create())
            .build();
    try {
      var _ = FrontierIT.stats(channel);
      List<String> urls =
          IntStream.range(0, 12).mapToObj(i -> "http://host" + i % 4 + "/" + i).toList();
      FrontierIT.put(channel, urls.stream().map(FrontierIT::discovered).toList());
      FrontierIT.put(channel, List.of(FrontierIT.finished(urls.getFirst())));
      var crawler = URLFrontierGrpc.newBlockingStub(channel);
      var two = GetParams.newBuilder().setMaxUrlsPerQueue(2);
      assertThat(crawler.getURLs(two.setKey("host1").setDelayRequestable(3600).build()))
          .toIterable()
          .hasSize(2);
      assertThat(crawler.getURLs(two.setKey("host2").setDelayRequestable(1).build()))
          .toIterable()
          .hasSize(2);
    } finally {
      channel.shutdownNow();
    }
    // No crawler calls any more, and yet the short leases must stop counting.
    eventually()
        .untilAsserted(
            () ->
                assertThat(scrape())
                    .containsEntry("tessera_frontier_leased_urls{name=\"frontier\"}", 2.0)
                    .containsEntry("tessera_frontier_open_urls{name=\"frontier\"}", 11.0)
                    .containsEntry("tessera_frontier_completed_urls{name=\"frontier\"}", 1.0)
                    .containsEntry("tessera_frontier_queues{name=\"frontier\"}", 4.0));
  }

  /**
   * The real series, after the crawlers have gone, a disk has filled, and a copy of each file has
   * been lost. Prometheus' tests begin at the time 0.
   */
  private static Path testOfNothingChangingForADay(Map<String, Double> series) throws IOException {
    Map<String, Double> changed = new TreeMap<>(series);
    changed.replaceAll(
        (name, value) ->
            name.matches(
                    ".*(_timestamp_|_leased_urls|free_bytes.*worker-0|survives_lost_disks.*ranks).*")
                ? 0
                : name.startsWith("tessera_disk_") ? 1 : value);
    String inputs =
        changed.entrySet().stream()
            .map(
                each ->
                    "{ series: '%s', values: %.0f+0x330 }"
                        .formatted(each.getKey(), each.getValue()))
            .collect(joining(", "));
    String test =
        """
        rule_files: ['%s']
        evaluation_interval: 5m
        tests:
          - interval: 5m
            input_series: [%s]
            promql_expr_test:
              - expr: count by (alertname) (ALERTS{alertstate="firing"})
                eval_time: 27h
                exp_samples:
                  - { labels: '{alertname="TesseraRanksAreStale"}', value: 2 }
                  - { labels: '{alertname="TesseraFrontierHasNoLeases"}', value: 1 }
                  - { labels: '{alertname="TesseraDiskIsNearlyFull"}', value: 1 }
                  - { labels: '{alertname="TesseraDataHasTooFewCopies"}', value: 1 }
        """
            .formatted(RULES, inputs);
    return Files.writeString(work.resolve("real-test.yml"), test);
  }

  /** The durations that a text has where a pattern has "%s". */
  private static List<Double> secondsIn(String text, String pattern) {
    return Pattern.compile(pattern.replace("%s", "(0|([.\\d]+) (m?)s)(?![.\\d]\\d)"))
        .matcher(text)
        .results()
        .map(
            it ->
                it.group(2) == null
                    ? 0
                    : Double.parseDouble(it.group(2)) / (it.group(3).isEmpty() ? 1 : 1000))
        .toList();
  }

  private static List<String> words(String line) {
    return List.of(line.split(" "));
  }

  private static void promtool(String words) {
    assumeTrue(Tools.isInstalled("promtool"), "needs promtool");
    Command command = Command.startProgram(work, List.of("bash", "-c", "promtool " + words));
    assertThat(command.status()).as(() -> command.out() + command.err()).isZero();
  }

  private static List<Status.ControllerInfo> standbys() {
    return cluster.client().status().controllers().stream().filter(each -> !each.leader()).toList();
  }

  private static String metrics() {
    return Browser.get(standbys().getFirst().dashboard() + "/metrics").body();
  }

  /** By name and labels. */
  private static Map<String, Double> scrape() {
    Map<String, Double> series = new TreeMap<>();
    for (String line : metrics().lines().filter(each -> each.startsWith("tessera_")).toList()) {
      int space = line.lastIndexOf(' ');
      series.put(line.substring(0, space), Double.parseDouble(line.substring(space + 1)));
    }
    return series;
  }
}
