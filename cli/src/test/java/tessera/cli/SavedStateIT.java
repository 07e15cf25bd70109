package tessera.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.frontier.Endpoint;
import tessera.frontier.grpc.FrontierPort;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.FreePorts;
import tessera.protocol.JobState;

/**
 * The compatibility rule of docs/releases.md: this build reads the state directories, backups and
 * files that each release wrote. {@code src/test/saved-state/regenerate} says what they hold. If
 * this fails, add a conversion to an {@code upgrade} package; never replace a release's archive.
 */
class SavedStateIT {
  private static final Path ARCHIVES = Path.of("src/test/saved-state").toAbsolutePath();
  private static final int KEYS = 200;
  private static final long REVOKED = 0x1234;
  private static final List<String> URLS =
      IntStream.range(0, 60).mapToObj(i -> "http://host" + i % 6 + "/" + i).toList();
  private static final int COMPLETED_URLS = 10;

  /** Of the table "rolled". It has the distances from page-100. */
  private static final int ROLLED_BACK_VERSION = 6;

  /** Only the first five URLs of host0 may be fetched. */
  private static final CrawlLimitParams LIMIT =
      CrawlLimitParams.newBuilder().setKey("host0").setLimit(5).build();

  /** It holds only counters, a published table and a frontier's backup, on two workers. */
  private static final String OLDEST = "0.1.0-47c53314.zip";

  /** The saved jobs have recorded this directory and this port. */
  private static final Path FILES = Path.of("/tmp/tessera-saved-state");

  private static final int FRONTIER_PORT = 19071;

  @TempDir Path work;

  /** Other checkouts on this machine may be running this test too. */
  @AutoClose private FileChannel lock;

  /** The cluster of an interrupted run keeps the port, and would answer in place of this one. */
  @BeforeEach
  void takeFilesAndPort() throws IOException {
    lock = FileChannel.open(Path.of(FILES + ".lock"), CREATE, WRITE);
    var _ = lock.lock();
    FrontierPort.checkUsable(new Endpoint(FRONTIER_PORT, Optional.empty()));
  }

  @AfterEach
  void stop() throws IOException {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
    Files.deleteIfExists(FILES);
  }

  static List<String> archives() throws IOException {
    try (Stream<Path> files = Files.list(ARCHIVES)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".zip"))
          .sorted()
          .toList();
    }
  }

  static Stream<String> fullArchives() throws IOException {
    return archives().stream().filter(name -> !name.equals(OLDEST));
  }

  static Stream<String> archivesWithAStore() throws IOException {
    return archives().stream().filter(name -> !name.startsWith("0.1.0"));
  }

  @Test
  void everyReleaseInTheChangelogHasAnArchive() throws IOException {
    List<String> releases =
        Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
            .filter(line -> line.matches("## [0-9.]+"))
            .map(line -> line.substring("## ".length()))
            .toList();

    assertThat(archives())
        .as("run cli/src/test/saved-state/regenerate")
        .map(name -> name.substring(0, name.indexOf('-')))
        .hasSameElementsAs(releases);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("archives")
  void stateAndBackupsOfEveryReleaseAreRead(String archive) throws Exception {
    unpack(ARCHIVES.resolve(archive));
    try (TestCluster cluster = new TestCluster(work, archive.equals(OLDEST) ? 2 : 3, 1)) {
      ProtocolClient client = cluster.client();
      assertThat(client.revoked()).containsExactly(REVOKED);
      assertThat(client.watch("paths", 0).state()).isEqualTo(JobState.DONE);
      assertThat(client.watch("paths", 0).events()).anyMatch(event -> event.kind().equals("done"));
      checkCounters(client, "counters");
      checkDistances(client, "distances");

      int port = FreePorts.take(1).getFirst();
      cluster.start("restore", "counters-2", "--from=backups/counters").succeeds();
      cluster.start("restore", "distances-2", "--from=backups/distances").succeeds();
      cluster.start("restore", "frontier-2", "--from=backups/frontier", "--port", port).succeeds();
      checkCounters(client, "counters-2");
      checkDistances(client, "distances-2");
      checkFrontier(port);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("fullArchives")
  void jobsAndGraphsOfEveryReleaseGoOn(String archive) throws Exception {
    unpack(ARCHIVES.resolve(archive));
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      checkFrontier(FRONTIER_PORT);
      for (String job : List.of("visits", "text-visits")) {
        long stride = job.equals("visits") ? 1000 : 1;
        checkVisits(cluster.client(), job, stride);
        cluster.start("restore", job + "-2", "--from=backups/" + job).succeeds();
        checkVisits(cluster.client(), job + "-2", stride);
      }

      cluster
          .start("restore", "reordered", "--from=backups/visits", "--jar", reorderedJar())
          .succeeds();
      checkVisits(cluster.client(), "reordered", 1000);

      cluster.start("resume", "unfinished", "--events=events").succeeds();
      assertThat(Results.events(work.resolve("events"), "checkpoint_lost")).hasSize(1);
      assertThat(Results.lines(FILES.resolve("unfinished")))
          .containsExactlyInAnyOrderElementsOf(lines(i -> 1000 * i + (i == 0 ? " 0" : " 6")));

      assertThat(distancesIn(cluster, "graph-of-numbers", "0"))
          .containsExactlyInAnyOrderElementsOf(lines(i -> 1000 * i + " " + i / 2.0));
      assertThat(distancesIn(cluster, "graph-of-text", "page-0"))
          .containsExactlyInAnyOrderElementsOf(lines(i -> "page-" + i + " " + i / 2.0));

      checkVisitsWithoutInput(cluster);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("archivesWithAStore")
  void keptGraphsVersionsAndMailboxesAreReadFromWorkersAndBackups(String archive) throws Exception {
    unpack(ARCHIVES.resolve(archive));
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      checkStored(cluster, "");
      for (String name : List.of("web", "rolled", "letters")) {
        cluster.start("restore", name + "-2", "--from=backups/" + name).succeeds();
      }
      checkStored(cluster, "-2");

      cluster.start("table", "promote", "rolled", ROLLED_BACK_VERSION).succeeds();
      assertThat(
              cluster
                  .client()
                  .published("rolled")
                  .get("page-107")
                  .join()
                  .orElseThrow()
                  .getDouble(1))
          .isEqualTo(3.5);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("archivesWithAStore")
  void copiesInTheStoreReplaceEveryWorkersDisk(String archive) throws Exception {
    unpack(ARCHIVES.resolve(archive));
    for (int worker = 0; worker < 3; worker++) {
      Files.move(work.resolve("cluster/worker-" + worker), work.resolve("lost-" + worker));
    }
    // The controller's files are a copy, and could be an old backup that only those disks reveal.
    Command up = Command.start(work, "cluster", "up", "cluster", "--workers=3", "--threads=1");
    for (int worker = 0; worker < 3; worker++) {
      Command.start(work, "drain", "worker-" + worker, "--cluster=cluster").succeeds();
    }
    up.succeeds();
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      checkStored(cluster, "");
    }
  }

  private void checkStored(TestCluster cluster, String suffix) throws IOException {
    Path columns = work.resolve("columns" + suffix);
    cluster
        .start(
            "graph", "export", "web" + suffix, "--columns=distance,component", "--output", columns)
        .succeeds();
    assertThat(Results.lines(columns))
        .containsExactlyInAnyOrderElementsOf(lines(i -> "page-" + i + " " + i / 2.0 + " page-0"));
    checkDistances(cluster.client(), "rolled" + suffix);
    assertThat(cluster.client().table("letters" + suffix, "sums").get(0).join()).hasValue(0b1111);
  }

  /** Each job has answered since the upgrade, and so has saved its input. */
  private static void checkVisitsWithoutInput(TestCluster cluster) throws Exception {
    Files.delete(FILES.resolve("numbers.txt"));
    Files.delete(FILES.resolve("text.txt"));
    cluster.killEverything();
    cluster.up();
    for (String job : List.of("visits", "text-visits")) {
      long stride = job.equals("visits") ? 1000 : 1;
      checkVisits(cluster.client(), job, stride);
      cluster.start("cancel", job + "-2").succeeds();
      cluster.start("backup", job, "--to=later/" + job).succeeds();
      cluster.start("restore", job + "-3", "--from=later/" + job).succeeds();
      checkVisits(cluster.client(), job + "-3", stride);
    }
  }

  /** The user's job, with the fields of its record in the other order. */
  private Path reorderedJar() throws IOException {
    String source =
        Files.readString(ARCHIVES.resolve("jobs/Visits.java"))
            .replace("long fetches, long due", "long due, long fetches")
            .replace("3, 1_800_000_000", "1_800_000_000, 3");
    Path jar = work.resolve("reordered.jar");
    Tools.run("jar", "cf", jar, "-C", Tools.compile(work, "Visits", source), ".");
    return jar;
  }

  private static List<String> lines(IntFunction<String> ofVertex) {
    return IntStream.rangeClosed(0, KEYS).mapToObj(ofVertex).toList();
  }

  private List<String> distancesIn(TestCluster cluster, String graph, String source)
      throws IOException {
    Path output = work.resolve("distances-in-" + graph);
    cluster
        .start(
            "run", "paths", "--input", FILES.resolve(graph), "--source", source, "--output", output)
        .succeeds();
    return Results.lines(output);
  }

  /** The stride is that between the keys of the vertices. Text ids are numbered from 0. */
  private static void checkVisits(ProtocolClient client, String job, long stride) {
    TableClient visits = client.table(job, "visits");
    visits.update(0, 1, "update-0").join();
    var values = IntStream.range(0, KEYS).mapToObj(key -> visits.get(stride * key)).toList();
    for (int key = 0; key < KEYS; key++) {
      assertThat(values.get(key).join()).as("key %d of %s", key, job).hasValue(valueOf(key));
    }
    assertThat(client.table(job, "degrees").get(0).join()).hasValue(0);
    assertThat(client.table(job, "degrees").get(stride * KEYS).join()).hasValue(1);
    assertThat(client.table(job, "fetches").get(7).join()).hasValue(3);
  }

  private static void checkCounters(ProtocolClient client, String job) {
    TableClient counts = client.table(job, "counts");
    // Its id was saved too, so this changes nothing.
    counts.update(0, 1, "update-0").join();
    var values = IntStream.range(0, KEYS).mapToObj(key -> counts.get(-key)).toList();
    for (int key = 0; key < KEYS; key++) {
      assertThat(values.get(key).join()).hasValue(valueOf(key));
    }
  }

  private static long valueOf(int key) {
    return 1L + ((long) key << key % 50);
  }

  private static void checkDistances(ProtocolClient client, String table) {
    Map<String, Double> found = new HashMap<>();
    client.published(table).snapshot().scan(row -> found.put(row.getText(0), row.getDouble(1)));
    assertThat(found)
        .hasSize(KEYS + 1)
        .allSatisfy((key, value) -> assertThat(key).isEqualTo("page-" + (int) (2 * value)));
    assertThat(client.published(table).get("page-7").join().orElseThrow().getDouble(1))
        .isEqualTo(3.5);
    assertThat(client.published(table).top(1).getFirst().getText(0)).isEqualTo("page-" + KEYS);
  }

  private static void checkFrontier(int port) {
    ManagedChannel channel = connect(port);
    try {
      List<String> expected = new ArrayList<>(URLS.subList(COMPLETED_URLS, URLS.size()));
      URLS.stream()
          .filter(url -> url.contains(LIMIT.getKey()))
          .skip(LIMIT.getLimit())
          .forEach(expected::remove);
      // One answer need not have every queue that is due.
      List<String> leased = new ArrayList<>();
      Command.eventually()
          .untilAsserted(
              () -> {
                URLFrontierGrpc.newBlockingStub(channel)
                    .getURLs(GetParams.newBuilder().setDelayRequestable(3600).build())
                    .forEachRemaining(info -> leased.add(info.getUrl()));
                assertThat(leased).containsExactlyInAnyOrderElementsOf(expected);
              });
    } finally {
      channel.shutdownNow();
    }
  }

  private static ManagedChannel connect(int port) {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("localhost", port, InsecureChannelCredentials.create())
            .build();
    FrontierIT.stats(channel);
    return channel;
  }

  /** The saved cluster gets new credentials and free ports, and keeps its other settings. */
  private void unpack(Path archive) throws IOException {
    ClusterDirectory fresh = ClusterDirectory.createLocal(work.resolve("cluster"), 1, "");
    Tools.run("jar", "--extract", "--file", archive, "--dir", work);
    Path settings = work.resolve("cluster/cluster.properties");
    Files.writeString(
        settings,
        Files.readString(settings)
            .replaceFirst("controller.0=.*", "controller.0=" + fresh.portsOf(0)));
    if (Files.exists(work.resolve("files"))) {
      Files.deleteIfExists(FILES);
      Files.createSymbolicLink(FILES, work.resolve("files"));
      for (String input : List.of("numbers.txt", "text.txt")) {
        Files.setLastModifiedTime(FILES.resolve(input), FileTime.from(1_700_000_000, SECONDS));
      }
    }
  }
}
