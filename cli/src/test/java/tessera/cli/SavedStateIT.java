package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.FreePorts;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;

/**
 * The compatibility rule of docs/releases.md: this build reads the state directories and backups
 * that each release wrote. If it fails on a released version's file, add code that reads the old
 * format. For a version that is not released yet, run {@code src/test/saved-state/regenerate}.
 */
class SavedStateIT {
  private static final Path ARCHIVES = Path.of("src/test/saved-state").toAbsolutePath();
  private static final int KEYS = 200;
  private static final long REVOKED = 0x1234;
  private static final List<String> URLS =
      IntStream.range(0, 60).mapToObj(i -> "http://host" + i % 6 + "/" + i).toList();
  private static final int COMPLETED_URLS = 10;

  /** Only the first five URLs of host0 may be fetched. */
  private static final CrawlLimitParams LIMIT =
      CrawlLimitParams.newBuilder().setKey("host0").setLimit(5).build();

  /** No credentials, logs or locks. */
  private static final String SAVED_FILES =
      "backups/.*|cluster/cluster.properties|cluster/(controller|worker)-\\d/(?!lock$|.*\\.log).*";

  @TempDir Path work;

  @BeforeAll
  static void regenerateIfAsked(@TempDir Path work) throws Exception {
    if (Boolean.getBoolean("tessera.regenerate")) {
      try (TestCluster cluster = new TestCluster(work, 2, 1)) {
        fill(cluster, work);
      }
      archive(work, archiveOfThisVersion(work));
    }
  }

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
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

  @ParameterizedTest(name = "{0}")
  @MethodSource("archives")
  void stateAndBackupsOfEveryReleaseAreRead(String archive) throws Exception {
    unpack(ARCHIVES.resolve(archive));
    try (TestCluster cluster = new TestCluster(work, 2, 1)) {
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
      List<String> leased = new ArrayList<>();
      URLFrontierGrpc.newBlockingStub(channel)
          .getURLs(GetParams.getDefaultInstance())
          .forEachRemaining(info -> leased.add(info.getUrl()));
      List<String> expected = new ArrayList<>(URLS.subList(COMPLETED_URLS, URLS.size()));
      URLS.stream()
          .filter(url -> url.contains(LIMIT.getKey()))
          .skip(LIMIT.getLimit())
          .forEach(expected::remove);
      assertThat(leased).containsExactlyInAnyOrderElementsOf(expected);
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
  }

  private static void fill(TestCluster cluster, Path work) throws Exception {
    ProtocolClient client = cluster.client();
    client.revoke(REVOKED, false);

    submit(client, "counters");
    TableClient counts = client.table("counters", "counts");
    IntStream.range(0, KEYS)
        .mapToObj(key -> counts.update(-key, valueOf(key), "update-" + key))
        .toList()
        .forEach(ProtocolClient::await);

    Path edges = work.resolve("edges");
    Files.write(
        edges,
        IntStream.range(0, KEYS).mapToObj(i -> "page-%d page-%d 0.5".formatted(i, i + 1)).toList());
    submit(
        client,
        "paths",
        "--input=" + edges,
        "--ids=text",
        "--source=page-0",
        "--publish=distances");
    cluster.start("resume", "paths").succeeds();

    int port = FreePorts.take(1).getFirst();
    submit(client, "frontier", "--port=" + port);
    ManagedChannel channel = connect(port);
    URLFrontierGrpc.newBlockingStub(channel).setDelay(QueueDelayParams.getDefaultInstance());
    URLFrontierGrpc.newBlockingStub(channel).setCrawlLimit(LIMIT);
    FrontierIT.put(channel, URLS.stream().map(FrontierIT::discovered).toList());
    FrontierIT.put(channel, URLS.stream().limit(COMPLETED_URLS).map(FrontierIT::finished).toList());
    channel.shutdownNow();

    for (String name : List.of("counters", "distances", "frontier")) {
      cluster.start("backup", name, "--to=backups/" + name).succeeds();
    }
    // Its saved port might be in use where the archive is read. The backup has the same files.
    client.cancel("frontier");
  }

  private static void submit(ProtocolClient client, String job, String... arguments) {
    client.submit(
        new JobSpec(
            job, 1, job, new byte[0], List.of(arguments), "/", 2, JobSpec.AUTOMATIC, "", 4, 0));
  }

  private static void archive(Path directory, Path archive) throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String name = directory.relativize(file).toString();
        if (name.matches(SAVED_FILES)) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    }
  }

  private static Path archiveOfThisVersion(Path work) {
    return ARCHIVES.resolve(
        Command.start(work, "--version").succeeds().out().split("[ ,]+", -1)[1] + ".zip");
  }
}
