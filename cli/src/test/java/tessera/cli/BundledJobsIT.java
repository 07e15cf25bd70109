package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Job;
import tessera.jobs.components.Components;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.paths.Paths;

/** K-means, components and paths on real processes, one of which is killed in the fourth round. */
class BundledJobsIT {
  private static final int CHAIN = 300;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void up() throws Exception {

    Files.write(
        work.resolve("chain"),
        IntStream.range(0, CHAIN).mapToObj(at -> idAt(at) + " " + idAt(at + 1) + " 0.5").toList());
    cluster = TestCluster.withUserJar(work, 4, 1);
  }

  @Test
  void kMeansGivesTheBitsOfOneUndisturbedWorker() throws Exception {
    Command.start(work, words("generate vectors --count 20K --dimensions 21 --output vectors"))
        .succeeds();
    String unwritten = "generated:vectors?count=20K&dimensions=21";
    Command alone =
        Command.start(
                work, words("run kmeans --k 40 --output alone --workers 1 --input"), unwritten)
            .succeeds();
    assertThat(alone.err()).contains("20,000 vectors of 21 dimensions", ", cost ");

    Path output = runWithADeath(KMeans.class, "assign", "--input vectors --k 40");
    assertThat(output.resolve("centroids.fvecs"))
        .hasSize(40 * (4 + 21 * 4))
        .hasSameBinaryContentAs(work.resolve("alone/centroids.fvecs"));
    assertThat(Results.lines(output))
        .hasSize(20_000)
        .isEqualTo(Results.lines(work.resolve("alone")));
  }

  @Test
  void reportedSumsHaveTheSameBitsHoweverTheWorkIsDivided() throws Exception {
    // Ten rounds, and the pass that writes the labels.
    String kmeans = "kmeans --k 9 --input generated:vectors?count=20K&dimensions=21";
    assertThat(reported("cost", kmeans, 1)).hasSize(11).isEqualTo(reported("cost", kmeans, 7));

    Path earlier = Files.createDirectory(work.resolve("earlier"));
    Files.writeString(earlier.resolve("a"), "1 0.5\n");
    Files.writeString(earlier.resolve("b"), "2 4e-17\n3 4e-17\n");
    Files.writeString(work.resolve("reversed"), "3 4e-17\n2 4e-17\n1 0.5\n");
    Files.writeString(work.resolve("pair"), "1 2\n");
    String pagerank = "pagerank --input pair --iterations 1 --start ";
    assertThat(reported("offered", pagerank + "earlier", 1))
        .hasSize(1)
        .isEqualTo(reported("offered", pagerank + "reversed", 1));
  }

  /** Runs a job, and returns a field of its events, as it was written. */
  private static List<String> reported(String field, String job, int partitions) throws Exception {
    Path events = Files.createTempDirectory(work, field).resolve("events");
    String run = "run %s --workers 1 --partitions %d --output %s --events %s";
    Command.start(work, words(run.formatted(job, partitions, events.resolveSibling("out"), events)))
        .succeeds();
    return Pattern.compile('"' + field + "\":[^,}]+")
        .matcher(Files.readString(events))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  @Test
  void componentsFindsTheSmallestUnsignedId() throws Exception {
    assertThat(Results.lines(runWithADeath(Components.class, "spread", "--input chain")))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(0, CHAIN).mapToObj(at -> idAt(at) + " 0").toList());
  }

  @Test
  void pathsFollowsLinksOneWay() throws Exception {
    String options = "--input chain --source " + idAt(100);
    assertThat(Results.lines(runWithADeath(Paths.class, "relax", options)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(0, CHAIN)
                .mapToObj(at -> idAt(at) + " " + (at < 100 ? "Infinity" : (at - 100) * 0.5))
                .toList());
  }

  @Test
  void badInputExitsWithTwoAndNamesThePlace() throws IOException {
    Files.writeString(work.resolve("negative"), "1 2 3\n2 3 -1\n");
    Files.write(work.resolve("cut.fvecs"), new byte[] {1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0});
    assertRefused("paths --input negative --source 1", "negative:2");
    assertRefused("paths --input chain --source 5", "--source: 5 is not a page");
    assertRefused("kmeans --input cut.fvecs --k 1", "cut.fvecs: vector 1 at byte 8");
    assertRefused("kmeans --input generated:vectors?count=3 --k 4", "k is 4");
  }

  private static void assertRefused(String job, String message) {
    assertThat(cluster.start(words("run " + job + " --output refused")).exitsWith(2).err())
        .contains(message);
    assertThat(work.resolve("refused/_SUCCESS")).doesNotExist();
  }

  private static Path runWithADeath(Class<? extends Job> job, String kernel, String options)
      throws Exception {
    cluster.up();
    String name = job.getSimpleName();
    Path events = work.resolve(name + ".jsonl");
    Path bait = Files.createFile(work.resolve(name + ".bait"));
    Command run =
        cluster.start(
            "run",
            UserJar.held(job.getName(), kernel, 4, bait),
            List.of("--name", name, "--output", name, "--events", events, "--checkpoint-every", 3),
            words(options));
    long victim = run.awaitTrap(bait);
    eventually().until(() -> cluster.job(name).orElseThrow().savedRound() == 3);
    TestCluster.kill(victim);
    Files.delete(bait);
    run.succeeds();
    assertThat(Results.events(events, "recovery"))
        .extracting(event -> event.get("from_round").asLong())
        .containsExactly(3L);
    return work.resolve(name);
  }

  /** Scattered over all 64 bits, so that the chain keeps crossing partitions. */
  private static String idAt(int place) {
    return Long.toUnsignedString(place * 0x9e3779b97f4a7c15L);
  }

  private static List<String> words(String line) {
    return List.of(line.split(" "));
  }
}
