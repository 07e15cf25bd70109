package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.graph.AsSubgraph;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedPseudograph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Partitioner;
import tessera.jobs.leiden.Leiden;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class LeidenTest {
  /** The last column is the mean of igraph's community_leiden over 20 runs on the same edges. */
  @ParameterizedTest
  @CsvSource({
    "1, false, 1, 0, 0.6505",
    "1, true, 1, 4K, 0.6509",
    "1, false, 4, 0, 0.5856",
    "1, true, 0.3, 2M, 0.7260",
    "3, true, 1, 10K, 0.3266"
  })
  void communitiesAreConnectedAndAsGoodAsIgraphs(
      int thirds,
      boolean weighted,
      double resolution,
      String sequential,
      double ofIgraph,
      JobTester tester) {
    Stream<String> options =
        Stream.of(
            "--input=links",
            "--resolution=" + resolution,
            "--sequential-edges=" + sequential,
            "--weighted");
    JobResult result =
        tester
            .file("links", planted(3000, thirds, ""))
            .crashRuns(0)
            .run(Leiden::new, options.limit(weighted ? 4 : 3).toArray(String[]::new));
    Map<String, String> labels = result.byKey();
    Graph<String, DefaultWeightedEdge> graph = new WeightedPseudograph<>(DefaultWeightedEdge.class);
    Map<String, Double> volumes = new HashMap<>();
    double inside = 0;
    double total = 0;
    for (String[] edge : planted(3000, thirds, "").lines().map(line -> line.split(" ")).toList()) {
      double weight = weighted ? Double.parseDouble(edge[2]) : 1;
      Graphs.addEdgeWithVertices(graph, edge[0], edge[1], weight);
      volumes.merge(labels.get(edge[0]), weight, Double::sum);
      volumes.merge(labels.get(edge[1]), weight, Double::sum);
      inside += labels.get(edge[0]).equals(labels.get(edge[1])) ? 2 * weight : 0;
      total += 2 * weight;
    }
    double modularity =
        (inside
                - resolution
                    * volumes.values().stream().mapToDouble(each -> each * each).sum()
                    / total)
            / total;

    assertThat(labels.keySet()).isEqualTo(graph.vertexSet());
    assertThat(modularity).isGreaterThan(0.99 * ofIgraph);
    assertThat(result.notes())
        .contains(
            "Found %d communities, with a modularity of %.6f"
                .formatted(volumes.size(), modularity));
    labels.keySet().stream()
        .collect(Collectors.groupingBy(labels::get, Collectors.toSet()))
        .forEach(
            (label, members) -> {
              assertThat(
                      new ConnectivityInspector<>(new AsSubgraph<>(graph, members)).isConnected())
                  .isTrue();
              assertThat(members.stream().min(Comparator.comparingLong(Long::parseLong)))
                  .contains(label);
            });
  }

  @ParameterizedTest
  @CsvSource({"numbers, ''", "text, page-"})
  void anyClusterAndAnyCrashesGiveTheSameCommunities(String ids, String prefix, JobTester tester) {
    String[] options = {"--input=links", "--weighted", "--ids=" + ids, "--sequential-edges=600"};
    List<String> alone =
        tester
            .file("links", planted(400, 1, prefix))
            .workers(1)
            .partitions(1)
            .crashRuns(0)
            .run(Leiden::new, options)
            .lines();
    assertThat(tester.workers(4).partitions(7).crashRuns(4).run(Leiden::new, options).lines())
        .isEqualTo(alone);
  }

  @Test
  void hubsThatNeverMoveGatherTheirNeighbours(JobTester tester) {
    String stars = "1 2\n1 3\n4 5\n4 6\n".repeat(70_000) + "1 4\n";
    JobResult result = tester.crashRuns(0).file("links", stars).run(Leiden::new, "--input=links");

    assertThat(result.lines()).containsExactly("1 1", "2 1", "3 1", "4 4", "5 4", "6 4");
  }

  @Test
  void hubsWhoseOnlyNeighboursAreHubsStillJoin(JobTester tester) {
    String pairs = "1 2\n3 4\n".repeat(140_000) + "2 3\n";
    JobResult result = tester.crashRuns(0).file("links", pairs).run(Leiden::new, "--input=links");

    assertThat(result.lines()).containsExactly("1 1", "2 1", "3 3", "4 3");
  }

  @Test
  void weightsOfAnyMagnitudeDecideAndThoseOfZeroJoinNothing(JobTester tester) {
    for (String unit : List.of("e-320", "e-300", "", "e300")) {
      String square = "1 2 9U\n2 3 1U\n3 4 9U\n4 1 1U\n5 1 0\n6 6 1U\n".replace("U", unit);
      assertThat(
              tester
                  .crashRuns(0)
                  .file("links", square)
                  .run(Leiden::new, "--input=links", "--weighted")
                  .lines())
          .containsExactly("1 1", "2 1", "3 3", "4 3", "5 5", "6 6");
    }
    assertThat(
            tester.file("links", "1 2 0\n").run(Leiden::new, "--input=links", "--weighted").lines())
        .containsExactly("1 1", "2 2");
  }

  @Test
  void communitiesThatMergeAtOnceAndLoseByItPartAgain(JobTester tester) {
    // Many heavy vertices gain by joining one of a few light ones, but not by being together.
    Random random = new Random(1);
    StringBuilder links = new StringBuilder();
    for (int one = 0; one < 200; one++) {
      links.append("%d %d %d\n".formatted(one, one, one < 10 ? 10 : 1000));
      for (int other = 0; other < one; other++) {
        links.append("%d %d %d\n".formatted(one, other, 1 + random.nextInt(3)));
      }
    }
    tester.crashRuns(0).file("links", links.toString());
    // Without that they hop from one community to the next, for 258 rounds.
    assertThat(
            tester
                .run(
                    Leiden::new,
                    "--input=links",
                    "--weighted",
                    "--iterations=1",
                    "--sequential-edges=0")
                .rounds())
        .isLessThan(100);
  }

  @Test
  void everyLoneEdgeIsACommunity(JobTester tester) {
    String pairs =
        IntStream.range(0, 2000)
            .mapToObj(i -> 2 * i + " " + (2 * i + 1) + "\n")
            .collect(Collectors.joining());
    Map<String, String> labels =
        tester
            .crashRuns(0)
            .file("links", pairs)
            .run(Leiden::new, "--input=links", "--iterations=1")
            .byKey();
    assertThat(labels)
        .hasSize(4000)
        .allSatisfy(
            (id, label) -> assertThat(Long.parseLong(label)).isEqualTo(Long.parseLong(id) & -2));
  }

  /**
   * Communities of growing sizes, with loops and repeats. So many thirds of the edges lead to hubs.
   */
  private static String planted(int vertices, int thirds, String prefix) {
    StringBuilder lines = new StringBuilder();
    for (long edge = 0; edge < 6L * vertices; edge++) {
      long hash = Partitioner.mix(edge + 1) >>> 1;
      long source = edge % vertices;
      long root = (long) Math.sqrt((double) source);
      long target =
          hash % 3 < thirds
              ? ((hash >> 8) % vertices) >> (hash % 7)
              : root * root + (hash >> 8) % (2 * root + 1);
      lines.append(
          "%s%d %s%d %s\n".formatted(prefix, source, prefix, target, (1 + hash % 50) / 10.0));
    }
    return lines.toString();
  }
}
