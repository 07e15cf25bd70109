package tessera.jobs.cdlp;

import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;
import tessera.jobs.output.VertexOutput;

/**
 * LDBC Graphalytics' CDLP. Each vertex starts with its id as its label. In each round it takes the
 * label that is most frequent among its neighbours, and the smallest of those that tie. Every edge
 * counts at both of its ends, so a neighbour that is linked both ways counts twice, as does a
 * self-loop. A vertex without edges keeps its label.
 */
public final class LabelPropagation implements Job {

  /** For the labels that a vertex hears, and the table that counts them. */
  private static final Graph.Reservation MEMORY = new Graph.Reservation(2, 0, 56);

  @Override
  public Program declare(Tables tables, Options options) {
    Graph graph =
        Graph.declare(
            tables,
            "links",
            GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(tables.output()).bothWays(),
            MEMORY);
    options.describe("--iterations", "How many rounds.");
    long iterations = options.integer("--iterations", 0, 1_000_000, 10);
    Neighbours neighbours = Neighbours.declare(tables, graph);
    LongTable labels = tables.longs("labels", graph.vertices(), Merge.sum(), Lifetime.ROUND);
    LongAggregate changed = tables.longAggregate("changed", Merge.sum());
    Output output = tables.output();

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition ->
                partition.of(graph).forEachVertex(vertex -> vertex.update(labels, vertex.id())));
    Kernel<Codec.Nothing> propagate =
        tables.kernel(
            "propagate",
            partition -> {
              LabelCounter counter = new LabelCounter(partition.of(graph).ids().areSigned());
              neighbours.gather(
                  partition,
                  labels,
                  (vertex, heard, count) -> {
                    long old = vertex.get(labels);
                    boolean stays = count == 0 || LabelCounter.hasMajority(old, heard, count);
                    long label = stays ? old : counter.mostFrequent(heard, count);
                    vertex.update(labels, label);
                    if (label != old) {
                      partition.update(changed, 1);
                    }
                  });
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              Graph.View own = partition.of(graph);
              LongTable.View table = partition.of(labels);
              VertexOutput.writeLabels(own, partition.of(output), at -> table.get(own.idAt(at)));
            });

    return controller -> {
      controller.pass(seed);
      controller.expectRounds(iterations);
      for (long done = 0; done < iterations; done++) {
        controller.round(propagate);
        if (controller.get(changed) == 0) {
          break;
        }
      }
      controller.pass(write);
    };
  }
}
