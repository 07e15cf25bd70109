package tessera.graph.components;

import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.api.TopK;
import tessera.graph.Graph;

/**
 * Labels every vertex with the smallest id in its weak component, by the Multistep method (Slota,
 * Rajamanickam and Madduri, IPDPS 2014).
 *
 * <ol>
 *   <li>Each partition joins its own vertices into {@link LocalComponents}, whose roots hold their
 *       labels.
 *   <li>One label spreads from the <em>pivot</em>, the vertex of the greatest degree. That usually
 *       covers the largest component. Once it spreads fast, {@link BottomUpStep}s take over until
 *       it slows down, so that most edges are never crossed.
 *   <li>In the other components the smallest label spreads, until no label falls. A vertex may
 *       change its label several times here.
 *   <li>The pivot's label is replaced by the smallest id that has it.
 * </ol>
 *
 * <p>To spread a label, a root offers it across the edges that leave the partition, and a vertex
 * that is offered one passes it to its own root.
 *
 * <p>Most jobs want {@link WeakComponents}. This saves a table, for one that only writes the
 * labels.
 */
public final class Multistep {

  /** The bottom-up steps begin once a round offers the pivot's label over one edge in so many. */
  private static final int EDGES_PER_OFFER = 200;

  /** They ask one neighbour each, for as long as that labels one vertex in so many. */
  private static final int VERTICES_PER_LABELLED = 50;

  /** In place of a count of offers: no label changed. */
  private static final long SETTLED = -1;

  /** The label of a vertex that has none yet, and of the greatest id if that is alone. */
  static final long NO_LABEL = Long.MAX_VALUE;

  /** A vertex, by its {@link LocalComponents#keyOf key}. */
  record Pivot(long key, long degree) {}

  /** The label that spread from the pivot, and the one that takes its place in the output. */
  public record Relabelling(long from, long to) {}

  /** The argument of a {@link BottomUpStep}. */
  record Search(long pivot, boolean allNeighbours) {}

  private record Context(Graph.View graph, LocalComponents local, LongTable.View labels) {
    long labelAt(int index) {
      return labels.get(graph.idAt(local.rootOf(index)));
    }
  }

  private final Graph links;
  private final LongAggregate changed;
  private final LongAggregate offers;
  private final LongAggregate smallest;
  private final TopK<Pivot> pivots;
  private final Function<Partition, Context> open;
  private final Kernel<Codec.Nothing> findPivot;
  private final Kernel<Long> seedPivot;
  private final Kernel<Long> seedOthers;
  private final Kernel<Boolean> spread;
  private final Kernel<Search> search;

  /** The graph is undirected. The names of all that it declares begin with the prefix. */
  public Multistep(Tables tables, String prefix, Graph links) {
    if (!links.input().undirected()) {
      throw new IllegalArgumentException("Multistep needs edges that lead bothWays()");
    }
    this.links = links;
    LongTable labels = tables.longs(prefix + "labels", links.vertices(), Merge.min());
    Derived<LocalComponents> localComponents =
        tables.derived(
            prefix + "local-components", partition -> new LocalComponents(partition.of(links)));
    changed = tables.longAggregate(prefix + "changed", Merge.sum());
    offers = tables.longAggregate(prefix + "offers", Merge.sum());
    smallest = tables.longAggregate(prefix + "smallest", Merge.min());
    pivots =
        tables.topK(
            prefix + "pivot",
            1,
            Codec.ofRecord(Pivot.class),
            Comparator.comparingLong(Pivot::degree));
    open =
        partition ->
            new Context(partition.of(links), partition.get(localComponents), partition.of(labels));

    findPivot =
        tables.kernel(
            prefix + "find-pivot",
            partition -> {
              partition.clear(labels);
              partition.update(pivots, partition.get(localComponents).pivot);
            });
    seedPivot =
        tables.kernel(
            prefix + "seed-pivot",
            Codec.LONG,
            (partition, pivot) -> {
              Context own = open.apply(partition);
              int index = own.graph.indexOf(own.local.idOf(pivot));
              if (index >= 0) {
                own.labels.update(own.graph.idAt(own.local.rootOf(index)), pivot);
              }
            });
    seedOthers =
        tables.kernel(
            prefix + "seed-others",
            Codec.LONG,
            (partition, pivot) -> partition.update(smallest, seed(open.apply(partition), pivot)));
    spread =
        tables.kernel(
            prefix + "spread",
            Codec.BOOLEAN,
            (partition, fromPivot) -> {
              Context own = open.apply(partition);
              own.labels.forEachChanged(
                  (vertex, label) -> {
                    partition.update(changed, 1);
                    int index = own.graph.indexOf(vertex);
                    partition.update(offers, offer(own, index, label, fromPivot));
                  });
            });
    search =
        tables.kernel(
            prefix + "search",
            Codec.ofRecord(Search.class),
            (partition, wanted) -> {
              Context own = open.apply(partition);
              var step = new BottomUpStep(partition, own.graph, own.local, labels, wanted.pivot);
              partition.update(changed, step.run(wanted.allNeighbours));
            });
  }

  /** Returns what {@link #labels} needs. */
  public Relabelling run(Controller controller) {
    controller.pass(findPivot);
    long pivot = controller.get(pivots).getFirst().key;
    controller.pass(seedPivot, pivot);
    long manyOffers = links.edgeCount(controller) / EDGES_PER_OFFER;
    long manyLabelled = links.vertexCount(controller) / VERTICES_PER_LABELLED;
    long lastOffers =
        controller.loop(
            Codec.LONG,
            0L,
            offered -> offered != SETTLED && offered <= manyOffers,
            _ -> {
              controller.round(spread, true);
              return controller.get(changed) == 0 ? SETTLED : controller.get(offers);
            });
    if (lastOffers != SETTLED) {
      repeat(
          controller,
          () -> {
            controller.round(search, new Search(pivot, false));
            return controller.get(changed) > manyLabelled;
          });
      // This covers every edge of the vertices that were labelled before it. The others offer.
      controller.round(search, new Search(pivot, true));
      spreadUntilSettled(controller, spread, true, changed);
    }
    controller.pass(seedOthers, pivot);
    Relabelling relabelling = new Relabelling(pivot, controller.get(smallest));
    spreadUntilSettled(controller, spread, false, changed);
    return relabelling;
  }

  /** The label of each of the partition's vertices, by its index. */
  public IntToLongFunction labels(Partition partition, Relabelling pivot) {
    Context own = open.apply(partition);
    return index -> {
      long label = own.labelAt(index);
      return own.local.idOf(label == pivot.from ? pivot.to : label);
    };
  }

  private static void spreadUntilSettled(
      Controller controller, Kernel<Boolean> spread, boolean fromPivot, LongAggregate changed) {
    repeat(
        controller,
        () -> {
          controller.round(spread, fromPivot);
          return controller.get(changed) > 0;
        });
  }

  /** Runs a step until it returns false. */
  private static void repeat(Controller controller, BooleanSupplier step) {
    controller.loop(Codec.BOOLEAN, true, again -> again, _ -> step.getAsBoolean());
  }

  /**
   * Gives a label to each unlabelled local component that may hold its component's smallest id, and
   * returns the smallest key that has the pivot's label.
   */
  private static long seed(Context own, long pivot) {
    long smallest = NO_LABEL;
    for (int index = 0; index < own.graph.size(); index++) {
      int root = own.local.rootOf(index);
      long key = own.local.keyOf(own.graph.idAt(index));
      // Negative ids come after the others, so the root's need not be the smallest.
      if (!own.local.mayHoldMinimum(root) || key > own.local.keyOf(own.graph.idAt(root))) {
        continue;
      }
      long label = own.labelAt(index);
      if (label == NO_LABEL) {
        own.labels.update(own.graph.idAt(root), key);
      } else if (label == pivot) {
        smallest = Math.min(smallest, key);
      }
    }
    return smallest;
  }

  /** Returns how many edges the label was offered over. */
  private static long offer(Context own, int index, long label, boolean fromPivot) {
    LocalComponents local = own.local;
    LongTable.View labels = own.labels;
    int root = local.rootOf(index);
    if (root != index) {
      labels.update(own.graph.idAt(root), label);
      return 0;
    }
    // Where the smallest label wins, a vertex has no use for one that is greater than its own id.
    long leastUseful = fromPivot ? Long.MIN_VALUE : label;
    long[] offers = {0};
    local.forEachBoundaryEdge(
        own.graph,
        root,
        (neighbour, _) -> {
          if (local.keyOf(neighbour) >= leastUseful && !local.isInside(neighbour)) {
            labels.update(neighbour, label);
            offers[0]++;
          }
        });
    return offers[0];
  }
}
