package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Year;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.ProtocolClient;
import tessera.protocol.Status;

/**
 * One cluster on YARN, from {@code up} to {@code down}, on a Hadoop with Kerberos and two
 * NameNodes. Its containers have no ticket or keytab, so they reach HDFS with delegation tokens
 * alone.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class YarnIT {
  private static final Path TESSERA = Path.of(System.getProperty("tessera.home"), "tessera");
  private static final String LINKS = "hdfs://site/links";

  @TempDir static Path scratch;
  private static SecureHadoop hadoop;
  private static Path cluster;
  private static ProtocolClient client;
  private static List<String> ranks;

  @BeforeAll
  static void startHadoopAndCluster() throws Exception {
    hadoop = new SecureHadoop();
    hadoop.start();
    cluster = scratch.resolve("cluster");
    // No default store, which could stand in for files that the workers have lost.
    Machine.run(up("--workers 3 --memory 2g --controller-memory 2g --ephemeral"));
    client = ProtocolClient.connect(cluster);
    Machine.run(pageRank("generated:web?links=200K&seed=5", scratch.resolve("expected")));
    ranks = sortedLines(scratch.resolve("expected"));
    assertThat(ranks).hasSizeGreaterThan(15_000);
  }

  @AfterAll
  static void stopHadoop() throws Exception {
    if (client != null) {
      client.close();
    }
    hadoop.close();
  }

  @Test
  @Order(0)
  void credentialsThatCannotBeReplacedLastForDecades() {
    assertThat(Machine.run(tessera("cluster credentials %s", cluster)).lines())
        .filteredOn(line -> line.contains("yarn"))
        .singleElement()
        .asString()
        .containsAnyOf(Year.now(UTC).plusYears(19) + "-", Year.now(UTC).plusYears(20) + "-");
  }

  @Test
  @Order(1)
  void hdfsTakesAKeytabAndRefusesAnonymousUsers() throws Exception {
    ProcessBuilder generate =
        hadoop.anonymous(
            TESSERA,
            "generate",
            "graph",
            "--shape=web",
            "--links=200K",
            "--seed=5",
            "--output",
            LINKS);
    assertThat(failure(generate)).contains("KERBEROS");
    assertThat(failure(hadoop.anonymous(TESSERA, "yarn", "status", cluster))).contains("kinit");

    generate.environment().put("KRB5PRINCIPAL", SecureHadoop.USER);
    generate.environment().put("KRB5KEYTAB", hadoop.keytab().toString());
    Machine.run(generate);
    assertThat(hadoop.shell("-ls", LINKS, "/user/alice/.tessera"))
        .containsPattern("alice .*/links/")
        .containsPattern("drwx------ +- alice .*/application_");
  }

  @Test
  @Order(2)
  void jobOutlastsNameNodeFailover() throws Exception {
    Process job =
        startUntilCheckpoint(pageRank(LINKS, "hdfs://site/ranks --checkpoints hdfs://site/saved"));
    hadoop.failOver();
    awaitSuccess(job);
    assertThat(hadoop.shell("-cat", "/ranks/part-*").lines().sorted()).isEqualTo(ranks);
  }

  @Test
  @Order(3)
  void nextMasterAdoptsTheContainersAndReplacesLostOnesWithEmptyDisks() throws Exception {
    Status before = client.status();
    ProcessHandle master = master().findFirst().orElseThrow();
    master.destroyForcibly();
    await().until(() -> master().anyMatch(next -> next.pid() != master.pid()));

    Path output = scratch.resolve("after-losses");
    Process job = startUntilCheckpoint(pageRank(LINKS, output + " --publish ranks"));
    Status.Worker worker = before.workers().getFirst();
    Status.ControllerInfo leader =
        before.controllers().stream().filter(Status.ControllerInfo::leader).findAny().orElseThrow();
    killAndErase(worker.pid(), worker.stateDirectory());
    killAndErase(leader.pid(), leader.stateDirectory());
    awaitSuccess(job);
    assertThat(sortedLines(output)).isEqualTo(ranks);

    List<Long> survivors = new ArrayList<>(pids(before));
    survivors.removeAll(List.of(worker.pid(), leader.pid()));
    await()
        .untilAsserted(
            () ->
                assertThat(pids(client.status()))
                    .hasSize(6)
                    .containsAll(survivors)
                    .doesNotContain(worker.pid(), leader.pid()));
  }

  @Test
  @Order(4)
  void publishedTableOutlastsTheLossOfEveryContainerAtOnce() throws Exception {
    assertThat(client.defaultStore()).isEmpty();
    ProcessBuilder top = tessera("table top ranks 10 --cluster %s", cluster);
    String rows = Machine.run(top);
    assertThat(rows).hasLineCount(10);
    List<Long> before = pids(client.status());
    before.forEach(pid -> ProcessHandle.of(pid).orElseThrow().destroyForcibly());
    await()
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(pids(client.status())).hasSize(6).doesNotContainAnyElementsOf(before));
    assertThat(Machine.run(top)).isEqualTo(rows);
  }

  /** The site allows two attempts, as Hadoop does by default. */
  @Test
  @Order(5)
  void clusterOutlastsMastersThatFailOneAfterAnother() throws Exception {
    List<Long> before = pids(client.status());
    for (int failure = 0; failure < 3; failure++) {
      ProcessHandle master = master().findFirst().orElseThrow();
      master.destroyForcibly();
      await().until(() -> master().anyMatch(next -> next.pid() != master.pid()));
    }

    assertThat(pids(client.status())).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  @Order(6)
  void downRefusesToDeleteATableOrAGraphAndOtherwiseLeavesNothing() throws Exception {
    assertThat(failure(tessera("yarn down %s", cluster))).contains("the published table ranks");
    // To another Hadoop cluster's ResourceManager, the application is as unknown as this one.
    Path settings = cluster.resolve("yarn.properties");
    String real = Files.readString(settings);
    Files.writeString(settings, real.replaceAll("application_\\d+", "application_1"));
    assertThat(failure(tessera("yarn down %s --discard", cluster))).contains("HADOOP_CONF_DIR");
    Files.writeString(settings, real);
    client.dropTable("ranks");
    Machine.run(
        tessera("run import --input generated:rmat?links=1K --keep web --cluster %s", cluster));
    assertThat(failure(tessera("yarn down %s", cluster))).contains("the kept graph web");
    Machine.run(tessera("graph drop web --cluster %s", cluster));
    Machine.run(tessera("yarn down %s", cluster));
    await().untilAsserted(() -> assertThat(hadoop.containerProcesses()).isEmpty());
    assertThat(cluster).isEmptyDirectory();
    assertThat(hadoop.shell("-ls", "/user/alice/.tessera")).isEmpty();
  }

  @Test
  @Order(7)
  void clusterRunsFromAKeytabAlone() throws Exception {
    ProcessBuilder up =
        up(
            "--workers 1 --controllers 1 --principal %s --keytab %s"
                .formatted(SecureHadoop.USER, hadoop.keytab()));
    up.environment().put("KRB5CCNAME", scratch.resolve("no-ticket").toString());
    Machine.run(up);
    Machine.run(pageRank(LINKS, scratch.resolve("with-keytab")));
    assertThat(sortedLines(scratch.resolve("with-keytab"))).isEqualTo(ranks);
  }

  /** The machine has room for one of the two workers. */
  @Test
  @Order(8)
  void upThatFailsLeavesAClusterThatHasSavedSomething() throws Exception {
    Machine.run(tessera("yarn down %s", cluster));
    assertThat(hadoop.shell("-ls", "/user/alice/.tessera")).isEmpty();
    Process up =
        up("--workers 2 --memory 8g --controllers 1")
            .redirectOutput(scratch.resolve("console").toFile())
            .start();
    await().until(() -> Files.readString(scratch.resolve("console")).contains("Joined: 2"));
    Machine.run(
        tessera("run import --input generated:rmat?links=1K --keep web --cluster %s", cluster));

    // Sooner than its timeout, and with the same consequences.
    await()
        .until(
            () -> {
              master().forEach(ProcessHandle::destroyForcibly);
              return !up.isAlive();
            });

    assertThat(up.exitValue()).isNotZero();
    assertThat(scratch.resolve("console")).content().contains("keeps failing", "left running");
    try (ProtocolClient latest = ProtocolClient.connect(cluster)) {
      assertThat(latest.kept()).hasSize(1);
    }
  }

  @Test
  @Order(9)
  void whatIsSavedIsAlsoOnHdfsByDefault() throws Exception {
    try (ProtocolClient latest = ProtocolClient.connect(cluster)) {
      assertThat(latest.defaultStore()).startsWith("hdfs://site/user/alice/.tessera/application_");
      assertThat(hadoop.shell("-ls", "-R", latest.defaultStore())).containsPattern("(?m)^-rw");
    }
  }

  /** The second time, the store is an earlier application's, and the options are remembered. */
  @Test
  @Order(10)
  void recordsOutlastAKillOfTheApplication() throws Exception {
    await().until(() -> Machine.run(tessera("yarn status %s", cluster)).contains("RUNNING"));
    Machine.run(tessera("run counters --detach --cluster %s", cluster));
    for (int kills = 1; kills <= 2; kills++) {
      Machine.run(tessera("table update counters counts 1 1 --cluster %s", cluster));
      Path records;
      try (ProtocolClient latest = ProtocolClient.connect(cluster)) {
        records = Path.of(latest.status().controllers().getFirst().stateDirectory());
      }
      hadoop.kill(Machine.run(tessera("yarn status %s", cluster)).split(" ", 2)[0]);
      await().untilAsserted(() -> assertThat(records).doesNotExist());
      assertThat(failure(tessera("yarn down %s", cluster))).contains("counters", "--discard");

      Machine.run(
          kills == 1
              ? up("--workers 1 --memory 8g --controllers 1")
              : tessera("yarn up %s", cluster));

      assertThat(Machine.run(tessera("table get counters counts 1 --cluster %s", cluster)).lines())
          .contains(Integer.toString(kills));
    }
    Machine.run(tessera("run components --graph web --publish parts --cluster %s", cluster));
    Machine.run(tessera("table drop parts --cluster %s", cluster));
    Machine.run(tessera("cancel counters --cluster %s", cluster));
  }

  @Test
  @Order(11)
  void workerIsGivenBackWhenItsMachineIsToBeDecommissioned() throws Exception {
    Machine.run(tessera("graph drop web --cluster %s", cluster));
    await().until(() -> Machine.run(tessera("yarn status %s", cluster)).contains("RUNNING"));
    try (ProtocolClient latest = ProtocolClient.connect(cluster)) {
      hadoop.decommission(latest.status().workers().getFirst().member().host());
      await().until(() -> latest.status().workers().isEmpty());
    }
    await().until(() -> Machine.run(tessera("yarn status %s", cluster)).contains("given back"));
  }

  @Test
  @Order(12)
  void downAlsoDeletesAStoreThatAnEarlierApplicationMade() throws Exception {
    Machine.run(tessera("yarn down %s --discard", cluster));
    assertThat(hadoop.shell("-ls", "/user/alice/.tessera")).isEmpty();
    assertThat(cluster).isEmptyDirectory();
  }

  private static Stream<ProcessHandle> master() throws IOException {
    return hadoop
        .containerProcesses()
        .filter(process -> process.info().commandLine().orElse("").endsWith("Main yarn master"));
  }

  private static List<Long> pids(Status status) {
    return Stream.concat(
            status.controllers().stream().map(Status.ControllerInfo::pid),
            status.workers().stream().map(Status.Worker::pid))
        .toList();
  }

  /**
   * The node is paused meanwhile, so that its replacement cannot start before the disk is empty.
   */
  private static void killAndErase(long pid, String state) {
    Machine.run("bash", "-c", "kill -STOP $0; mv \"$1\" \"$1.lost\"; kill -KILL $0", pid, state);
  }

  private static Process startUntilCheckpoint(ProcessBuilder command) throws IOException {
    Path events = Files.createTempFile(scratch, "events", "");
    command.command().addAll(List.of("--checkpoint-every=5", "--events=" + events));
    Process job = command.redirectOutput(scratch.resolve("console").toFile()).start();
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> Files.readString(events).contains("\"checkpoint\"") || !job.isAlive());
    return job;
  }

  private static void awaitSuccess(Process job) throws Exception {
    assertThat(job.waitFor(Duration.ofMinutes(3))).as("the job ended").isTrue();
    assertThat(job.exitValue()).as(Files.readString(scratch.resolve("console"))).isZero();
  }

  private static ConditionFactory await() {
    return Awaitility.await().atMost(Duration.ofMinutes(3));
  }

  private static String failure(ProcessBuilder command) throws Exception {
    Process process = command.start();
    String message = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(message).isNotZero();
    return message;
  }

  private static List<String> sortedLines(Path output) throws IOException {
    List<String> lines = new ArrayList<>();
    try (var parts = Files.newDirectoryStream(output, "part-*")) {
      for (Path part : parts) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    return lines.stream().sorted().toList();
  }

  private static ProcessBuilder up(String options) {
    return tessera("yarn up %s --port %d --timeout 180 %s", cluster, firstPort(), options);
  }

  /** A port that leaves three controllers their own ports, their dashboards' and ZooKeeper's. */
  private static int firstPort() {
    // ZooKeeper's ports are some hundreds above a controller's own.
    return Machine.freePorts(700);
  }

  private static ProcessBuilder pageRank(String input, Object output) {
    return tessera(
        "run pagerank --cluster %s --iterations 200 --input %s --output %s",
        cluster, input, output);
  }

  private static ProcessBuilder tessera(String line, Object... values) {
    ProcessBuilder command = hadoop.withTicket(TESSERA);
    command.command().addAll(List.of(line.formatted(values).split(" ")));
    return command;
  }
}
