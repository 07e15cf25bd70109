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
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;

/**
 * Makes one group of the members of complete ones, which it leaves as they are. Vertices and
 * internal edges stay in their blocks. External edges are read from a few target blocks at a time,
 * and written to new ones. Those blocks say which keys are sinks, so no other worker is asked.
 */
final class Regrouping {
  /** The place of a tile or hub whose partition is not wanted. */
  private static final long NOWHERE = -1;

  /**
   * An old group's external edges. A <em>place</em> is a handle in the new group (see {@link
   * TargetBuckets}).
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
  private final List<EdgePartition> members = new ArrayList<>();
  private final ExternalDraft into;
  private final List<OldBlock> blocks = new ArrayList<>();

  /** For one call, whose new blocks go to these files. */
  Regrouping(GraphInput input, BlockSizes sizes, Ranges ranges, GroupFiles files) {
    this.input = input;
    this.sizes = sizes;
    this.ranges = ranges;
    this.files = files;
    into = new ExternalDraft(sizes, ranges, () -> files);
  }

  /** One group of all members. */
  PartitionGroup join(List<PartitionGroup> from, TaskThreads threads) throws IOException {
    from.forEach(this::place);
    return build(threads);
  }

  private void place(PartitionGroup group) {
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
      double share = (double) member.edges() / (double) Math.max(1, group.edges());
      edges
          .popular()
          .forEach(each -> into.addPopular(each.id(), Math.round(share * (double) each.edges())));
      int firstPopular = into.popularRoutes.size();
      popularRoutesOf(member, edges).forEach(routes -> into.popularRoutes.add(copy(routes, old)));
      members.add(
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
              member.routing()));
    }
  }

  /** If the new group has no room for the block's hubs, they are hubs no more. */
  private SourceBlock place(SourceBlock block, OldGroup old, int firstPopular) {

    int tile = into.tiles.getAndIncrement();
    old.placesOfTiles[block.tile()] = TargetBuckets.handle(sizes.hubBlocks() + tile, 0);
    char[] hubs = block.hubSlots();
    boolean fit = into.hubs.get() + hubs.length <= sizes.hubBlocks() * sizes.blockVertices();
    int firstHub = into.hubs.getAndAdd(fit ? hubs.length : 0);
    for (int i = 0; i < hubs.length; i++) {
      old.placesOfHubs[block.firstHub() + i] =
          fit ? into.handleOfHub(firstHub + i) : old.placesOfTiles[block.tile()] + hubs[i];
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

  /** Gives the new group the keys of a single value, and returns its routes there. */
  private List<Route> copy(List<Route> routes, OldGroup old) {
    if (routes.isEmpty()) {
      return routes;
    }

    int number = into.routes.getAndIncrement();
    for (KeyBlock keys : old.keysOf(routes.getFirst())) {
      long[] ids = new long[keys.ids().count()];
      keys.ids().unpack(ids, 0);
      into.addKeys(ids, ids.length, () -> number);
    }
    return Route.forSingleValue(number, routes.stream().mapToInt(Route::partition).distinct());
  }

  private PartitionGroup build(TaskThreads threads) throws IOException {
    List<List<OldBlock>> batches = batches(sizes.sortedEdges());
    Map<Integer, Mover> movers = new ConcurrentHashMap<>();
    threads.forEach(
        batches.size(),
        (thread, item) ->
            movers.computeIfAbsent(thread.index(), _ -> new Mover()).move(item, batches.get(item)));
    if (!input.use().sendsAlong() && !input.undirected()) {
      threads.forEach(
          members.size(), (thread, item) -> new FollowedKeys(members.get(item)).find(thread));
    }
    return new PartitionGroup(
        into.identity(members.stream().mapToLong(EdgePartition::partition)),
        members,
        members.stream().mapToLong(EdgePartition::edges).sum(),
        into.complete(),
        files);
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

    void move(int number, List<OldBlock> batch) {
      int most = batch.stream().mapToInt(each -> each.block.edges()).sum();
      if (places.length < most) {
        places = new long[most + most / 8];
        targets = new long[places.length];
        weights = new double[weighted ? places.length : 0];
      }
      count = 0;
      batch.forEach(each -> read(each.group, each.block));
      if (count > 0) {
        into.targetBlocks.put(
            number, builder.buildAlike(edges(), batch.getFirst().block.toSinks(), into));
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

    private TargetBlockBuilder.Edges edges() {
      long least = -1;
      long most = 0;
      for (int at = 0; at < count; at++) {
        least = Bits.minUnsigned(least, targets[at]);
        most = Bits.maxUnsigned(most, targets[at]);
      }
      return new TargetBlockBuilder.Edges(
          count,
          least,
          most,
          (handles, ids, factors, _) -> {
            for (int at = 0; at < count; at++) {
              handles[at] = (int) places[at];
              ids[at] = targets[at];
              if (weighted) {
                factors[at] = weights[at];
              }
            }
          });
    }
  }

  /** Finds the keys of a partition whose edges are only followed, and so are in no target block. */
  private final class FollowedKeys implements Graph.EdgeVisitor {
    private final EdgePartition partition;
    private long[] ids = {};
    private int count;

    FollowedKeys(EdgePartition partition) {
      this.partition = partition;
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
