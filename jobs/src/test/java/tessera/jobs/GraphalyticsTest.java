package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.cdlp.LabelPropagation;
import tessera.jobs.harmonic.HarmonicCentrality;
import tessera.jobs.lcc.ClusteringCoefficient;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/**
 * BFS, CDLP, LCC and harmonic centrality against their definitions, computed naively. Each job must
 * give the same output after crashes, and on one worker. The graph has hubs, repeated edges, edges
 * both ways, self-loops and a vertex without edges.
 */
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class GraphalyticsTest {
  private static final int VERTICES = 200;

  /** In each form, ids ascend with the vertices' numbers. */
  enum Form {
    DIRECTED,
    UNDIRECTED,
    TEXT_IDS;

    String id(int vertex) {
      return this == TEXT_IDS
          ? "v%03d".formatted(vertex)
          : Long.toUnsignedString(vertex * Long.divideUnsigned(-1, VERTICES - 1));
    }
  }

  private record Edge(int from, int to) {}

  private final List<Edge> edges = new ArrayList<>();

  GraphalyticsTest() {
    Random random = new Random(5);
    for (int i = 0; i < 600; i++) {
      int from = 1 + random.nextInt(VERTICES - 1);
      int near = Math.clamp(from + random.nextInt(-4, 5), 1, VERTICES - 1);
      edges.add(new Edge(from, i % 5 == 0 ? 1 + 60 * random.nextInt(4) : near));
    }
  }

  @ParameterizedTest
  @EnumSource(Form.class)
  void depthsCountEdges(Form form, JobTester tester) {
    long[] depths = depthsFrom(61, directedEdges(form));
    assertThat(depths).contains(Long.MAX_VALUE, 3);
    assertThat(run(tester, form, BreadthFirstSearch::new, "--source=" + form.id(61)))
        .isEqualTo(byId(form, vertex -> Long.toString(depths[vertex])));
  }

  @ParameterizedTest
  @EnumSource(Form.class)
  void labelsAreTheSmallestOfTheMostFrequent(Form form, JobTester tester) {
    int[] labels = IntStream.range(0, VERTICES).toArray();
    for (int round = 0; round < 4; round++) {
      int[][] votes = new int[VERTICES][VERTICES];
      for (Edge edge : edges) {
        votes[edge.from][labels[edge.to]]++;
        votes[edge.to][labels[edge.from]]++;
      }
      for (int vertex = 0; vertex < VERTICES; vertex++) {
        int most = 0;
        for (int label = 0; label < VERTICES; label++) {
          if (votes[vertex][label] > most) {
            most = votes[vertex][label];
            labels[vertex] = label;
          }
        }
      }
    }
    assertThat(run(tester, form, LabelPropagation::new, "--iterations=4"))
        .isEqualTo(byId(form, vertex -> form.id(labels[vertex])));
  }

  @ParameterizedTest
  @EnumSource(Form.class)
  void coefficientsCountDistinctDirectedEdgesAmongNeighbours(Form form, JobTester tester) {
    Set<Edge> simple = directedEdges(form);
    Map<String, String> found = run(tester, form, ClusteringCoefficient::new);
    assertThat(found).hasSize(VERTICES);
    assertThat(Set.copyOf(found.values())).hasSizeGreaterThan(15);
    for (int vertex = 0; vertex < VERTICES; vertex++) {
      Set<Integer> around = new HashSet<>();
      for (Edge edge : simple) {
        if (edge.from == vertex || edge.to == vertex) {
          around.add(edge.from + edge.to - vertex);
        }
      }
      long among =
          simple.stream().filter(e -> around.contains(e.from) && around.contains(e.to)).count();
      assertThat(Double.parseDouble(found.getOrDefault(form.id(vertex), "")))
          .isEqualTo(among == 0 ? 0 : among / (around.size() * (around.size() - 1.0)));
    }
  }

  @ParameterizedTest
  @EnumSource(Form.class)
  void harmonicCentralityIsNearTheExactSum(Form form, JobTester tester) {
    double[] exact = new double[VERTICES];
    Set<Edge> simple = directedEdges(form);
    for (int source = 0; source < VERTICES; source++) {
      long[] depths = depthsFrom(source, simple);
      Arrays.setAll(
          exact, v -> exact[v] + (depths[v] > 0 && depths[v] < VERTICES ? 1.0 / depths[v] : 0));
    }
    int registers = form == Form.DIRECTED ? 1024 : 64;
    Map<String, String> found =
        run(tester, form, HarmonicCentrality::new, "--registers=" + registers);
    assertThat(found).hasSize(VERTICES);
    for (int vertex = 0; vertex < VERTICES; vertex++) {
      // Three standard errors, and one vertex that shares a register with another.
      double slack = exact[vertex] == 0 ? 0 : 3 * 1.04 / Math.sqrt(registers) * exact[vertex] + 1;
      assertThat(Double.parseDouble(found.getOrDefault(form.id(vertex), "")))
          .isCloseTo(exact[vertex], within(slack));
    }
  }

  @Test
  void badOptionsAreRefused(JobTester tester) {
    tester.file("in", "1 2\n");
    assertThatThrownBy(() -> tester.run(BreadthFirstSearch::new, "--input=in", "--source=3"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--source: 3 is not a vertex of");
    assertThatThrownBy(() -> tester.run(HarmonicCentrality::new, "--input=in", "--registers=48"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("power of two");
  }

  @Test
  void valuesGoAgainstEdgesAndOnlyDoublesAreWeighted(JobTester tester) {
    tester.crashRuns(2).file("in", "1 2 0.5\n1 3 2\n1 3 4\n3 3 1\n4 1 8\n");
    assertThat(tester.run(() -> GraphalyticsTest::sumTargets, "--input=in").lines())
        .containsExactly("1 80 190.0", "2 0 0.0", "3 30 30.0", "4 10 80.0");
  }

  private static Program sumTargets(Tables tables, Options options) {
    Graph graph =
        Graph.declare(tables, "in", GraphInput.from(options, GraphInput.Use.FOLLOW).withWeights());
    Neighbours targets = Neighbours.declare(tables, graph);
    LongTable longs = tables.longs("longs", graph.vertices(), Merge.sum(), Lifetime.ROUND);
    DoubleTable doubles = tables.doubles("doubles", graph.vertices(), Merge.sum(), Lifetime.ROUND);
    Output output = tables.output();
    var seed =
        tables.kernel(
            "seed",
            p ->
                p.of(graph)
                    .forEachVertex(
                        vertex -> {
                          vertex.update(longs, vertex.id());
                          vertex.update(doubles, (double) vertex.id());
                        }));
    var send =
        tables.kernel(
            "send",
            p -> {
              targets.sendAgainst(p, longs, value -> 10 * value, longs);
              targets.sendAgainst(p, doubles, value -> 10 * value, doubles);
            });
    var write =
        tables.kernel(
            "write",
            p ->
                p.of(graph)
                    .forEachVertex(
                        v ->
                            p.of(output)
                                .add(v.id())
                                .add(v.get(longs))
                                .add(v.get(doubles))
                                .endLine()));
    return controller -> {
      controller.pass(seed);
      controller.round(send);
      controller.pass(write);
    };
  }

  private Map<String, String> run(JobTester tester, Form form, Supplier<Job> job, String... own) {
    tester.file(
        "in",
        edges.stream()
            .map(e -> form.id(e.from) + " " + form.id(e.to))
            .collect(Collectors.joining("\n")));
    tester.file("all", String.join("\n", byId(form, _ -> "").keySet()));
    List<String> options = new ArrayList<>(List.of(own));
    options.addAll(List.of("--input=in", "--vertices=all"));
    if (form != Form.DIRECTED) {
      options.add(form == Form.UNDIRECTED ? "--undirected" : "--ids=text");
    }
    String[] arguments = options.toArray(String[]::new);
    Map<String, String> result = tester.crashRuns(2).run(job, arguments).byKey();
    assertThat(tester.workers(1).partitions(1).crashRuns(0).run(job, arguments).byKey())
        .isEqualTo(result);
    return result;
  }

  /** Without repeats and self-loops. */
  private Set<Edge> directedEdges(Form form) {
    Set<Edge> simple = new HashSet<>(edges);
    if (form == Form.UNDIRECTED) {
      edges.forEach(edge -> simple.add(new Edge(edge.to, edge.from)));
    }
    simple.removeIf(edge -> edge.from == edge.to);
    return simple;
  }

  private static long[] depthsFrom(int source, Set<Edge> edges) {
    long[] depths = new long[VERTICES];
    Arrays.fill(depths, Long.MAX_VALUE);
    depths[source] = 0;
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Edge edge : edges) {
        if (depths[edge.from] < depths[edge.to] - 1) {
          depths[edge.to] = depths[edge.from] + 1;
          changed = true;
        }
      }
    }
    return depths;
  }

  private static Map<String, String> byId(Form form, IntFunction<String> value) {
    return IntStream.range(0, VERTICES).boxed().collect(Collectors.toMap(form::id, value::apply));
  }
}
