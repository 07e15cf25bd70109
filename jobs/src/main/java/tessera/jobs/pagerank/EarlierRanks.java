package tessera.jobs.pagerank;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.DoubleAggregate;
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

/**
 * An earlier night's ranks, fitted to tonight's pages: those that have gone are dropped, new ones
 * get 1/N, and all are scaled to sum to 1. That takes four passes, just before the first round.
 * Only ranks of tonight's pages are sent, so they need no memory but the array that holds them.
 */
final class EarlierRanks {
  private static final double GREATEST_TOTAL = 1.01;

  /** The sum rounds each rank by up to 2^-61, which above this is under a millionth of it. */
  private static final double LEAST_MEAN_RANK = 0x1p-40;

  /** Multiples of this add up to 8 without rounding, and so to the same bits in any order. */
  private static final double OFFERED_UNIT = 0x1p-50;

  private final String location;

  // The ranks are in one of these.
  private final Optional<PublishedInput> table;
  private final Optional<VertexValues> files;
  private final Optional<GraphColumn> column;

  private final Graph links;
  private final DoubleTable start;
  private final DoubleAggregate offered;
  private final DoubleAggregate kept;
  private final LongAggregate added;
  private final Kernel<Codec.Nothing> read;
  private final Kernel<Double> match;
  private final Kernel<Double> normalise;
  private final Kernel<Codec.Nothing> mark;

  /**
   * Reads {@code --start} and {@code --start-table}. The ranks will be put into {@code received}.
   */
  static Optional<EarlierRanks> from(
      Options options, Tables tables, Graph links, DoubleTable received) {
    // Both save rounds: 11 of 26, or 0.7 s, on 20M links with 3% of the pages changed. Off because
    // reading the ranks cost 1.7 s there, and in general as much as 25 to 65 rounds. Turn one on
    // with a tolerance far below 1e-6, or a damping near 1. See journal/decisions/earlier-ranks.md.
    options.describe("--start", "The output of an earlier run, to start from.");
    options.describe("--start-table", "The same, from a published table.");
    Optional<String> files = options.optionalLocation("--start");
    Optional<String> name = options.optionalText("--start-table");
    options.describe(
        "--start-column", "The same, from a column of --graph, which is read at next to no cost.");
    Optional<String> column = options.optionalText("--start-column");
    if (Stream.of(files, name, column).filter(Optional::isPresent).count() > 1) {
      throw new BadInputException(
          "give either --start or --start-table or --start-column, and not several");
    }
    // A job that starts from the table that it publishes finds none on its first night.
    PublishedInput.Mode mode =
        name.equals(options.optionalText("--publish"))
            ? PublishedInput.Mode.OPTIONAL
            : PublishedInput.Mode.REQUIRED;
    Optional<PublishedInput> table =
        name.map(each -> PublishedInput.declare(tables, "results", each, mode));
    return files
        .or(() -> name)
        .or(() -> column)
        .map(
            location ->
                new EarlierRanks(
                    tables,
                    links,
                    location,
                    table,
                    column.map(each -> GraphColumn.declare(tables, links, each)),
                    received));
  }

  private EarlierRanks(
      Tables tables,
      Graph links,
      String location,
      Optional<PublishedInput> table,
      Optional<GraphColumn> column,
      DoubleTable received) {
    this.column = column;
    this.table = table;
    this.location = location;
    this.links = links;
    files =
        table.isPresent() || column.isPresent()
            ? Optional.empty()
            : Optional.of(VertexValues.declareReplaceable(tables, "results", location));
    start = tables.doubles("start", links.vertices(), Merge.max(), Lifetime.ROUND);
    offered = tables.doubleAggregate("offered", Merge.sum());
    kept = tables.doubleAggregate("kept", Merge.exactSum(4));
    added = tables.longAggregate("added", Merge.sum());
    read = tables.kernel("read", this::read);
    match = tables.kernel("match", Codec.DOUBLE, this::match);
    normalise =
        tables.kernel(
            "normalise",
            Codec.DOUBLE,
            (partition, scale) ->
                partition
                    .of(links)
                    .forEachVertex(page -> page.update(received, scale * page.get(start))));
    mark = tables.kernel("mark", partition -> PageValues.mark(partition.of(links), start));
  }

  /**
   * Runs the passes, after which each page's rank is what it has received; unless there is no table
   * yet.
   */
  Optional<Ranks> load(Controller controller) {
    if (table.filter(input -> input.version(controller) == 0).isPresent()) {
      controller.note(
          "There is no table " + location + " yet, so all pages start with the same rank");
      return Optional.empty();
    }
    controller.pass(mark);
    controller.pass(read);
    if (controller.get(offered) > GREATEST_TOTAL) {
      float total = (float) controller.get(offered);
      throw new BadInputException(
          location + ": expected ranks that sum to at most 1, found " + total);
    }
    long pages = links.vertexCount(controller);
    controller.pass(match, 1.0 / pages);
    long fresh = controller.get(added);
    if (controller.get(kept) < pages * LEAST_MEAN_RANK) {
      throw new BadInputException(
          "%s: the earlier ranks of tonight's pages sum to %s, which is too little to scale; run without them"
              .formatted(location, (float) controller.get(kept)));
    }
    if (column.isEmpty()) {
      controller.note("Starting from earlier ranks; " + fresh + " of " + pages + " pages are new");
    }
    controller.pass(normalise, 1 / controller.get(kept));
    return Optional.of(new Ranks(0, 1));
  }

  private double offer(Partition partition, long id, double rank) {
    if (!(rank >= 0 && rank <= GREATEST_TOTAL)) {
      throw new BadInputException(
          "%s: expected ranks from 0 to 1, found %s for page %s"
              .formatted(location, rank, partition.of(links).ids().format(id)));
    }
    partition.update(offered, Math.rint(rank / OFFERED_UNIT) * OFFERED_UNIT);
    return rank;
  }

  private void read(Partition partition) {
    if (column.isPresent()) {
      GraphColumn.View own = partition.of(column.get());
      partition
          .of(links)
          .forEachVertex(
              page -> page.update(start, offer(partition, page.id(), own.getDouble(page))));
      return;
    }
    PageValues ranks = new PageValues(partition.of(start));
    VertexIds ids = partition.of(links).ids();
    DoubleTable.Visitor take = (id, rank) -> ranks.add(id, offer(partition, id, rank));
    if (table.isEmpty()) {
      partition.of(files.orElseThrow()).forEach(ids, take);
      ranks.flush();
      return;
    }
    List<Row.Type> columns = partition.of(table.get()).columns();
    if (!columns.isEmpty() && (columns.size() < 2 || columns.get(1) != Row.Type.DOUBLE)) {
      throw new BadInputException(
          location + ": expected a table of ids and ranks, found columns " + columns);
    }
    ids.forEachValue(partition.of(table.get()), take);
    ranks.flush();
  }

  private void match(Partition partition, double even) {
    Graph.View own = partition.of(links);
    own.forEachVertex(
        page -> {
          double rank = page.get(start);
          if (rank == Double.NEGATIVE_INFINITY) {
            rank = even;
            partition.update(added, 1);
          }
          page.update(start, rank);
          partition.update(kept, rank);
        });
  }
}
