package tessera.jobs.paths;

import java.util.OptionalLong;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * Each vertex's distance from {@code --source}, along the edges. A vertex whose distance fell
 * offers new ones to its targets, until none falls. Rounding never reorders two sums with the same
 * weight, so the distances are Dijkstra's to the last bit.
 */
public final class Paths implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    GraphInput input =
        GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(tables.output()).withWeights();
    Graph links = Graph.declare(tables, "links", input);
    options.describe("--source", "The id of the vertex to start from.");
    String source = options.text("--source");
    DoubleTable distances = tables.doubles("distances", links.vertices(), Merge.min());
    LongAggregate changed = tables.longAggregate("changed", Merge.sum());
    Output output = tables.output();

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition -> {
              OptionalLong id = partition.of(links).ids().parse(source);
              if (id.isPresent() && partition.of(links).hasVertex(id.getAsLong())) {
                partition.of(distances).update(id.getAsLong(), 0);
                partition.update(changed, 1);
              }
            });
    Kernel<Codec.Nothing> relax =
        tables.kernel(
            "relax",
            partition -> {
              Graph.View own = partition.of(links);
              DoubleTable.View table = partition.of(distances);
              table.forEachChanged(
                  (page, distance) -> {
                    partition.update(changed, 1);
                    own.forEachEdge(
                        page, (target, weight) -> table.update(target, distance + weight));
                  });
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              VertexIds ids = partition.of(links).ids();
              partition
                  .of(distances)
                  .forEach((page, distance) -> ids.write(lines, page).add(distance).endLine());
            });

    return controller -> {
      controller.pass(seed);
      if (controller.get(changed) == 0) {
        throw new BadInputException(
            "--source: %s is not a page of %s".formatted(source, input.location()));
      }
      controller.loop(
          Codec.BOOLEAN,
          true,
          unsettled -> unsettled,
          _ -> {
            controller.round(relax);
            return controller.get(changed) > 0;
          });
      controller.pass(write);
    };
  }
}
