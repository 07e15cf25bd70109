package tessera.graph.leiden;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.PendingRead;
import tessera.api.Tables;
import tessera.graph.EdgeBatch;
import tessera.graph.Graph;

/** The tables and kernels of the three phases on one graph. */
final class Level {
  /**
   * Vertices that can join no other leave the graph as finished communities, and at last all do.
   */
  record Retiring(Objective objective, boolean all) {}

  /**
   * A vertex with more edges is a hub. It never chooses a label, for which it would hold all its
   * neighbours' labels in memory. They choose its label instead.
   */
  private static final int MAX_MOVING_DEGREE = 1 << 17;

  /** Takes the scale of the weights. */
  final Kernel<Double> start;

  final Kernel<Turn> move;
  final Kernel<Codec.Nothing> shareHashes;
  final Kernel<Turn> join;
  final Kernel<Retiring> retire;
  final Kernel<Objective> contract;

  private final Graph graph;
  private final Hierarchy hierarchy;
  final Labelling communities;

  /** A group always holds the vertex that it is named after. */
  final Labelling groups;

  /**
   * How much weight each vertex's neighbours may move before it must look again. When the moves are
   * over it holds the vertices' {@linkplain #shareHashes hashes}, and then the {@linkplain
   * #nominate nominations}, since a table takes 30 bytes a vertex.
   */
  private final LongTable slack;

  private final Derived<Volumes> volumes;
  private final Derived<Schedule> schedules;

  Level(Tables tables, Graph graph, Hierarchy hierarchy) {
    this.graph = graph;
    this.hierarchy = hierarchy;
    String name = graph.name();
    communities = Labelling.declare(tables, name + "-community", graph);
    groups = Labelling.declare(tables, name + "-group", graph);
    slack = tables.longs(name + "-slack", graph.vertices(), Merge.sum());
    volumes = tables.derived(name + "-volumes", _ -> new Volumes());
    schedules =
        tables.derived(
            name + "-schedule",
            partition ->
                new Schedule(partition.of(graph), partition.of(hierarchy.original()).ids()));
    start = tables.kernel(name + "-start", Codec.DOUBLE, this::start);
    move = tables.kernel(name + "-move", Codec.ofRecord(Turn.class), this::move);
    shareHashes = tables.kernel(name + "-share-hashes", this::shareHashes);
    join = tables.kernel(name + "-join", Codec.ofRecord(Turn.class), this::join);
    retire = tables.kernel(name + "-retire", Codec.ofRecord(Retiring.class), this::retire);
    contract = tables.kernel(name + "-contract", Codec.ofRecord(Objective.class), this::contract);
  }

  boolean isFirst() {
    return graph.index() == hierarchy.original().index();
  }

  private void start(Partition partition, double scale) {
    communities.clear(partition);
    groups.clear(partition);
    partition.clear(slack);
    if (isFirst()) {
      Graph.View own = partition.of(graph);
      long[] all = volumesOf(partition, scale).all;
      long[] tops = hierarchy.topsOf(partition);
      for (int index = 0; index < all.length; index++) {
        place(partition, own.idAt(index), all[index], tops[index]);
      }
      partition.update(hierarchy.volume(), Arrays.stream(all).sum());
      partition.update(
          hierarchy.vertices(), linkedHubs(own, volumesOf(partition, scale).isolated).length);

    } else {
      Mailbox.Reader starts = partition.of(hierarchy.starts()).read();
      while (starts.nextKey() && starts.nextMessage()) {
        place(partition, starts.key(), starts.get(1), starts.get(0));
      }
      partition.clear(hierarchy.starts());
    }
  }

  private void place(Partition partition, long vertex, long volume, long community) {
    communities.place(partition, vertex, volume, community);
    groups.place(partition, vertex, volume, vertex);
  }

  private void move(Partition partition, Turn turn) {
    Schedule schedule = partition.get(schedules);
    long[] ids = schedule.idsOf(turn, partition.of(graph));
    long[] left = partition.of(slack).fetch(ids).await();
    Tally tally = new Tally();
    forEachBatch(
        partition,
        turn.objective(),
        schedule.select(turn, place -> left[place] <= 0),
        rows -> move(partition, turn, rows, tally));
  }

  private void move(Partition partition, Turn turn, Rows rows, Tally tally) {
    LongTable.View totals = partition.of(communities.volumes());
    PendingRead<long[]> neighbours = communities.fetch(partition, rows.targets);
    long[] labels = communities.fetch(partition, rows.ids).await();
    long[] ofLabels = totals.fetch(labels).await();
    long[] ofTargets = neighbours.await();
    Choices choices =
        new Choices(turn.objective(), rows, labels, ofLabels, ofTargets, totals, tally);
    partition.update(hierarchy.vertices(), communities.move(partition, rows, labels, choices.best));
    for (int row = 0; row < labels.length; row++) {
      if (choices.rises[row] > 0) {
        partition.update(hierarchy.gain(), turn.objective().gainOf(choices.rises[row]));
      }
    }
    if (turn.prunes()) {
      LongTable.View view = partition.of(slack);
      long[] left = view.fetch(rows.ids).await();
      for (int row = 0; row < labels.length; row++) {
        if (choices.rises[row] > 0) {
          disturb(view, rows, row, ofTargets, labels[row], choices.best[row]);
        } else {
          view.update(rows.ids[row], (long) Math.max(0, choices.margins[row]) + 1 - left[row]);
        }
      }
    }
  }

  /** The vertex itself is left without slack, in case a neighbour has just moved too. */
  private static void disturb(
      LongTable.View view, Rows rows, int row, long[] ofTargets, long from, long to) {
    for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
      if (ofTargets[edge] != to) {
        view.update(
            rows.targets[edge], ((long) rows.units[edge]) * (ofTargets[edge] == from ? -2 : -1));
      }
    }
  }

  /** Lets a vertex that joins find out its neighbours' turns. */
  private void shareHashes(Partition partition) {
    Schedule schedule = partition.get(schedules);
    Graph.View own = partition.of(graph);
    for (int index = 0; index < own.size() && !schedule.hashesAreIds; index++) {
      partition.of(slack).put(own.idAt(index), schedule.hashes[index]);
    }
  }

  private void join(Partition partition, Turn turn) {
    Schedule schedule = partition.get(schedules);
    long[] all = volumesOf(partition, turn.objective().scale()).all;
    // A group's volume differs from its first vertex's once that has left, or another has come.
    long[] totals =
        partition.of(groups.volumes()).fetch(schedule.idsOf(turn, partition.of(graph))).await();
    Tally tally = new Tally();
    forEachBatch(
        partition,
        turn.objective(),
        schedule.select(turn, place -> totals[place] == all[schedule.indexAt(turn, place)]),
        rows -> join(partition, turn, rows, tally));
  }

  private void join(Partition partition, Turn turn, Rows rows, Tally tally) {
    rows.keepWithin(
        communities.fetch(partition, rows.ids).await(),
        communities.fetch(partition, rows.targets).await());
    PendingRead<long[]> pending = groups.fetch(partition, rows.targets);
    long[] hashes =
        partition.get(schedules).hashesAreIds
            ? rows.targets
            : partition.of(slack).fetch(rows.targets).await();
    long[] ofTargets = pending.await();
    boolean[] blocked = new boolean[rows.ids.length];
    for (int row = 0; row < blocked.length; row++) {
      blocked[row] = ignoreRivals(turn, rows, row, ofTargets, hashes);
    }
    Choices choices =
        new Choices(
            turn.objective(),
            rows,
            rows.ids,
            rows.volumes,
            ofTargets,
            partition.of(groups.volumes()),
            tally);
    partition.update(hierarchy.vertices(), groups.move(partition, rows, rows.ids, choices.best));
    partition.update(
        hierarchy.blocked(),
        IntStream.range(0, blocked.length)
            .filter(row -> blocked[row] && choices.rises[row] == 0)
            .count());
  }

  /**
   * A neighbour with the same turn may be leaving its own group, which would then not be connected.
   * Returns whether the vertex has one.
   */
  private static boolean ignoreRivals(
      Turn turn, Rows rows, int row, long[] ofTargets, long[] hashes) {
    boolean found = false;
    for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
      if (turn.numberOf(hashes[edge]) == turn.number() && ofTargets[edge] == rows.targets[edge]) {
        ofTargets[edge] = rows.ids[row];
        rows.units[edge] = 0;
        found = true;
      }
    }
    return found;
  }

  private void forEachBatch(
      Partition partition, Objective objective, int[] indexes, Consumer<Rows> visitor) {
    Graph.View own = partition.of(graph);
    long[] all = volumesOf(partition, objective.scale()).all;
    int[] moving = Arrays.stream(indexes).filter(index -> !isHub(own, index)).toArray();
    for (var batch = new EdgeBatch(own, moving); batch.next(); ) {
      visitor.accept(new Rows(own, batch, all, objective));
    }
  }

  /** Also names each community after a group that goes on to the next level. */
  private void retire(Partition partition, Retiring retiring) {
    Graph.View own = partition.of(graph);
    Objective objective = retiring.objective;

    if (isFirst()) {
      partition.clear(hierarchy.tops());
    }
    Volumes known = volumesOf(partition, objective.scale());
    long[] homes = partition.of(communities.offsets()).ownValues();
    long[] offsets = partition.of(groups.offsets()).ownValues();
    for (int index = 0; index < own.size(); index++) {
      long id = own.idAt(index);
      if (retiring.all || known.isolated.get(index)) {

        partition.update(hierarchy.vertices(), 1);
        partition.update(hierarchy.gain(), objective.squaredShareOf(known.all[index]));
        own.forEachEdge(
            id,
            (target, weight) ->
                partition.update(
                    hierarchy.volume(), target == id ? (long) objective.unitsOf(weight) : 0));
      } else if (offsets[index] == 0) {
        nominate(partition, id + homes[index], id);
      }
    }
  }

  private void contract(Partition partition, Objective objective) {
    Graph.View own = partition.of(graph);
    BitSet isolated = volumesOf(partition, objective.scale()).isolated;
    long[] homes = partition.of(communities.offsets()).ownValues();
    long[] offsets = partition.of(groups.offsets()).ownValues();
    long[] totals = partition.of(groups.volumes()).ownValues();
    int[] leaders = select(own, index -> offsets[index] == 0 && !isolated.get(index));
    long[] labels =
        Arrays.stream(leaders).mapToLong(index -> own.idAt(index) + homes[index]).toArray();
    long[] renamed = leastNominated(partition, labels);
    for (int i = 0; i < leaders.length; i++) {
      partition.of(hierarchy.starts()).send(own.idAt(leaders[i]), renamed[i], totals[leaders[i]]);
    }
    hierarchy.climb(partition, groups.offsets());

    CoarseEdges edges = new CoarseEdges(hierarchy.coarse().builder(partition));
    for (var batch =
            new EdgeBatch(own, select(own, index -> !isolated.get(index) && !isHub(own, index)));
        batch.next(); ) {
      long[] ofTargets = groups.fetch(partition, batch.targets()).await();
      for (int row = 0; row < batch.rows(); row++) {
        long id = own.idAt(batch.index(row));
        edges.addRow(objective, batch, row, id + offsets[batch.index(row)], ofTargets);
      }
    }
    for (int hub : linkedHubs(own, isolated)) {
      edges.addHub(
          objective,
          own,
          hub,
          own.idAt(hub) + offsets[hub],
          targets -> groups.fetch(partition, targets).await());
    }
    edges.flush();
  }

  private static int[] linkedHubs(Graph.View own, BitSet isolated) {
    return select(own, index -> isHub(own, index) && !isolated.get(index));
  }

  private static boolean isHub(Graph.View own, int index) {
    return own.outDegreeAt(index) > MAX_MOVING_DEGREE;
  }

  /** Offers a number as the new name of a set of vertices. Of several puts, the greatest wins. */
  void nominate(Partition partition, long label, long name) {
    partition.of(slack).put(label, ~name);
  }

  long[] leastNominated(Partition partition, long[] labels) {
    return Arrays.stream(partition.of(slack).fetch(labels).await()).map(bits -> ~bits).toArray();
  }

  private Volumes volumesOf(Partition partition, double scale) {
    return partition.get(volumes).of(partition.of(graph), scale);
  }

  private static int[] select(Graph.View own, IntPredicate wanted) {
    return IntStream.range(0, own.size()).filter(wanted).toArray();
  }
}
