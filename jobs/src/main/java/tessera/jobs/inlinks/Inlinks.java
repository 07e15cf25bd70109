package tessera.jobs.inlinks;

import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Row;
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

  /** Well above the mean length of a crawl's URLs, and of its anchor texts. */
  private static final int TEXT_BYTES = 128;

  @Override
  public Program declare(Tables tables, Options options) {
    options.describe(
        "--anchor", "The column of the links' anchor text, which then follows each source.");
    Optional<String> anchor = options.optionalText("--anchor");
    Column list = anchor.isPresent() ? Column.text("sources_and_anchors") : Column.id("sources");
    Output output = tables.output(List.of(Column.id("id"), list.asList()));
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output);
    if (anchor.isPresent()) {
      if (options.flag("--reverse")) {
        throw new BadInputException(
            "--anchor describes a link's target, so it rules out --reverse");
      } else if (!output.location().isEmpty() && output.format() == Output.Format.TEXT) {
        throw new BadInputException("anchor text has spaces; add --output-format tsv or parquet");
      }
      // The load then misses the column at once, and does not take it for the weight.
      input = input.filter(List.of(anchor.get()), _ -> true);
    }
    Graph graph = Graph.declare(tables, "links", input.reversed(), MEMORY);
    options.describe("--top", "The most sources that are listed for a page.");
    int top = (int) options.integer("--top", 1, 1_000_000, 100);
    Scores scores = new Scores(tables, options, graph);
    Neighbours sources = Neighbours.declare(tables, graph);
    Optional<Anchors> anchors =
        anchor.map(column -> new Anchors(tables, graph, column, scores.table));
    boolean textIds = input.ids() == GraphInput.Ids.TEXT;
    boolean publishes = options.optionalText("--publish").isPresent();
    LongAggregate shortened = tables.longAggregate("shortened", Merge.sum());
    if (publishes) {
      requireRoomInRow(top, textIds, anchor.isPresent());
    }
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              BestSources best =
                  new BestSources(
                      top,
                      partition.of(graph).ids(),
                      textIds,
                      publishes,
                      partition.of(output),
                      anchors.map(all -> partition.of(all.pieces).read()));
              sources.gather(partition, scores.table, (page, values, _) -> best.add(page, values));
              best.flush();
              partition.update(shortened, best.shortened);
            });
    return controller -> {
      scores.load(controller);
      anchors.ifPresent(all -> controller.pass(all.send));
      controller.pass(write);
      if (controller.get(shortened) > 0) {
        controller.warn(
            "%d pages have fewer sources than --top allows, since no more fit into a published row"
                .formatted(controller.get(shortened)));
      }
    };
  }

  /** Otherwise even ordinary ids would cut hubs' lists short. */
  private static void requireRoomInRow(int top, boolean textIds, boolean anchors) {
    int most =
        Row.MAX_BYTES
            / ((textIds ? TEXT_BYTES : Long.BYTES) + (anchors ? TEXT_BYTES : 0))
            / 1000
            * 1000;
    if (top > most) {
      throw new BadInputException(
          "--top: a published row has room for %d such sources; lower --top, or write an --output without --publish"
              .formatted(most));
    }
  }
}
