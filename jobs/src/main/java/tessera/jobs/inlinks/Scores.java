package tessera.jobs.inlinks;

import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.DoubleTable;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;
import tessera.jobs.input.PageValues;

/** How good each page is as a source: a given value, or else how many links lead to it. */
final class Scores {
  /** A page that was given no value has negative infinity. */
  final DoubleTable table;

  private final Graph reversed;
  private final Optional<PublishedInput> published;
  private final Optional<VertexValues> files;
  private final LongAggregate unscored;
  private final List<Kernel<Codec.Nothing>> passes;

  Scores(Tables tables, Options options, Graph reversed) {
    this.reversed = reversed;
    options.describe(
        "--order-by",
        "A published table of pages' scores, such as ranks. Default: the number of links to a page.");
    options.describe("--order-by-file", "The same, from a job's output.");
    Optional<String> name = options.optionalText("--order-by");
    Optional<String> location = options.optionalLocation("--order-by-file");
    options.describe("--order-by-column", "The same, from a column of --graph.");
    Optional<GraphColumn> column =
        options
            .optionalText("--order-by-column")
            .map(each -> GraphColumn.declare(tables, reversed, each));
    if (Stream.of(name, location, column).filter(Optional::isPresent).count() > 1) {
      throw new BadInputException(
          "give only one of --order-by, --order-by-file and --order-by-column");
    }
    published =
        name.map(
            each -> PublishedInput.declare(tables, "given", each, PublishedInput.Mode.REQUIRED));
    files = location.map(each -> VertexValues.declare(tables, "given", each));
    table = tables.doubles("scores", reversed.vertices(), Merge.max(), Lifetime.ROUND);
    unscored = tables.longAggregate("unscored", Merge.sum());
    passes =
        name.isEmpty() && location.isEmpty()
            ? List.of(tables.kernel("score", partition -> score(partition, column)))
            : List.of(
                tables.kernel("mark", partition -> PageValues.mark(partition.of(reversed), table)),
                tables.kernel("read", this::read),
                tables.kernel("match", this::countUnscored));
  }

  void load(Controller controller) {
    passes.forEach(controller::pass);
    long missing = controller.get(unscored);
    long pages = reversed.vertexCount(controller);
    if (missing > 0 && missing == pages) {
      throw new BadInputException("none of the ids to order by is a page of this graph");
    } else if (missing > 0) {
      controller.note(missing + " of " + pages + " pages have no score, and come last as sources");
    }
  }

  private void score(Partition partition, Optional<GraphColumn> column) {
    ToDoubleFunction<Graph.Vertex> score =
        column.isPresent()
            ? partition.of(column.get())::getDouble
            : page -> (double) page.outDegree();
    partition
        .of(reversed)
        .forEachVertex(
            page -> {
              double value = score.applyAsDouble(page);
              page.update(table, Double.isNaN(value) ? Double.NEGATIVE_INFINITY : value);
            });
  }

  private void read(Partition partition) {
    PageValues scores = new PageValues(partition.of(table));
    VertexIds ids = partition.of(reversed).ids();
    DoubleTable.Visitor take =
        (id, score) -> {
          if (Double.isNaN(score)) {
            throw new BadInputException("the score of page " + ids.format(id) + " is NaN");
          }
          scores.add(id, score);
        };
    files.ifPresent(each -> partition.of(each).forEach(ids, take));
    if (published.isPresent()) {
      PublishedInput.View view = partition.of(published.get());
      List<Row.Type> columns = view.columns();
      if (columns.size() == 1 || (columns.size() > 1 && columns.get(1) == Row.Type.TEXT)) {
        throw new BadInputException(
            "--order-by: expected a table of ids and numbers, found columns " + columns);
      }
      ids.forEachValue(view, take);
    }
    scores.flush();
  }

  private void countUnscored(Partition partition) {
    partition
        .of(reversed)
        .forEachVertex(
            page -> {
              double score = page.get(table);
              page.update(table, score);
              partition.update(unscored, score == Double.NEGATIVE_INFINITY ? 1 : 0);
            });
  }
}
