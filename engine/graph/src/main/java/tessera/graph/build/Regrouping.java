package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.RoutingTable;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;

/**
 * Makes other groups of the members of complete ones, which it leaves as they are. Vertices and
 * internal edges stay in their blocks. External edges are read from a few target blocks at a time,
 * and written to new ones. Those blocks say which keys are sinks, so no other worker is asked.
 */
final class Regrouping {
  /** The place of a tile or hub whose partition is not wanted. */
  private static final long NOWHERE = -1;

  /** So few edges are split at once that several such batches can be joined at once. */
  private static final int SPLITS_PER_JOIN = 3;

  /** A new group. */
  private record NewGroup(List<EdgePartition> members, ExternalDraft external) {}

  /**
   * An old group's external edges. A <em>place</em> is the number of a new group times 2^32, plus a
   * handle there (see {@link TargetBuckets}).
   */
  private record OldGroup(
      Map<Integer, List<KeyBlock>> keysByRoute, long[] placesOfTiles, long[] placesOfHubs) {
    List<KeyBlock> keysOf(Route route) {
      return Objects.requireNonNull(keysByRoute.get(route.number()));
    }
  }

  private record OldBlock(OldGroup group, TargetBlock block) {}

  private final GraphInput input;
  private final BlockSizes sizes;
  private final Ranges ranges;
  private final GroupFiles files;
  private final List<NewGroup> groups = new ArrayList<>();
  private final List<OldBlock> blocks = new ArrayList<>();

  /** For one call, whose new blocks go to these files. */
  Regrouping(GraphInput input, BlockSizes sizes, Ranges ranges, GroupFiles files) {
    this.input = input;
    this.sizes = sizes;
    this.ranges = ranges;
    this.files = files;
  }

  /** A group for each member. Those have no routing tables, which would soon be out of date. */
  List<PartitionGroup> split(List<PartitionGroup> from, TaskThreads threads) throws IOException {
    from.forEach(each -> place(each, /* apart= */ true));
    return build(sizes.sortedEdges() / SPLITS_PER_JOIN, threads);
  }

  /** One group of all members. */
  PartitionGroup join(List<PartitionGroup> from, TaskThreads threads) throws IOException {
    from.forEach(each -> place(each, /* apart= */ false));
    return build(sizes.sortedEdges(), threads).getFirst();
  }

  private void place(PartitionGroup group, boolean apart) {
    ExternalEdges edges = group.external();
    OldGroup old =
        new OldGroup(
            edges.keys().stream().collect(Collectors.groupingBy(KeyBlock::route)),
            new long[edges.tiles()],
            new long[edges.hubs()]);
    Arrays.fill(old.placesOfTiles, NOWHERE);
    Arrays.fill(old.placesOfHubs, NOWHERE);
    edges.targetBlocks().forEach(block -> blocks.add(new OldBlock(old, block)));
    for (EdgePartition member : group.members()) {
      if (apart || groups.isEmpty()) {
        groups.add(new NewGroup(new ArrayList<>(), new ExternalDraft(sizes, ranges, () -> files)));
      }
      NewGroup into = groups.getLast();
      double share = (double) member.edges() / (double) Math.max(1, group.edges());
      edges
          .popular()
          .forEach(
              each ->
                  into.external.addPopular(each.id(), Math.round(share * (double) each.edges())));
      int firstPopular = into.external.popularRoutes.size();
      popularRoutesOf(member, edges)
          .forEach(routes -> into.external.popularRoutes.add(copy(routes, old)));
      into.members.add(
          new EdgePartition(
              member.partition(),
              member.edges(),
              member.vertices(),
              member.blocks().stream()
                  .map(
                      each ->
                          new EdgePartition.Block(
                              each.endVertex(),
                              place(each.sources(), old, firstPopular),
                              each.internal()))
                  .toList(),
              member.adjacency(),
              apart ? new RoutingTable() : member.routing()));
    }
  }

  /** In the last new group. If that has no room for the block's hubs, they are hubs no more. */
  private SourceBlock place(SourceBlock block, OldGroup old, int firstPopular) {
    ExternalDraft into = groups.getLast().external;
    long group = (long) (groups.size() - 1) << Integer.SIZE;
    int tile = into.tiles.getAndIncrement();
    old.placesOfTiles[block.tile()] = group + TargetBuckets.handle(sizes.hubBlocks() + tile, 0);
    char[] hubs = block.hubSlots();
    boolean fit = into.hubs.get() + hubs.length <= sizes.hubBlocks() * sizes.blockVertices();
    int firstHub = into.hubs.getAndAdd(fit ? hubs.length : 0);
    for (int i = 0; i < hubs.length; i++) {
      old.placesOfHubs[block.firstHub() + i] =
          fit ? group + into.handleOfHub(firstHub + i) : old.placesOfTiles[block.tile()] + hubs[i];
    }
    return new SourceBlock(
        tile,
        block.sources(),
        fit ? hubs : new char[0],
        firstHub,
        firstPopular,
        block.popularRows(),
        block.mirrors().stream()
            .map(each -> new Mirror(each.slot(), copy(each.routes(), old)))
            .toList(),
        block.lists(),
        block.externalEdges());
  }

  private static List<List<Route>> popularRoutesOf(EdgePartition member, ExternalEdges edges) {
    return member.blocks().stream()
        .map(EdgePartition.Block::sources)
        .filter(block -> !block.popularRows().isEmpty())
        .limit(1)
        .flatMap(
            block ->
                edges.popularRoutes().stream()
                    .skip(block.firstPopular())
                    .limit(SourceBlock.POPULAR_ROWS))
        .toList();
  }

  /** Gives the last new group the keys of a single value, and returns its routes there. */
  private List<Route> copy(List<Route> routes, OldGroup old) {
    if (routes.isEmpty()) {
      return routes;
    }
    ExternalDraft into = groups.getLast().external;
    int number = into.routes.getAndIncrement();
    for (KeyBlock keys : old.keysOf(routes.getFirst())) {
      long[] ids = new long[keys.ids().count()];
      keys.ids().unpack(ids, 0);
      into.addKeys(ids, ids.length, () -> number);
    }
    return Route.forSingleValue(number, routes.stream().mapToInt(Route::partition).distinct());
  }

  private List<PartitionGroup> build(int batchEdges, TaskThreads threads) throws IOException {
    List<List<OldBlock>> batches = batches(batchEdges);
    Map<Integer, Mover> movers = new ConcurrentHashMap<>();
    threads.forEach(
        batches.size(),
        (thread, item) ->
            movers.computeIfAbsent(thread.index(), _ -> new Mover()).move(item, batches.get(item)));
    if (!input.use().sendsAlong() && !input.undirected()) {
      List<FollowedKeys> finders =
          groups.stream()
              .flatMap(
                  group ->
                      group.members.stream().map(each -> new FollowedKeys(each, group.external)))
              .toList();
      threads.forEach(finders.size(), (thread, item) -> finders.get(item).find(thread));
    }
    return groups.stream()
        .map(
            group ->
                new PartitionGroup(
                    group.external.identity(
                        group.members.stream().mapToLong(EdgePartition::partition)),
                    group.members,
                    group.members.stream().mapToLong(EdgePartition::edges).sum(),
                    group.external.complete(),
                    files))
        .toList();
  }

  /** The keys of a batch are near each other, and are all sinks or all sources. */
  private List<List<OldBlock>> batches(int batchEdges) {
    blocks.sort(
        Comparator.comparing(
            OldBlock::block,
            Comparator.comparing(TargetBlock::toSinks)
                .thenComparing(TargetBlock::leastKey, Long::compareUnsigned)));
    List<List<OldBlock>> batches = new ArrayList<>();
    long room = 0;
    for (OldBlock each : blocks) {
      int edges = each.block.edges();
      if (batches.isEmpty()
          || edges > room
          || batches.getLast().getLast().block.toSinks() != each.block.toSinks()) {
        batches.add(new ArrayList<>());
        room = batchEdges;
      }
      batches.getLast().add(each);
      room -= edges;
    }
    return batches;
  }

  /** One thread's means of moving edges from old target blocks to new ones. */
  private final class Mover {
    private final boolean weighted = blocks.getFirst().block.weights() != null;
    private final TargetBlockBuilder builder = new TargetBlockBuilder(sizes, weighted);
    private final ReadBuffers buffers = new ReadBuffers();

    /** Those of one target block, by the numbers of their totals. */
    private final long[] keys = new long[sizes.blockVertices() + KeyBlock.MAX_KEYS];

    // A batch's edges.
    private int count;
    private long[] places = {};
    private long[] targets = {};
    private double[] weights = {};

    /** Their numbers, in the order of their new groups. */
    private int[] order = {};

    void move(int number, List<OldBlock> batch) {
      int most = batch.stream().mapToInt(each -> each.block.edges()).sum();
      if (places.length < most) {
        places = new long[most + most / 8];
        targets = new long[places.length];
        weights = new double[weighted ? places.length : 0];
        order = new int[places.length];
      }
      count = 0;
      batch.forEach(each -> read(each.group, each.block));
      int[] ends = sortByGroup();
      for (int group = 0, from = 0; group < groups.size(); from = ends[group++]) {
        if (from < ends[group]) {
          ExternalDraft into = groups.get(group).external;
          into.targetBlocks.put(
              number,
              builder.buildAlike(edges(from, ends[group]), batch.getFirst().block.toSinks(), into));
        }
      }
    }

    private void read(OldGroup group, TargetBlock block) {
      readKeys(group, block);
      int[] starts = buffers.ints(block.tileStarts());
      char[] slots = block.slots().read(new char[0]);
      char[] totals = buffers.chars(block.targets());
      double[] factors = weighted ? buffers.doubles(block.weights()) : weights;
      for (int tile = 0; tile < group.placesOfTiles.length; tile++) {
        long place = group.placesOfTiles[tile];
        for (int edge = starts[tile]; place != NOWHERE && edge < starts[tile + 1]; edge++) {
          add(place + slots[edge], totals[edge], weighted ? factors[edge] : 1);
        }
      }
      for (TargetBlock.HubRows each : block.hubRows()) {
        int firstHub = each.hubBlock() * sizes.blockVertices();
        each.rows()
            .forEachEdge(
                buffers,
                (row, slot, weight) ->
                    add(group.placesOfHubs[firstHub + slot], each.firstKey() + row, weight));
      }
    }

    private void readKeys(OldGroup group, TargetBlock block) {
      long[] chosen = block.chosenKeys().read(new long[0]);
      int word = 0;
      int found = 0;
      for (Route route : block.routes()) {
        IdBlock ids = group.keysOf(route).getFirst().ids();
        ids.unpack(keys, found);
        for (int first = found, end = found + ids.count(); first < end; first += Long.SIZE) {
          for (long bits = chosen[word++]; bits != 0; bits &= bits - 1) {
            keys[found++] = keys[first + Long.numberOfTrailingZeros(bits)];
          }
        }
      }
    }

    private void add(long place, int total, double weight) {
      places[count] = place;
      targets[count] = keys[total];
      if (weighted) {
        weights[count] = weight;
      }
      count += place == NOWHERE ? 0 : 1;
    }

    /** Returns where each group's edges end. */
    private int[] sortByGroup() {
      int[] next = new int[groups.size() + 1];
      for (int edge = 0; edge < count; edge++) {
        next[(int) (places[edge] >>> Integer.SIZE) + 1]++;
      }
      for (int group = 1; group < next.length; group++) {
        next[group] += next[group - 1];
      }
      for (int edge = 0; edge < count; edge++) {
        order[next[(int) (places[edge] >>> Integer.SIZE)]++] = edge;
      }
      return next;
    }

    private TargetBlockBuilder.Edges edges(int from, int to) {
      long least = -1;
      long most = 0;
      for (int at = from; at < to; at++) {
        least = Bits.minUnsigned(least, targets[order[at]]);
        most = Bits.maxUnsigned(most, targets[order[at]]);
      }
      return new TargetBlockBuilder.Edges(
          to - from,
          least,
          most,
          (handles, ids, factors, _) -> {
            for (int at = from; at < to; at++) {
              handles[at - from] = (int) places[order[at]];
              ids[at - from] = targets[order[at]];
              if (weighted) {
                factors[at - from] = weights[order[at]];
              }
            }
          });
    }
  }

  /** Finds the keys of a partition whose edges are only followed, and so are in no target block. */
  private final class FollowedKeys implements Graph.EdgeVisitor {
    private final EdgePartition partition;
    private final ExternalDraft into;
    private long[] ids = {};
    private int count;

    FollowedKeys(EdgePartition partition, ExternalDraft into) {
      this.partition = partition;
      this.into = into;
    }

    void find(TaskThread thread) {
      ids = new long[Math.clamp(partition.edges(), 1, sizes.sortedEdges())];
      for (int vertex = 0; vertex < partition.vertices().count(); vertex++) {
        if (vertex % SourceBlockBuilder.BATCH == 0) {
          thread.checkAborted();
        }
        partition.forEachEdge(vertex, this);
      }
      write();
      ids = new long[0];
    }

    @Override
    public void visit(long target, double weight) {
      ids[count] = target;
      if (ranges.partitionOf(target) != partition.partition() && ++count == ids.length) {
        write();
      }
    }

    private void write() {
      Bits.sortUnsigned(ids, count);
      int distinct = Math.min(1, count);
      for (int i = 1; i < count; i++) {
        ids[distinct] = ids[i];
        distinct += Bits.isBelow(ids[distinct - 1], ids[i]);
      }
      into.addKeys(ids, distinct, into.routes::getAndIncrement);
      count = 0;
    }
  }
}
