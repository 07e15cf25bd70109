package tessera.jobs.kcore;

import java.util.List;
import java.util.function.BiFunction;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.jobs.output.VertexOutput;

/**
 * Finds each vertex's core number: the greatest k for which it is in a subgraph where all have k
 * neighbours. It peels off the vertices of the least degree, and builds the graph again whenever
 * most of its edges have gone.
 */
public final class KCore implements Job {
  /** Added to the degree of a vertex that has been peeled off. */
  private static final long PEELED = 1L << 62;

  private static final int SHRINKAGE = 8;

  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("id"), Column.int64("core")));
    Graph links =
        Graph.declare(
            tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output));
    BuiltGraph built =
        BuiltGraph.declare(
            tables, "rest", BuiltGraph.Edges.of(GraphInput.Use.FOLLOW).bothWays().distinct());
    Graph rest = built.graph();
    LongTable cores = tables.longs("cores", links.vertices(), Merge.sum());
    LongTable degrees = tables.longs("degrees", rest.vertices(), Merge.sum());
    LongAggregate peeled = tables.longAggregate("peeled", Merge.sum());
    LongAggregate least = tables.longAggregate("least_degree", Merge.min());
    LongAggregate edges = tables.longAggregate("edges_left", Merge.sum());

    var simplify =
        tables.kernel(
            "simplify",
            partition -> {
              BuiltGraph.Builder next = built.builder(partition);
              partition.of(links).forEachVertex(vertex -> addWithoutLoops(vertex, next));
            });
    var shrink =
        tables.kernel(
            "shrink",
            partition -> built.builder(partition).addSubgraph(rest, degrees, KCore::isLeft));
    var count =
        tables.kernel(
            "count",
            partition ->
                partition.of(rest).forEachVertex(each -> each.update(degrees, each.outDegree())));
    var survey =
        tables.kernel(
            "survey",
            partition -> {
              long lowest = PEELED;
              long sum = 0;
              for (long degree : partition.of(degrees).ownValues()) {
                lowest = Math.min(lowest, degree);
                sum += isLeft(degree) ? degree : 0;
              }
              partition.update(least, lowest);
              partition.update(edges, sum);
            });
    BiFunction<Partition, Long, LongTable.Visitor> peeler =
        (partition, k) ->
            (vertex, degree) -> {
              if (degree <= k) {
                LongTable.View left = partition.of(degrees);
                left.update(vertex, PEELED);
                partition.of(rest).forEachEdge(vertex, (target, _) -> left.update(target, -1));
                partition.of(cores).update(vertex, k);
                partition.update(peeled, 1);
              }
            };
    var peelAny =
        tables.kernel(
            "peel-any",
            Codec.LONG,
            (partition, k) -> {
              long[] own = partition.of(degrees).ownValues();
              for (int index = 0; index < own.length; index++) {
                if (own[index] <= k) {
                  peeler.apply(partition, k).visit(partition.of(rest).idAt(index), own[index]);
                }
              }
            });
    var peelMore =
        tables.kernel(
            "peel-more",
            Codec.LONG,
            (partition, k) -> partition.of(degrees).forEachChanged(peeler.apply(partition, k)));
    var write =
        VertexOutput.declare(tables, links, (lines, vertex) -> lines.add(vertex.get(cores)));

    return controller -> {
      for (var add = simplify; ; add = shrink) {
        controller.pass(add);
        built.build(controller);
        if (rest.vertexCount(controller) == 0) {
          break;
        }
        controller.pass(count);
        controller.pass(survey);
        do {
          long k = controller.get(least);
          controller.round(peelAny, k);
          controller.repeat(peelMore, k, peeled, rest.vertexCount(controller));
          controller.pass(survey);
        } while (controller.get(edges) > rest.edgeCount(controller) / SHRINKAGE);
      }
      controller.pass(write);
    };
  }

  private static boolean isLeft(long degree) {
    return degree < PEELED / 2;
  }

  private static void addWithoutLoops(Graph.Vertex vertex, BuiltGraph.Builder to) {
    long source = vertex.id();
    vertex.forEachEdge(
        (target, _) -> {
          if (target != source) {
            to.addEdge(source, target);
          }
        });
  }
}
