package tessera.graph.leiden;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.Lifetime;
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

  /** Takes the scale of the weights. */
  final Kernel<Double> start;

  final Kernel<Turn> move;
  final Kernel<Turn> join;
  final Kernel<Retiring> retire;
  final Kernel<Objective> contract;

  /** For one round: by community, the least of what its vertices sent. */
  final LongTable smallest;

  private final Graph graph;
  private final Hierarchy hierarchy;
  private final Labelling communities;

  /** A group always holds the vertex that it is named after. */
  private final Labelling groups;

  /** The {@link Turn#time} at which each vertex, or a neighbour, last moved. */
  private final LongTable disturbed;

  private final Derived<Volumes> volumes;

  Level(Tables tables, Graph graph, Hierarchy hierarchy) {
    this.graph = graph;
    this.hierarchy = hierarchy;
    String name = graph.name();
    communities = Labelling.declare(tables, name + "-community", graph);
    groups = Labelling.declare(tables, name + "-group", graph);
    disturbed = tables.longs(name + "-disturbed", graph.vertices(), Merge.max());
    smallest = tables.longs(name + "-least-member", graph.vertices(), Merge.min(), Lifetime.ROUND);
    volumes = tables.derived(name + "-volumes", _ -> new Volumes());
    start = tables.kernel(name + "-start", Codec.DOUBLE, this::start);
    move = tables.kernel(name + "-move", Codec.ofRecord(Turn.class), this::move);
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
    partition.clear(disturbed);
    if (isFirst()) {
      Graph.View own = partition.of(graph);
      long[] all = volumesOf(partition, scale).all;
      long[] tops = hierarchy.topsOf(partition);
      for (int index = 0; index < all.length; index++) {
        place(partition, own.idAt(index), all[index], tops[index]);
      }
      partition.update(hierarchy.volume(), Arrays.stream(all).sum());
      partition.clear(hierarchy.tops());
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
    Graph.View own = partition.of(graph);
    long[] times = valuesOf(partition, disturbed);
    long earliest = turn.earliestDisturbance();
    int[] due =
        select(
            own, index -> times[index] >= earliest && turn.visits(own.idAt(index), times[index]));
    long[] all = volumesOf(partition, turn.objective().scale()).all;
    long[] offsets = valuesOf(partition, communities.offsets());
    LongTable.View totals = partition.of(communities.volumes());
    Tally tally = new Tally();
    for (var batch = new EdgeBatch(own, due); batch.next(); ) {
      PendingRead<long[]> neighbours = communities.fetch(partition, batch.targets());
      Choices.Rows rows = rowsOf(own, batch, all, offsets);
      long[] withOwn = totals.fetch(rows.labels()).await();
      Arrays.setAll(rows.othersVolumes(), row -> withOwn[row] - rows.volumes()[row]);
      long[] ofTargets = neighbours.await();
      Choices choices = new Choices(turn.objective(), batch, rows, ofTargets, totals, tally);
      for (int row = 0; row < batch.rows(); row++) {
        if (choices.rises[row] > 0) {
          long best = choices.best[row];
          communities.move(
              partition, rows.ids()[row], rows.volumes()[row], rows.labels()[row], best);
          partition.update(hierarchy.vertices(), 1);
          partition.update(hierarchy.gain(), turn.objective().gainOf(choices.rises[row]));
          if (turn.disturbs()) {
            // It looks again itself, in case a neighbour has just moved too.
            partition.of(disturbed).update(rows.ids()[row], turn.time());
            disturbOutside(partition.of(disturbed), batch, row, ofTargets, best, turn.time());
          }
        }
      }
    }
  }

  private static void disturbOutside(
      LongTable.View times, EdgeBatch batch, int row, long[] ofTargets, long community, long time) {
    for (int edge = batch.start(row); edge < batch.start(row + 1); edge++) {
      if (ofTargets[edge] != community) {
        times.update(batch.targets()[edge], time);
      }
    }
  }

  private void join(Partition partition, Turn turn) {
    Graph.View own = partition.of(graph);
    long[] all = volumesOf(partition, turn.objective().scale()).all;
    long[] offsets = valuesOf(partition, groups.offsets());
    long[] totals = valuesOf(partition, groups.volumes());
    long[] homes = valuesOf(partition, communities.offsets());
    int[] alone =
        select(
            own,
            index ->
                turn.isOf(own.idAt(index)) && offsets[index] == 0 && totals[index] == all[index]);
    Tally tally = new Tally();
    for (var batch = new EdgeBatch(own, alone); batch.next(); ) {
      PendingRead<long[]> pending = groups.fetch(partition, batch.targets());
      long[] theirHomes = communities.fetch(partition, batch.targets()).await();
      long[] theirGroups = pending.await();
      Choices.Rows rows = rowsOf(own, batch, all, offsets);
      boolean[] blocked = new boolean[batch.rows()];
      for (int row = 0; row < batch.rows(); row++) {
        long home = rows.ids()[row] + homes[batch.index(row)];
        for (int edge = batch.start(row); edge < batch.start(row + 1); edge++) {
          long target = batch.targets()[edge];
          if (theirHomes[edge] != home) {
            batch.weights()[edge] = 0;
          } else if (theirGroups[edge] == target && turn.isOf(target)) {
            // It may be leaving its group, which would then not be connected.
            batch.weights()[edge] = 0;
            blocked[row] |= target != rows.ids()[row];
          }
        }
      }
      Choices choices =
          new Choices(
              turn.objective(), batch, rows, theirGroups, partition.of(groups.volumes()), tally);
      for (int row = 0; row < batch.rows(); row++) {
        long id = rows.ids()[row];
        if (choices.rises[row] > 0) {
          groups.move(partition, id, rows.volumes()[row], id, choices.best[row]);
          partition.update(hierarchy.vertices(), 1);
        } else if (blocked[row]) {
          partition.update(hierarchy.blocked(), 1);
        }
      }
    }
  }

  /** Also names each community after a group that goes on to the next level. */
  private void retire(Partition partition, Retiring retiring) {
    Graph.View own = partition.of(graph);
    Objective objective = retiring.objective;
    Volumes known = volumesOf(partition, objective.scale());
    long[] homes = valuesOf(partition, communities.offsets());
    long[] offsets = valuesOf(partition, groups.offsets());
    for (int index = 0; index < own.size(); index++) {
      long id = own.idAt(index);
      if (retiring.all || known.isolated.get(index)) {
        double share = (double) known.all[index] / objective.volume();
        partition.update(hierarchy.vertices(), 1);
        partition.update(hierarchy.gain(), share * share);
        own.forEachEdge(
            id,
            (target, weight) ->
                partition.update(
                    hierarchy.volume(), target == id ? (long) objective.unitsOf(weight) : 0));
      } else if (offsets[index] == 0) {
        partition.of(smallest).update(id + homes[index], id);
      }
    }
  }

  private void contract(Partition partition, Objective objective) {
    Graph.View own = partition.of(graph);
    BitSet isolated = volumesOf(partition, objective.scale()).isolated;
    long[] homes = valuesOf(partition, communities.offsets());
    long[] offsets = valuesOf(partition, groups.offsets());
    long[] totals = valuesOf(partition, groups.volumes());
    int[] leaders = select(own, index -> offsets[index] == 0 && !isolated.get(index));
    long[] labels =
        Arrays.stream(leaders).mapToLong(index -> own.idAt(index) + homes[index]).toArray();
    long[] renamed = partition.of(smallest).fetch(labels).await();
    for (int i = 0; i < leaders.length; i++) {
      partition.of(hierarchy.starts()).send(own.idAt(leaders[i]), renamed[i], totals[leaders[i]]);
    }
    hierarchy.climb(partition, groups.offsets());

    CoarseEdges edges = new CoarseEdges(hierarchy.coarse().builder(partition));
    for (var batch = new EdgeBatch(own, select(own, index -> !isolated.get(index)));
        batch.next(); ) {
      long[] ofTargets = groups.fetch(partition, batch.targets()).await();
      for (int row = 0; row < batch.rows(); row++) {
        long id = own.idAt(batch.index(row));
        edges.addRow(objective, batch, row, id + offsets[batch.index(row)], ofTargets);
      }
    }
    edges.flush();
  }

  private Volumes volumesOf(Partition partition, double scale) {
    return partition.get(volumes).of(partition.of(graph), scale);
  }

  private static Choices.Rows rowsOf(Graph.View own, EdgeBatch batch, long[] all, long[] offsets) {
    int count = batch.rows();
    var rows = new Choices.Rows(new long[count], new long[count], new long[count], new long[count]);
    for (int row = 0; row < count; row++) {
      int index = batch.index(row);
      rows.ids()[row] = own.idAt(index);
      rows.volumes()[row] = all[index];
      rows.labels()[row] = rows.ids()[row] + offsets[index];
    }
    return rows;
  }

  private static int[] select(Graph.View own, IntPredicate wanted) {
    return IntStream.range(0, own.size()).filter(wanted).toArray();
  }

  static long[] valuesOf(Partition partition, LongTable table) {
    long[] values = new long[(int) partition.of(table).size()];
    int[] index = {0};
    partition.of(table).forEach((_, value) -> values[index[0]++] = value);
    return values;
  }
}
