package tessera.jobs.inlinks;

import java.util.List;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;

/**
 * Lists for each page the best of the pages that link to it, each once and the best first. The
 * graph is loaded reversed, so that a page's edges lead to its sources.
 */
public final class Inlinks implements Job {
  /** For the scores of a partition's pages, and of one page's sources. */
  private static final Graph.Reservation MEMORY = new Graph.Reservation(8, 0, 8);

  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("id"), Column.id("sources").asList()));
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output);
    Graph graph = Graph.declare(tables, "links", input.reversed(), MEMORY);
    options.describe("--top", "The most sources that are listed for a page.");
    int top = (int) options.integer("--top", 1, 1_000_000, 100);
    Scores scores = new Scores(tables, options, graph);
    Neighbours sources = Neighbours.declare(tables, graph);
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              BestSources best =
                  new BestSources(top, partition.of(graph).ids(), partition.of(output));
              sources.gather(partition, scores.table, (page, values, _) -> best.add(page, values));
              best.flush();
            });
    return controller -> {
      scores.load(controller);
      controller.pass(write);
    };
  }
}
