package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;

@ExtendWith(TesseraExtension.class)
class NeighboursTest {
  /** Partitions have several batches of edges, and one vertex has more edges than a batch. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachVertexGetsTheWeightedSumOfItsTargets(boolean denseSource, JobTester tester) {
    Random random = new Random(1);
    StringBuilder edges = new StringBuilder();
    Map<String, Double> expected = new HashMap<>();
    for (int edge = 0; edge < 12_000; edge++) {
      int source = edge % 8 == 0 ? 700 : 2 * random.nextInt(600);
      int target = 3 * random.nextInt(500);
      int weight = 1 + random.nextInt(4);
      edges.append(source + " " + target + " " + weight + "\n");
      expected.merge(String.valueOf(source), 2.0 * target * weight, Double::sum);
      expected.putIfAbsent(String.valueOf(target), 0.0);
    }

    Map<String, Double> found = new HashMap<>();
    tester
        .file("edges", edges.toString())
        .partitions(3)
        .crashRuns(1)
        .run(() -> summing(denseSource), "--input", "edges")
        .byKey()
        .forEach((vertex, sum) -> found.put(vertex, Double.valueOf(sum)));

    assertThat(found).isEqualTo(expected);
  }

  private static Job summing(boolean denseSource) {
    return (tables, options) -> {
      Graph graph =
          Graph.declare(
              tables, "graph", GraphInput.from(options, GraphInput.Use.FOLLOW).withWeights());
      Neighbours neighbours = Neighbours.declare(tables, graph);
      DoubleTable ids =
          tables.doubles("ids", denseSource ? graph.vertices() : Partitioner.hash(), Merge.sum());
      DoubleTable sums = tables.doubles("sums", graph.vertices(), Merge.exactSum(1e9));
      Output output = tables.output();
      var fill =
          tables.kernel(
              "fill",
              partition ->
                  partition
                      .of(graph)
                      .forEachVertex(
                          vertex -> partition.of(ids).update(vertex.id(), (double) vertex.id())));
      var sum =
          tables.kernel(
              "sum", partition -> neighbours.sendAgainst(partition, ids, id -> 2 * id, sums));
      var write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(sums)
                      .forEach(
                          (vertex, total) ->
                              partition.of(output).add(vertex).add(total).endLine()));
      return controller -> {
        controller.round(fill);
        controller.round(sum);
        controller.pass(write);
      };
    };
  }
}
