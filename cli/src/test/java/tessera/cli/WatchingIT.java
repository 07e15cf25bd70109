package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Browser.get;
import static tessera.cli.Command.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.Status;

/** What an operator can see of a real cluster, in which a job is held up inside a kernel. */
class WatchingIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.withUserJar(work, 4, 3);
  }

  @Test
  void statusMetricsAndLogsExplainAHeldRound() throws Exception {
    Path bait = Files.createFile(work.resolve("held.bait"));
    Command run =
        trapped(
            "held",
            bait,
            "send",
            "tessera.jobs.ledger.Ledger",
            "--rounds 12 --senders 9 --updates 20000 --keys 5000");
    String worker = cluster.stateOf(run.awaitTrap(bait)).getFileName().toString();

    eventually()
        .untilAsserted(
            () ->
                assertThat(cluster.start("status").succeeds().out())
                    .contains(worker + " (in kernel send, partition 1)"));
    String url =
        Results.json(cluster.start("status", "--json").succeeds().out()).get("dashboard").asText();
    assertThat(get(url + "/health").statusCode()).isEqualTo(200);
    assertThat(get(url + "/metrics").body()).contains("tessera_job_round{name=\"held\"} 7");
    // Half of the ledger's updates go to the keys 0, 1 and 2.
    eventually()
        .untilAsserted(
            () ->
                assertThat(
                        Results.json(get(url + "/api/overview?job=held").body())
                            .get("hot_keys")
                            .findValuesAsText("key"))
                    .isNotEmpty()
                    .isSubsetOf("0", "1", "2"));
    assertThat(cluster.start("logs", "held").succeeds().out())
        .contains(worker + " INFO printed: held: held in the trap");
    assertThat(cluster.start("logs", worker).succeeds().out())
        .contains(worker + " listens at", "held: epoch");
    for (Status.ControllerInfo controller : cluster.client().status().controllers()) {
      assertThat(cluster.start("logs", controller.id()).succeeds().out())
          .contains(controller.id() + " listens at");
    }
    cluster.start("logs", "nobody").exitsWith(2);
    Files.delete(bait);
    run.succeeds();
  }

  @Test
  void profileShowsTheJobsOwnCode() throws Exception {
    Path flames = work.resolve("flames.html");
    String ledger =
        "run ledger --rounds 1000000 --senders 8 --updates 1000000 --keys 5000 --name busy --detach";
    cluster.start((ledger + " --output " + work.resolve("busy")).split(" ")).succeeds();
    try {
      eventually().until(() -> cluster.client().status().job("busy").orElseThrow().round() > 0);
      cluster.start("profile", "busy", "--seconds", "2", "--output", flames.toString()).succeeds();
    } finally {
      cluster.start("cancel", "busy").succeeds();
    }
    // The page keeps only what each name adds to the one before.
    assertThat(Files.readString(flames)).contains("<canvas", "jobs.ledger.");
    cluster.start("profile", "busy", "--output", flames.toString()).exitsWith(2);
  }

  @Test
  void aStandbyShowsAWorkersDeathAndStillDoesUnderANewLeader() throws Exception {
    try (Browser browser = new Browser()) {
      Path bait = Files.createFile(work.resolve("nightly.bait"));
      Command run =
          trapped(
              "nightly",
              bait,
              "spread",
              "tessera.jobs.pagerank.PageRank",
              "--input generated:rmat?links=1M&seed=1");
      long pid = run.awaitTrap(bait);
      String victim = cluster.stateOf(pid).getFileName().toString();
      Status.ControllerInfo standby =
          cluster.client().status().controllers().stream()
              .filter(each -> !each.leader())
              .findFirst()
              .orElseThrow();
      browser.open(standby.dashboard() + "/#nightly");
      browser.awaitText("barrier", victim + " (in kernel spread, partition 1)");
      browser.awaitText("tables", "links", "received");
      browser.awaitText("hot-keys", "links");
      browser.awaitText("checkpoints", "Size");
      browser.photograph("dashboard-held");

      Command.pause(pid);
      Files.delete(bait);
      TestCluster.kill(pid);
      run.succeeds();
      browser.awaitText("incidents", victim + " stopped answering", "Back at round", "Finished");
      browser.awaitText("workers", victim + " stopped answering");
      browser.awaitText("figures", "lost", "repeated");
      assertThat(browser.errors()).isEmpty();

      TestCluster.kill(cluster.leader().pid());
      browser.open("about:blank");
      browser.open(standby.dashboard() + "/#nightly");
      browser.awaitText("incidents", victim + " stopped answering", "Back at round", "Finished");
      assertThat(browser.evaluate("document.querySelectorAll('#rounds .column').length").asInt())
          .isGreaterThanOrEqualTo(30);
      cluster.up();
    }
  }

  @Test
  void aWorkerThatHeldUpARoundIsStillNamedAfterwards() throws Exception {
    try (Browser browser = new Browser()) {
      Path bait = Files.createFile(work.resolve("stalled.bait"));
      String options = "--rounds 12 --senders 9 --updates 200 --keys 50";
      Command run = trapped("stalled", bait, "send", "tessera.jobs.ledger.Ledger", options);
      String worker = cluster.stateOf(run.awaitTrap(bait)).getFileName().toString();
      eventually()
          .until(
              () -> {
                List<Status.Waiting> awaited = cluster.job("stalled").orElseThrow().waitingFor();
                return awaited.size() == 1 && awaited.getFirst().millis() > 10_000;
              });
      Files.delete(bait);
      run.succeeds();

      browser.open(cluster.leader().dashboard() + "/#stalled");
      browser.awaitText("incidents", "for " + worker + ", in round 8", "Finished");
    }
  }

  @Test
  void aPageWarnsOfALostControllerAndLeadsToTheOthersWhenItsOwnDies() throws Exception {
    try (Browser browser = new Browser()) {
      // Another test may have just restarted one, which is listed only once it has caught up.
      eventually().until(() -> cluster.client().status().controllers().size() == 3);
      Status.ControllerInfo leader = cluster.leader();
      List<Status.ControllerInfo> standbys =
          cluster.client().status().controllers().stream().filter(each -> !each.leader()).toList();
      browser.open(leader.dashboard());
      browser.awaitText("controllers", standbys.getFirst().id());
      eventually()
          .until(() -> browser.evaluate("document.getElementById('trouble').hidden").asBoolean());

      TestCluster.kill(standbys.getFirst().pid());
      browser.awaitText("trouble", standbys.getFirst().id() + " is not answering");
      TestCluster.kill(leader.pid());
      browser.awaitText("trouble", "out of date", standbys.getLast().id());

      assertThat(browser.evaluate("document.querySelector('#trouble a').href").asText())
          .startsWith(standbys.getLast().dashboard());
    } finally {
      cluster.up();
    }
  }

  @Test
  void hotVerticesAreShownByTheirUrls() throws Exception {
    Path bait = Files.createFile(work.resolve("urls.bait"));
    Command run =
        trapped(
            "urls",
            bait,
            "spread",
            "tessera.jobs.pagerank.PageRank",
            "--input generated:web?links=100K&hubs=1&ids=urls --ids text --iterations 9");
    run.awaitTrap(bait);
    String url = cluster.leader().dashboard() + "/api/overview?job=urls";
    eventually()
        .untilAsserted(
            () ->
                assertThat(Results.json(get(url).body()).get("hot_keys").findValuesAsText("key"))
                    .isNotEmpty()
                    .allMatch(key -> key.startsWith("http")));
    Files.delete(bait);
    run.succeeds();
  }

  @Test
  void hotKeysOfATableOnTheVerticesAreShownByTheirUrls() throws Exception {
    Files.write(
        work.resolve("star.txt"),
        IntStream.range(0, 50_000)
            .mapToObj(page -> "http://a/ http://a/%d\nhttp://a/%1$d http://hub/".formatted(page))
            .toList());
    Path bait = Files.createFile(work.resolve("star.bait"));
    Command run =
        cluster.start(
            "run",
            UserJar.held("tessera.jobs.paths.Paths", "write", 1, bait),
            List.of(
                "--name=star",
                "--output=star",
                "--input=star.txt",
                "--ids=text",
                "--source=http://a/"));
    run.awaitTrap(bait);
    String url = cluster.leader().dashboard() + "/api/overview?job=star";
    eventually()
        .untilAsserted(
            () ->
                assertThat(Results.json(get(url).body()).get("hot_keys").toString())
                    .contains("{\"table\":\"distances\",\"key\":\"http://hub/\""));
    Files.delete(bait);
    run.succeeds();
  }

  @Test
  void parquetResultsAreTheNextRunsStartAndAreThenReplaced() throws Exception {
    List<String> options =
        List.of(
            "run pagerank --input generated:web?links=200K&seed=1 --output ranks --output-format parquet --tolerance 1e-6"
                .split(" "));
    cluster.start(options, "--name", "cold").succeeds();
    cluster.start(options, "--name", "warm", "--start", "ranks", "--overwrite").succeeds();
    assertThat(cluster.job("cold").orElseThrow().round()).isGreaterThan(10);
    assertThat(cluster.job("warm").orElseThrow().round()).isEqualTo(2);
    cluster.start(options, "--start", "nowhere", "--overwrite").exitsWith(2);
  }

  private static Command trapped(
      String name, Path bait, String kernel, String job, String options) {
    return cluster.start(
        "run",
        UserJar.held(job, kernel, 8, bait),
        List.of("--name", name, "--output", name, "--checkpoint-every", 2),
        List.of(options.split(" ")));
  }
}
