package tessera.jobs.bfs;

import java.util.OptionalLong;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.jobs.output.VertexOutput;

/**
 * LDBC Graphalytics' BFS: the fewest edges on a path from {@code --source} to each vertex, or
 * 9223372036854775807, the greatest long, if there is no path. Each round visits one level.
 */
public final class BreadthFirstSearch implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(tables.output());
    Graph graph = Graph.declare(tables, "links", input);
    options.describe("--source", "The id of the vertex to start from.");
    String source = options.text("--source");
    LongTable depths = tables.longs("depths", graph.vertices(), Merge.min());
    LongAggregate reached = tables.longAggregate("reached", Merge.sum());

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition -> {
              OptionalLong id = partition.of(graph).ids().parse(source);
              if (id.isPresent() && partition.of(graph).hasVertex(id.getAsLong())) {
                partition.of(depths).update(id.getAsLong(), 0);
                partition.update(reached, 1);
              }
            });
    Kernel<Codec.Nothing> expand =
        tables.kernel(
            "expand",
            partition -> {
              Graph.View own = partition.of(graph);
              LongTable.View table = partition.of(depths);
              table.forEachChanged(
                  (vertex, depth) -> {
                    partition.update(reached, 1);
                    own.forEachEdge(vertex, (target, _) -> table.update(target, depth + 1));
                  });
            });
    Kernel<Codec.Nothing> write =
        VertexOutput.declare(tables, graph, (line, vertex) -> line.add(vertex.get(depths)));

    return controller -> {
      controller.pass(seed);
      if (controller.get(reached) == 0) {
        throw new BadInputException(
            "--source: %s is not a vertex of %s".formatted(source, input.location()));
      }
      controller.loop(
          Codec.LONG,
          1L,
          levelSize -> levelSize > 0,
          _ -> {
            controller.round(expand);
            return controller.get(reached);
          });
      controller.pass(write);
    };
  }
}
