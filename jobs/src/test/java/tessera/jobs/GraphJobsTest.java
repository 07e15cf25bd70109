package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.alg.interfaces.ShortestPathAlgorithm.SingleSourcePaths;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.AsUndirectedGraph;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.DirectedWeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.BadInputException;
import tessera.jobs.components.Components;
import tessera.jobs.paths.Paths;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** Components and paths against JGraphT. The tester repeats each run with crashes. */
@ExtendWith(TesseraExtension.class)
class GraphJobsTest {
  private static final long SOURCE = -1;

  private final Graph<Long, DefaultWeightedEdge> graph =
      new DirectedWeightedPseudograph<>(DefaultWeightedEdge.class);

  @Test
  void componentsAreWeakAndLabelledByTheirSmallestUnsignedId(JobTester tester) {
    String links = randomLinks(600, 400);
    graph.addVertex(77L);
    JobResult result =
        tester
            .file("links", links)
            .file("pages", "77\n")
            .run(Components::new, "--input", "links", "--vertices", "pages");
    assertThat(result.byKey()).isEqualTo(components());
  }

  /** The core is labelled bottom-up, and the far ends of the chains only by offers after that. */
  @Test
  void chainsThatHangFromADenseCoreAreInItsComponent(JobTester tester) {
    StringBuilder links = new StringBuilder(randomLinks(600, 3000));
    Random random = new Random(1);
    for (long start : new long[] {SOURCE, 0, Long.MIN_VALUE, 77}) {
      long end = start;
      for (int length = 0; length < 12; length++) {
        long next = random.nextLong();
        Graphs.addEdgeWithVertices(graph, next, end);
        links.append(Long.toUnsignedString(next) + " " + Long.toUnsignedString(end) + " 1\n");
        end = next;
      }
    }
    JobResult result =
        tester
            .file("links", links.toString())
            .crashRuns(3)
            .run(Components::new, "--input", "links");
    assertThat(result.byKey()).isEqualTo(components());
  }

  private Map<String, String> components() {
    Map<String, String> expected = new HashMap<>();
    for (Set<Long> component : new ConnectivityInspector<>(graph).connectedSets()) {
      String label = Long.toUnsignedString(Collections.min(component, Long::compareUnsigned));
      component.forEach(page -> expected.put(Long.toUnsignedString(page), label));
    }
    return expected;
  }

  @Test
  void componentsAreRightWhenTheVertexOfGreatestDegreeIsInASmallOne(JobTester tester) {
    String chain = "1 50\n50 2\n2 60\n60 3\n3 70\n";
    String star = "90 80\n90 40\n90 99\n";
    JobResult result =
        tester.file("links", chain + star).crashRuns(3).run(Components::new, "--input", "links");
    assertThat(result.lines())
        .containsExactlyInAnyOrder(
            "1 1", "2 1", "3 1", "50 1", "60 1", "70 1", "40 40", "80 40", "90 40", "99 40");
  }

  @Test
  void theLargestIdCanBeAComponentAlone(JobTester tester) {
    String id = Long.toUnsignedString(-1);
    JobResult result =
        tester.file("links", id + " " + id).crashRuns(0).run(Components::new, "--input", "links");
    assertThat(result.lines()).containsExactly(id + " " + id);
  }

  @Test
  void distancesAreDijkstrasToTheLastBit(JobTester tester) {
    tester.file("links", randomLinks(400, 1000));
    JobResult result =
        tester.run(Paths::new, "--input", "links", "--source", Long.toUnsignedString(SOURCE));
    assertDistances(result, graph);
    assertThat(result.byKey().values()).contains("Infinity");
    assertThat(Set.copyOf(result.byKey().values())).hasSizeGreaterThan(100);
  }

  @Test
  void undirectedPathsGoBothWays(JobTester tester) {
    String source = Long.toUnsignedString(SOURCE);
    tester.file("links", randomLinks(400, 500)).crashRuns(0);
    assertDistances(
        tester.run(Paths::new, "--input", "links", "--source", source, "--undirected"),
        new AsUndirectedGraph<>(graph));
  }

  @Test
  void aLongChainKeepsItsFrontierThroughCrashes(JobTester tester) {
    tester.crashRuns(5);
    tester.file(
        "links",
        IntStream.range(0, 150).mapToObj(i -> i + " " + (i + 1)).collect(Collectors.joining("\n")));
    assertThat(tester.run(Paths::new, "--input", "links", "--source", "0").lines())
        .contains("150 150.0");
    assertThat(tester.run(Components::new, "--input", "links").byKey().values()).containsOnly("0");
  }

  @Test
  void anUnknownSourceIsRefused(JobTester tester) {
    tester.file("links", "1 2\n");
    assertThatThrownBy(() -> tester.run(Paths::new, "--input", "links", "--source", "3"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--source: 3 is not a page of");
  }

  private static void assertDistances(JobResult result, Graph<Long, DefaultWeightedEdge> graph) {
    SingleSourcePaths<Long, ?> paths = new DijkstraShortestPath<>(graph).getPaths(SOURCE);
    Map<Long, Double> found = new HashMap<>();
    result
        .byKey()
        .forEach((id, text) -> found.put(Long.parseUnsignedLong(id), Double.valueOf(text)));
    assertThat(found)
        .isEqualTo(
            graph.vertexSet().stream().collect(Collectors.toMap(id -> id, paths::getWeight)));
  }

  /** Ids span all 64 bits, with the extremes among them, and a tenth of the weights are zero. */
  private String randomLinks(int pages, int links) {
    Random random = new Random(links);
    long[] ids = random.longs(pages).toArray();
    System.arraycopy(new long[] {SOURCE, 0, Long.MIN_VALUE, Long.MAX_VALUE}, 0, ids, 0, 4);
    StringBuilder text = new StringBuilder();
    for (int link = 0; link < links; link++) {
      long source = ids[link < 12 ? link % 4 : random.nextInt(pages)];
      long target = ids[random.nextInt(pages)];
      double weight = random.nextInt(10) == 0 ? 0 : random.nextDouble() * 10;
      Graphs.addEdgeWithVertices(graph, source, target, weight);
      text.append(
          "%s %s %s\n"
              .formatted(Long.toUnsignedString(source), Long.toUnsignedString(target), weight));
    }
    return text.toString();
  }
}
