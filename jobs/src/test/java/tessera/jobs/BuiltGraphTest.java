package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Shared;
import tessera.graph.BuiltGraph;
import tessera.graph.BuiltGraph.Edges;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.GraphInput.Use;
import tessera.graph.Neighbours;
import tessera.graph.components.WeakComponents;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class BuiltGraphTest {
  private static final int STEPS = 5;

  private record Edge(long source, long target, double weight) {}

  @Test
  void anEmptyGraphHasNoNeighboursToGather(JobTester tester) {
    Job job =
        (tables, _) -> {
          BuiltGraph built = BuiltGraph.declare(tables, "g", Edges.of(Use.FOLLOW));
          Neighbours neighbours = Neighbours.declare(tables, built.graph());
          LongTable degrees = tables.longs("degrees", built.graph().vertices(), Merge.sum());
          var count =
              tables.kernel(
                  "count",
                  partition ->
                      neighbours.gather(
                          partition, degrees, (vertex, _, n) -> vertex.update(degrees, n)));
          return controller -> {
            controller.round(count);
            built.build(controller);
            controller.round(count);
          };
        };
    assertThat(tester.crashRuns(0).run(() -> job).rounds()).isEqualTo(2);
  }

  @Test
  void aGraphThatIsContractedInALoopSendsAlongItsLatestEdgesThroughCrashes(JobTester tester) {
    List<Edge> edges = skewedEdges();
    List<String> due = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      Map<Long, Double> received = new TreeMap<>();
      for (Edge edge : edges) {
        received.putIfAbsent(edge.source >>> (2 * step), 0.0);
        received.merge(
            edge.target >>> (2 * step),
            edge.weight * ((edge.source >>> (2 * step)) & 7),
            Double::sum);
      }
      for (var each : received.entrySet()) {
        due.add(step + " " + each.getKey() + " " + each.getValue().longValue() + " 1");
      }
    }
    Job job =
        (tables, _) -> {
          BuiltGraph built =
              BuiltGraph.declare(tables, "g", Edges.of(Use.BOTH).merging(Merge.sum()));
          Graph graph = built.graph();
          DoubleTable sums = tables.doubles("sums", graph.vertices(), Merge.exactSum(1 << 20));
          LongTable labels = tables.longs("labels", graph.vertices(), Merge.sum());
          LongTable visits = tables.longs("visits", graph.ranges(), Merge.sum());
          Shared<Long> mask = tables.shared("mask", Codec.LONG);
          Output output = tables.output();
          var add =
              tables.kernel(
                  "add",
                  Codec.LONG,
                  (partition, half) ->
                      addShare(
                          edges,
                          partition.index() * 2L + half,
                          partition.count() * 2,
                          built.builder(partition)));
          var send =
              tables.kernel(
                  "send",
                  partition -> {
                    partition
                        .of(graph)
                        .sendAlong(sums, vertex -> (double) (vertex.id() & partition.get(mask)));
                    partition
                        .of(graph)
                        .forEachVertex(
                            vertex -> {
                              vertex.update(labels, vertex.id() >>> 2);
                              partition.of(visits).update(vertex.id(), 1);
                            });
                  });
          var contract =
              tables.kernel(
                  "contract",
                  Codec.LONG,
                  (partition, step) -> {
                    partition
                        .of(visits)
                        .forEach(
                            (id, count) ->
                                partition
                                    .of(output)
                                    .add(step)
                                    .add(id)
                                    .add((long) partition.of(sums).get(id))
                                    .add(count)
                                    .endLine());
                    built.builder(partition).addContracted(graph, labels);
                  });
          return controller -> {
            controller.set(mask, 7L);
            controller.round(add, 0L);
            controller.round(add, 1L);
            controller.loop(
                Codec.LONG,
                0L,
                step -> step < STEPS,
                step -> {
                  built.build(controller);
                  controller.round(send);
                  controller.round(contract, step);
                  return step + 1;
                });
            controller.write(output, "vertices", new byte[(int) graph.vertexCount(controller)]);
          };
        };
    JobResult result = tester.crashRuns(30).run(() -> job);
    assertThat(result.lines()).isEqualTo(due.stream().sorted().toList());
    assertThat(result.file("vertices"))
        .hasSize((int) due.stream().filter(line -> line.startsWith("4 ")).count());
  }

  @Test
  void edgesAscendAndCanBeReachedByPositionEvenOnAHub(JobTester tester) {
    List<Edge> edges = new ArrayList<>(skewedEdges());
    LongStream.range(0, 300_000)
        .forEach(i -> edges.add(new Edge(3, Partitioner.mix(i) % 5000, (double) (i % 9))));
    String text = edges.stream().map(BuiltGraphTest::lineOf).collect(Collectors.joining("\n"));
    List<String> due =
        edges.stream()
            .sorted(
                Comparator.comparing(Edge::target, Long::compareUnsigned)
                    .thenComparingDouble(Edge::weight))
            .collect(Collectors.groupingBy(Edge::source))
            .values()
            .stream()
            .map(row -> "" + row.hashCode())
            .sorted()
            .toList();
    Job job =
        (tables, options) -> {
          Graph graph =
              Graph.declare(tables, "g", GraphInput.from(options, Use.FOLLOW).withWeights());
          Output output = tables.output();
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      rowsOf(partition.of(graph))
                          .filter(row -> !row.isEmpty())
                          .forEach(row -> partition.of(output).add(row.hashCode()).endLine()));
          return controller -> controller.pass(write);
        };
    assertThat(tester.crashRuns(1).file("links", text).run(() -> job, "--input", "links").lines())
        .isEqualTo(due);
  }

  @Test
  void repeatsAreKeptOrMergedAsDeclared(JobTester tester) {
    Edges plain = Edges.of(Use.FOLLOW);
    tester.crashRuns(1);
    assertThat(build(tester, plain)).containsExactly("1 2 1.0", "1 2 1.0", "2 1 1.0", "4 4 1.0");
    assertThat(build(tester, plain.bothWays().distinct()))
        .containsExactly("1 2 1.0", "2 1 1.0", "4 4 1.0");
    assertThat(build(tester, plain.withWeights().distinct()))
        .containsExactly("1 2 3.0", "2 1 8.0", "4 4 0.5");
    assertThat(build(tester, plain.merging(Merge.min())))
        .containsExactly("1 2 2.0", "2 1 8.0", "4 4 0.5");
    assertThat(build(tester, plain.bothWays().merging(Merge.sum())))
        .containsExactly("1 2 13.0", "2 1 13.0", "4 4 1.0");
  }

  @Test
  void aWeightThatIsNotFiniteFailsTheJob(JobTester tester) {
    assertThatThrownBy(
            () ->
                build(
                    tester,
                    Edges.of(Use.FOLLOW).withWeights(),
                    List.of(new Edge(1, 2, Double.NaN))))
        .hasMessageContaining("weight must be finite and not negative, and one is NaN");
  }

  @Test
  void componentsRunOnEachDirectedSubgraphEvenAnEmptyOne(JobTester tester) {
    Job job =
        (tables, options) -> {
          Graph links = Graph.declare(tables, "links", GraphInput.from(options, Use.FOLLOW));
          BuiltGraph part = BuiltGraph.declare(tables, "part", Edges.of(Use.FOLLOW));
          WeakComponents components = WeakComponents.declare(tables, part.graph());
          LongTable ids = tables.longs("ids", links.vertices(), Merge.sum());
          Output output = tables.output();
          var number =
              tables.kernel(
                  "number",
                  partition ->
                      partition.of(links).forEachVertex(each -> each.update(ids, each.id())));
          var cut =
              tables.kernel(
                  "cut",
                  Codec.LONG,
                  (partition, least) ->
                      part.builder(partition).addSubgraph(links, ids, id -> id >= least));
          var write =
              tables.kernel(
                  "write",
                  Codec.LONG,
                  (partition, least) ->
                      partition
                          .of(components.labels())
                          .forEach(
                              (id, label) ->
                                  partition.of(output).add(least).add(id).add(label).endLine()));
          return controller -> {
            controller.pass(number);
            for (long least : List.of(1L, 9L, 2L)) {
              controller.round(cut, least);
              part.build(controller);
              components.run(controller);
              controller.round(write, least);
            }
          };
        };
    assertThat(
            tester
                .crashRuns(20)
                .file("links", "2 1\n3 1\n5 1\n4 3\n")
                .run(() -> job, "--input", "links")
                .lines())
        .containsExactly(
            "1 1 1", "1 2 1", "1 3 1", "1 4 1", "1 5 1", "2 2 2", "2 3 3", "2 4 3", "2 5 5");
  }

  private static List<String> build(JobTester tester, Edges kind) {
    return build(
        tester,
        kind,
        List.of(new Edge(1, 2, 3), new Edge(1, 2, 2), new Edge(2, 1, 8), new Edge(4, 4, 0.5)));
  }

  private static List<String> build(JobTester tester, Edges kind, List<Edge> edges) {
    Job job =
        (tables, _) -> {
          BuiltGraph built = BuiltGraph.declare(tables, "g", kind);
          Output output = tables.output();
          var add =
              tables.kernel(
                  "add",
                  partition ->
                      addShare(
                          edges, partition.index(), partition.count(), built.builder(partition)));
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      rowsOf(partition.of(built.graph()))
                          .flatMap(List::stream)
                          .forEach(edge -> partition.of(output).add(lineOf(edge)).endLine()));
          return controller -> {
            controller.round(add);
            built.build(controller);
            controller.pass(write);
          };
        };
    return tester.run(() -> job).lines();
  }

  /** Each vertex's edges, which must be the same by position as when visited. */
  private static Stream<List<Edge>> rowsOf(Graph.View own) {
    return IntStream.range(0, own.size())
        .mapToObj(
            index -> {
              long id = own.idAt(index);
              List<Edge> row = new ArrayList<>();
              own.forEachEdge(id, (target, weight) -> row.add(new Edge(id, target, weight)));
              assertThat(
                      LongStream.range(0, own.outDegreeAt(index))
                          .mapToObj(
                              at -> new Edge(id, own.targetAt(index, at), own.weightAt(index, at)))
                          .toList())
                  .isEqualTo(row);
              return row;
            });
  }

  private static void addShare(List<Edge> edges, long first, int stride, BuiltGraph.Builder to) {
    for (int i = (int) first; i < edges.size(); i += stride) {
      to.addEdge(edges.get(i).source, edges.get(i).target, edges.get(i).weight);
    }
  }

  private static String lineOf(Edge edge) {
    return Long.toUnsignedString(edge.source)
        + " "
        + Long.toUnsignedString(edge.target)
        + " "
        + edge.weight;
  }

  /** Some ids are 2^63 or more. */
  private static List<Edge> skewedEdges() {
    Random random = new Random(1);
    return Stream.generate(
            () ->
                new Edge(
                    random.nextLong(-200, 600),
                    (long) Math.pow(900, random.nextDouble()),
                    random.nextInt(4)))
        .limit(4000)
        .toList();
  }
}
