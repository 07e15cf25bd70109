package tessera.jobs.pagerank;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Controller;
import tessera.api.ExactTotal;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * {@link PageRank} for several {@link SeedSets} at once. A page sends a row with a rank for each
 * set, so all share one pass over the links. Without a tolerance, each set's ranks have the bits
 * that it would get alone.
 */
final class RanksOfSets implements Program {
  /** Changes are counted in whole numbers of this, which add up alike in any order. */
  private static final double CHANGE_UNIT = 0x1p-60;

  /** As {@link Ranks}, with a base for each set. */
  private record Rows(double[] bases, double factor) {
    /** Turns what a page has received into its ranks. */
    void apply(double @Nullable [] weights, double[] row) {
      for (int set = 0; set < row.length; set++) {
        row[set] *= factor;
      }
      for (int set = 0; weights != null && set < row.length; set++) {
        row[set] += weights[set] * bases[set];
      }
    }
  }

  private record Round(Rows ranks, Rows before, Graph.Scope scope) {}

  private final Graph links;
  private final SeedSets seeds;
  private final double damping;
  private final StoppingRule.Limits limits;
  private final VectorTable received;

  /** With a tolerance: what had been received a round earlier. */
  private final @Nullable VectorTable previous;

  private final Aggregate<List<ExactTotal>> passedOn;
  private final Aggregate<long[]> changes;
  private final Kernel<Round> spread;
  private final Kernel<Rows> write;

  RanksOfSets(
      Tables tables, Options options, GraphInput input, List<String> names, double damping) {
    if (Stream.of("--start", "--start-table", "--start-column")
        .anyMatch(name -> options.optionalText(name).isPresent())) {
      throw new BadInputException("sets of seeds cannot start from earlier ranks");
    }
    this.damping = damping;
    List<String> columns = names.stream().map(RanksOfSets::columnOf).toList();
    for (String column : columns) {
      if (columns.stream().filter(column::equalsIgnoreCase).count() > 1) {
        throw new BadInputException(
            "two sets of seeds would both be the column " + column + "; rename one");
      }
    }
    Output output =
        tables.output(
            Stream.concat(Stream.of(Column.id("id")), columns.stream().map(Column::float64))
                .toList());
    // Also for a single set, so that a column's name does not depend on how many there are tonight.
    List<String> into = input.kept().into();
    GraphInput saved =
        into.size() == 1
            ? input.into(columns.stream().map(column -> into.getFirst() + "_" + column).toList())
            : input;
    // For a reference to each page's weights, and for the row that it sends.
    var memory = new Graph.Reservation(Long.BYTES * (1L + names.size()), 0, 0);
    links = Graph.declare(tables, "links", saved.writtenTo(output), memory);
    seeds = new SeedSets(tables, links, options.location("--seeds"), names);
    limits = StoppingRule.Limits.from(options, 0);
    received = declareRows(tables, "received", links, names.size());
    previous = limits.tolerance() > 0 ? declareRows(tables, "previous", links, names.size()) : null;
    passedOn = SeedSets.declareTotals(tables, "passed-on");
    changes =
        tables.aggregate(
            "changes",
            Codec.LONGS,
            (one, other) -> {
              Arrays.setAll(one, set -> one[set] + other[set]);
              return one;
            });
    spread =
        tables.kernel(
            "spread",
            Codec.ofRecord(Round.class),
            (partition, round) -> new Spread(partition, round).run());
    write =
        tables.kernel(
            "write",
            Codec.ofRecord(Rows.class),
            (partition, ranks) -> write(partition, ranks, partition.of(output)));
  }

  private static VectorTable declareRows(Tables tables, String name, Graph links, int sets) {
    return tables.vectors(name, links.vertices(), sets, Merge.exactSum(1), Lifetime.ROUND);
  }

  /** A set may have any name, and a column only some. */
  private static String columnOf(String set) {
    return Pattern.compile("\\W")
        .matcher(set)
        .replaceAll(other -> "_x%X_".formatted(other.group().codePointAt(0)))
        .replaceFirst("(?i)^(?=\\d|$|id$)", "set_");
  }

  @Override
  public void run(Controller controller) {
    seeds.names.stream()
        .filter(set -> !set.equals(columnOf(set)))
        .forEach(set -> controller.note("The set " + set + " is the column " + columnOf(set)));
    double[] weights = seeds.load(controller);
    Rows ranks = new Rows(Arrays.stream(weights).map(weight -> 1 / weight).toArray(), 0);
    Rows before = new Rows(new double[weights.length], 0);
    controller.expectRounds(previous == null ? limits.maxRounds() : 0);
    double change = Double.POSITIVE_INFINITY;
    for (long round = 1; round <= limits.maxRounds() && change >= limits.tolerance(); round++) {
      boolean needsAll = previous != null || round == limits.maxRounds();
      controller.round(
          spread,
          new Round(ranks, before, needsAll ? Graph.Scope.ALL_VERTICES : Graph.Scope.SOURCES));
      double[] passed = SeedSets.valuesOf(controller, passedOn);
      double[] bases = new double[weights.length];
      Arrays.setAll(
          bases, set -> (1 - damping + damping * Math.max(0, 1 - passed[set])) / weights[set]);
      before = ranks;
      ranks = new Rows(bases, damping);
      if (previous != null) {
        change =
            CHANGE_UNIT
                * (double) Arrays.stream(controller.get(changes).orElseThrow()).max().orElseThrow();
      }
    }
    if (previous != null && change >= limits.tolerance()) {
      limits.warn(controller, change);
    }
    controller.pass(write, ranks);
  }

  private void write(Partition partition, Rows ranks, Output.Lines lines) {
    double[] @Nullable [] weights = partition.get(seeds.own);
    VertexIds ids = partition.of(links).ids();
    double[] row = new double[ranks.bases.length];
    partition
        .of(links)
        .forEachVertex(
            page -> {
              page.get(received, row);
              ranks.apply(weights[page.index()], row);
              ids.write(lines, page.id());
              for (double rank : row) {
                lines.add(rank);
              }
              lines.endLine();
            });
  }

  /** One round in one partition. */
  private final class Spread {
    private final Partition partition;
    private final Round round;
    private final double[] @Nullable [] weights;
    private final double[] earlier = new double[seeds.names.size()];
    private final long[] changed = new long[earlier.length];

    Spread(Partition partition, Round round) {
      this.partition = partition;
      this.round = round;
      weights = partition.get(seeds.own);
    }

    void run() {
      List<ExactTotal> sent = seeds.newTotals();
      partition
          .of(links)
          .sendAlong(received, round.scope, this::fill, row -> SeedSets.addTo(sent, row));
      partition.update(passedOn, sent);
      partition.update(changes, changed);
    }

    private void fill(Graph.Vertex page, double[] row) {
      double[] own = weights[page.index()];
      page.get(received, row);
      if (previous != null) {
        page.get(previous, earlier);
        page.update(previous, row);
        round.before.apply(own, earlier);
      }
      round.ranks.apply(own, row);
      for (int set = 0; previous != null && set < row.length; set++) {
        changed[set] += (long) (Math.abs(row[set] - earlier[set]) / CHANGE_UNIT);
      }
      double outWeight = page.outWeight();
      for (int set = 0; set < row.length; set++) {
        row[set] = outWeight > 0 ? row[set] / outWeight : 0;
      }
    }
  }
}
