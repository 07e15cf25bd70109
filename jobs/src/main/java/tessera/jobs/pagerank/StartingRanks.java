package tessera.jobs.pagerank;

import java.util.Optional;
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
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;

/**
 * An earlier night's ranks, fitted to tonight's pages: those that have gone are dropped, new ones
 * get 1/N, and all are scaled to sum to 1. That takes three passes, just before the first round.
 */
final class StartingRanks {
  private static final double GREATEST_TOTAL = 1.01;

  private final String location;
  private final Graph links;
  private final DoubleTable start;
  private final DoubleAggregate offered;
  private final DoubleAggregate kept;
  private final LongAggregate added;
  private final Kernel<Codec.Nothing> read;
  private final Kernel<Double> match;
  private final Kernel<Double> normalise;

  /** Reads {@code --start}. The ranks will be put into {@code received}. */
  static Optional<StartingRanks> from(
      Options options, Tables tables, Graph links, DoubleTable received) {
    return options
        .optionalLocation("--start")
        .map(location -> new StartingRanks(tables, links, location, received));
  }

  private StartingRanks(Tables tables, Graph links, String location, DoubleTable received) {
    this.location = location;
    this.links = links;
    VertexValues results = VertexValues.declare(tables, "results", location);
    DoubleTable earlier = tables.doubles("earlier", links.ranges(), Merge.max(), Lifetime.ROUND);
    start = tables.doubles("start", links.vertices(), Merge.sum(), Lifetime.ROUND);
    offered = tables.doubleAggregate("offered", Merge.sum());
    kept = tables.doubleAggregate("kept", Merge.exactSum(4));
    added = tables.longAggregate("added", Merge.sum());
    read = tables.kernel("read", partition -> read(partition, results, partition.of(earlier)));
    match =
        tables.kernel(
            "match",
            Codec.DOUBLE,
            (partition, even) -> match(partition, partition.of(earlier), even));
    normalise =
        tables.kernel(
            "normalise",
            Codec.DOUBLE,
            (partition, scale) ->
                partition
                    .of(links)
                    .forEachVertex(page -> page.update(received, scale * page.get(start))));
  }

  /** Runs the passes, after which each page's rank is what it has received. */
  Ranks load(Controller controller) {
    controller.pass(read);
    if (controller.get(offered) > GREATEST_TOTAL) {
      throw new BadInputException(
          location
              + ": expected ranks that sum to at most 1, found "
              + (float) controller.get(offered));
    }
    long pages = links.vertexCount(controller);
    controller.pass(match, 1.0 / pages);
    controller.note(
        "Starting from earlier ranks; "
            + controller.get(added)
            + " of "
            + pages
            + " pages are new");
    controller.pass(normalise, 1 / controller.get(kept));
    return new Ranks(0, 1);
  }

  private void read(Partition partition, VertexValues results, DoubleTable.View earlier) {
    VertexIds ids = partition.of(links).ids();
    partition
        .of(results)
        .forEach(
            ids,
            (id, rank) -> {
              if (!(rank >= 0 && rank <= GREATEST_TOTAL)) {
                throw new BadInputException(
                    location
                        + ": expected ranks from 0 to 1, found "
                        + rank
                        + " for page "
                        + ids.format(id));
              }
              earlier.update(id, rank);
              partition.update(offered, rank);
            });
  }

  private void match(Partition partition, DoubleTable.View earlier, double even) {
    partition
        .of(links)
        .forEachVertex(
            page -> {
              double rank = earlier.get(page.id());
              // No page of a real result has a rank this small, and a sum of them could round to 0.
              if (rank < even * 1e-6) {
                rank = even;
                partition.update(added, 1);
              }
              page.update(start, rank);
              partition.update(kept, rank);
            });
  }
}
