package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tessera.interop.Machine.tessera;
import static tessera.interop.Store.FILES;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.generate.GraphRecipe;
import tessera.formats.generate.GraphWriter;

/** Jobs run by the packaged command, on one cluster that loses a worker to each store. */
class WholeJobIT {
  private static final String GRAPH = "generated:web?links=200K&seed=5";
  private static final int ITERATIONS = 200;

  @TempDir static Path cluster;
  private static List<String> ranks;

  @TempDir Path scratch;

  @BeforeAll
  static void startClusterAndRankWithoutFaults() throws IOException {
    Machine.run(tessera("cluster", "up", cluster, "--workers", 4, "--threads", 1));
    String output = Store.LOCAL.freshLocation();
    Machine.run(pageRank(GRAPH, output));
    ranks = sortedLines(output);
    assertThat(ranks).hasSizeGreaterThan(15_000);
  }

  @AfterAll
  static void stopCluster() {
    Machine.run(tessera("cluster", "down", cluster));
  }

  @ParameterizedTest
  @EnumSource(names = {"HDFS", "S3"})
  void aKilledWorkerCostsOnlyTheRoundsSinceACheckpointInTheStore(Store store) throws Exception {
    String home = store.freshLocation();
    Machine.run(
        tessera(
            "generate",
            "graph",
            "--shape=web",
            "--links=200K",
            "--seed=5",
            "--output",
            home + "/in"));
    ProcessHandle victim = liveWorkers().findFirst().orElseThrow();
    Process job = startSavingJob(home);
    victim.destroyForcibly();
    expectRanks(job, home);
    assertThat(events()).containsPattern("\"event\":\"recovery\",\"from_round\":[1-9]");
  }

  @ParameterizedTest
  @EnumSource(names = {"HDFS", "S3"})
  void aServingJobIsRestoredFromABackupInTheStore(Store store) {
    String backup = store.freshLocation();
    String original = "counters-" + store;
    Machine.run(tessera("run", "counters", "--name", original, "--detach", "--cluster", cluster));
    Machine.run(tessera("table", "update", original, "counts", 1, 42, "--cluster", cluster));
    Machine.run(tessera("backup", original, "--to", backup, "--cluster", cluster));
    Machine.run(tessera("cancel", original, "--cluster", cluster));
    Machine.run(tessera("restore", original, "--from", backup, "--cluster", cluster));
    assertThat(Machine.run(tessera("table", "get", original, "counts", 1, "--cluster", cluster)))
        .contains("42");
    Machine.run(tessera("cancel", original, "--cluster", cluster));
  }

  /** The job fails unless its input has the same sum between any two calls. */
  @ParameterizedTest
  @EnumSource(names = {"HDFS", "S3"})
  void aServingJobsInputComesBackFromItsCheckpointsInTheStore(Store store) throws IOException {
    String home = store.freshDirectory();
    String job = "sums-" + store;
    String numbers =
        LongStream.rangeClosed(1, 10_000).mapToObj(Long::toString).collect(joining("\n"));
    Store.write(home + "/in", numbers.getBytes(UTF_8));
    ProcessBuilder run =
        tessera(
            "run",
            "--jar",
            Machine.jarOfInputCounters(scratch),
            "InputCounters",
            "--cluster",
            cluster);
    run.command().addAll(List.of("--input", home + "/in", "--checkpoints", home + "/saved"));
    run.command().addAll(List.of("--sum=50005000", "--name", job, "--detach"));
    Machine.run(run);
    Machine.run(tessera("table", "update", job, "counts", 1, 42, "--cluster", cluster));
    FILES.delete(home + "/in");

    liveWorkers().flatMap(ProcessHandle::children).forEach(ProcessHandle::destroyForcibly);

    for (int call = 0; call < 2; call++) {
      assertThat(
              Machine.run(
                  tessera("table", "get", job, "counts", 1, "--timeout=120", "--cluster", cluster)))
          .isEqualToIgnoringNewLines("42");
    }
    Machine.run(tessera("cancel", job, "--cluster", cluster));
  }

  @ParameterizedTest
  @EnumSource(names = {"HDFS", "S3"})
  void dashboardSaysWhetherAKeptGraphIsInTheStore(Store store) throws Exception {
    String home = store.freshLocation();
    String graph = "web-" + store.ordinal();
    Machine.run(
        tessera(
            "run",
            "import",
            "--input=generated:web?links=1K",
            "--keep",
            graph,
            "--store",
            home,
            "--cluster",
            cluster));
    String dashboard =
        Machine.run(tessera("status", "--json", "--cluster", cluster))
            .replaceFirst("(?s).*?\"dashboard\":\"(http[^\"]+)\".*", "$1");
    URL overview = URI.create(dashboard + "/api/overview").toURL();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              try (InputStream page = overview.openStream()) {
                assertThat(page)
                    .asString(UTF_8)
                    .containsPattern("\"name\":\"" + graph + "\"[^}]*\"in_store\":\"current\"");
              }
            });
    assertThat(FILES.list(home + "/kept")).isNotEmpty();
    Machine.run(tessera("graph", "drop", graph, "--cluster", cluster));
  }

  @Test
  void aSilentDataNodeChangesNoRank() throws Exception {
    String home = Store.HDFS.freshDirectory();
    new GraphWriter(FILES, GraphRecipe.parse(GRAPH), false)
        .write(home + "/in", GraphWriter.Layout.WHOLE, false);
    Process job = startSavingJob(home);
    try (var _ = HdfsCluster.silence(1)) {
      expectRanks(job, home);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HDFS", "S3"})
  void anOldOutputIsReplacedOnlyOnRequestAndOnlyByAJobThatSucceeds(Store store) throws Exception {
    String home = store.freshDirectory();
    String output = home + "/out";
    FILES.makeDirectory(output);
    Store.write(output + "/part-99999", "old\n".getBytes(UTF_8));
    Store.write(output + "/_SUCCESS", new byte[0]);
    Store.write(home + "/bad", "1 2\n17 abc\n".getBytes(UTF_8));
    assertThat(refusal(pageRank(GRAPH, output))).contains("not empty");
    assertThat(refusal(pageRank(home + "/bad", output, "--overwrite")))
        .contains(home + "/bad:2: expected \"source target\", found \"17 abc\"");
    assertThat(sortedLines(output)).containsExactly("old");
    Machine.run(pageRank(GRAPH, output, "--overwrite"));
    assertThat(sortedLines(output)).isEqualTo(ranks);
  }

  @Test
  void aBadEndpointIsNamedInOneLine() throws Exception {
    ProcessBuilder command =
        tessera("generate", "graph", "--shape=web", "--links=1", "--output=s3://bucket/unused");
    command.environment().put("AWS_ENDPOINT_URL", "localhost:9000");
    assertThat(new String(command.start().getInputStream().readAllBytes(), UTF_8))
        .contains("AWS_ENDPOINT_URL")
        .hasLineCount(1);
  }

  @Test
  void duckDbReadsTheSameRanksFromParquetMadeFromItsOwnLinks() throws Exception {
    new GraphWriter(FILES, GraphRecipe.parse(GRAPH), false)
        .write(scratch + "/text", GraphWriter.Layout.WHOLE, false);
    DuckDb.run(
        "COPY (FROM read_csv('%s/text/part-*', delim=' ', header=false, names=['src','dst'])) TO '%s/in.parquet'",
        scratch, scratch);
    Machine.run(pageRank(scratch + "/in.parquet", scratch + "/out", "--output-format=parquet"));
    assertThat(ranksIn("'" + scratch + "/out/part-*.parquet'")).isEqualTo(ranks);
  }

  @ParameterizedTest
  @CsvSource({"gzip, gz", "zstd, zst"})
  void duckDbReadsTheSameRanksFromCompressedText(String compression, String extension)
      throws Exception {
    Machine.run(pageRank(GRAPH, scratch + "/out", "--output-compression=" + compression));
    String table =
        "read_csv('%s/out/part-*.%s', delim=' ', columns={id: 'UBIGINT', value: 'DOUBLE'})"
            .formatted(scratch, extension);
    assertThat(ranksIn(table)).isEqualTo(ranks);
  }

  private static List<String> ranksIn(String table) throws Exception {
    return DuckDb.run("SELECT id || ' ' || value FROM %s", table).stream()
        .map(line -> line.split(" ", -1))
        .map(fields -> fields[0] + " " + Double.parseDouble(fields[1]))
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "INTEGER", "UINTEGER"})
  void idsLeaveInTheirTypeSoThatAJoinFindsThemAll(String type) throws Exception {
    String least = type.equals("UINTEGER") ? "4000000000" : "-50";
    DuckDb.run(
        "COPY (SELECT (%s + i)::%s AS src, (%1$s + i // 2)::%2$s AS dst FROM range(100) t(i)) TO '%s/in.parquet'",
        least, type, scratch);
    Machine.run(
        tessera(
            "run",
            "paths",
            "--cluster",
            cluster,
            "--source",
            least,
            "--input=" + scratch + "/in.parquet",
            "--output=" + scratch + "/out",
            "--output-format=parquet"));
    assertThat(
            DuckDb.run(
                "SELECT typeof(id) FROM '%s/out/part-*.parquet' JOIN '%1$s/in.parquet' ON id = src",
                scratch))
        .hasSize(100)
        .containsOnly(type);
  }

  /** Returns once the job has saved its first checkpoint. */
  private Process startSavingJob(String home) throws IOException {
    Process job =
        pageRank(
                home + "/in",
                home + "/out",
                "--checkpoints=" + home + "/saved",
                "--checkpoint-every=5",
                "--events=" + Files.createFile(scratch.resolve("events")))
            .redirectOutput(scratch.resolve("console").toFile())
            .start();
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(2))
        .until(() -> events().contains("\"checkpoint\"") || !job.isAlive());
    return job;
  }

  private void expectRanks(Process job, String home) throws Exception {
    assertThat(job.waitFor(Duration.ofMinutes(3))).as("the job ended").isTrue();
    assertThat(job.exitValue()).as(Files.readString(scratch.resolve("console"))).isZero();
    assertThat(sortedLines(home + "/out")).isEqualTo(ranks);
    await().atMost(Duration.ofMinutes(1)).until(() -> FILES.list(home + "/saved").isEmpty());
  }

  private String events() throws IOException {
    return Files.readString(scratch.resolve("events"));
  }

  private static Stream<ProcessHandle> liveWorkers() {
    return Pattern.compile("\"id\":\"worker-[^}]*?\"pid\":(\\d+)")
        .matcher(Machine.run(tessera("status", "--json", "--cluster", cluster)))
        .results()
        .flatMap(found -> ProcessHandle.of(Long.parseLong(found.group(1))).stream());
  }

  private static String refusal(ProcessBuilder command) throws Exception {
    Process process = command.start();
    String message = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(message).isEqualTo(2);
    return message;
  }

  private static List<String> sortedLines(String output) throws IOException {
    assertThat(FILES.describe(output + "/_SUCCESS")).isPresent();
    List<String> lines = new ArrayList<>();
    for (Entry file : FILES.list(output)) {
      if (file.name().startsWith("part-")) {
        lines.addAll(new String(Store.read(file.location()), UTF_8).lines().toList());
      }
    }
    return lines.stream().sorted().toList();
  }

  private static ProcessBuilder pageRank(String input, String output, String... more) {
    ProcessBuilder command =
        tessera("run", "pagerank", "--cluster", cluster, "--iterations", ITERATIONS);
    command.command().addAll(List.of("--input", input, "--output", output));
    command.command().addAll(List.of(more));
    return command;
  }
}
