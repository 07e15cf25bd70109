package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.graph.build.GroupBuilder.PartitionDraft;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.IdIndex;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.Route;
import tessera.graph.layout.SourceBlock;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.StoredRows;

/**
 * The second pass over some of a partition's rows, on one thread. It gives each edge its source's
 * slot, and collects it with others of its kind. A collection is written when it is full or its
 * block ends.
 */
final class SourceBlockBuilder {
  /** Edges are taken so many at a time, because the JIT compiles a long loop twice. */
  static final int BATCH = 2048;

  /** A mirror's targets are sorted so many at a time. */
  private static final int MIRROR_TARGETS_SORTED = 1 << 18;

  /** Edges from the current block, by column. */
  private final class Edges {
    final long[] targets;
    final char[] slots;
    final double[] weights;
    int count;

    Edges(int capacity) {
      targets = new long[capacity];
      slots = new char[capacity];
      weights = new double[weighted ? capacity : 0];
    }

    int room() {
      return targets.length - count;
    }
  }

  private final GroupBuilder group;
  private final BlockSizes sizes;
  private final boolean weighted;
  private final boolean relativeWeights;
  private final int hubDegree;
  private final TargetBuckets buckets;
  private final TargetBuckets.Writer toBuckets;
  private final TargetSorter sorter;
  private final ListFinder lists;
  private final IdCounts targets = new IdCounts();

  /** The internal edges. Their targets are counted a batch at a time, and held as cells. */
  private final Edges uncounted;

  private final int[] batchCells = new int[BATCH];
  private final int[] internalCells;
  private final char[] internalSlots;
  private final double[] internalWeights;
  private int internalCount;

  private final Edges external;

  /** Edges to popular targets, each with its target's number. */
  private final Edges popular;

  private final int[] popularNumbers;

  /** By slot. */
  private final int[] handles;

  private final int[] batchHandles = new int[BATCH];
  private double[] scaledWeights = new double[0];

  // The distinct internal targets, with the sources first.
  private long[] rowIds = new long[0];
  private int[] rowCells = new int[0];
  private int[] isSink = new int[0];

  /** Where it is in a stretch, if in any. */
  private @Nullable Position position;

  /** Some consecutive blocks of a partition's sources, which one thread builds. */
  record Stretch(PartitionDraft partition, StoredRows rows, int firstBlock, int endBlock) {}

  private record Position(Stretch stretch, RowCursor rows, Block block) {}

  SourceBlockBuilder(GroupBuilder group, TargetBuckets buckets, int hubDegree, int threads) {
    this.group = group;
    this.buckets = buckets;
    this.hubDegree = hubDegree;
    sizes = group.sizes;
    weighted = group.weighs;
    relativeWeights = group.input.relativeWeights();
    toBuckets = buckets.new Writer(threads);
    sorter = new TargetSorter(weighted);
    long edges = group.partitions.stream().mapToLong(each -> each.sources().edges).max().orElse(0);
    int capacity = Math.clamp(edges, 1, sizes.sortedEdges());
    uncounted = new Edges(Math.min(BATCH, capacity));
    internalCells = new int[capacity];
    internalSlots = new char[capacity];
    internalWeights = new double[weighted ? capacity : 0];
    external = new Edges(Math.min(BATCH, capacity));
    popular = new Edges(buckets.popularIds.length > 1 ? capacity / 8 + external.room() : 0);
    popularNumbers = new int[popular.room()];
    handles = new int[Math.clamp(edges, 1, sizes.blockVertices())];
    lists = new ListFinder(handles.length, edges);
  }

  /** Turns to the next stretch. {@link #proceed} adds its blocks to the draft. */
  void begin(Stretch stretch) {
    // Only edges that values are sent along are kept apart by whether they lead to sinks.
    IdIndex sources =
        group.sendsAlong ? stretch.partition.sources().index() : new IdIndex(new long[0], 0);
    Block first = new Block(stretch.partition, stretch.firstBlock, sources);
    position = new Position(stretch, stretch.rows.from(first.least).open(true, () -> {}), first);
  }

  /** Goes on to the stretch's end. If the epoch ends first, the next can call this again. */
  void proceed(TaskThread thread) throws IOException {
    for (Position at = position; at != null; at = position) {
      thread.checkAborted();
      Optional<Block> next = at.rows.next() ? add(at.rows.batch(), at) : end(at.block);
      position = next.isEmpty() ? null : new Position(at.stretch, at.rows, next.get());
    }
  }

  /** Returns the block that goes on after these rows, unless the stretch has ended. */
  private Optional<Block> add(RowBatch batch, Position at) {
    Block block = at.block;
    int row = batch.firstRowFrom(block.least);
    while ((row = block.add(batch, row)) < batch.rows) {
      if (block.number + 1 == at.stretch.endBlock) {
        return end(block);
      }
      block.finish();
      block = new Block(block.partition, block.number + 1, block.sourceIds);
    }
    return Optional.of(block);
  }

  private static Optional<Block> end(Block last) {
    last.finish();
    Optional.ofNullable(last.partition.adjacency()).ifPresent(CsrEdges::flush);
    return Optional.empty();
  }

  /** Writes the external edges that are still held. */
  void flush() {
    toBuckets.flush();
  }

  /** Returns how many there are. */
  private int findHubs(int[] degrees, char[] hubSlots) {
    int hubs = 0;
    for (int each = 0; each < degrees.length; each++) {
      hubSlots[hubs] = (char) each;
      hubs += degrees[each] >= hubDegree ? 1 : 0;
    }
    return hubs;
  }

  private void giveHandles(char[] hubSlots, int hubs, int firstHub) {
    for (int hub = firstHub; hub < firstHub + hubs; hub++) {
      handles[hubSlots[hub - firstHub]] = group.external.handleOfHub(hub);
    }
  }

  private double[] scale(double[] weights, int from, int to, double factor) {
    scaledWeights = scaledWeights.length < to ? new double[weights.length] : scaledWeights;
    for (int edge = from; edge < to; edge++) {
      scaledWeights[edge] = weights[edge] * factor;
    }
    return scaledWeights;
  }

  /** The source block that is being built. */
  private final class Block {
    private final PartitionDraft partition;
    private final int number;
    private final long least;
    private final IdIndex sourceIds;
    private final int[] degrees;
    private final int mirrorDegree;
    private final @Nullable OutWeights outWeights;
    private final SourceBlock built;
    private final List<PartitionDraft.Rows> internalRows = new ArrayList<>();
    private int slot = -1;
    private long source;
    private long externalEdges;
    private @Nullable MirrorKeys mirror;

    /** Begins one of the partition's blocks, and gives its sources their handles. */
    Block(PartitionDraft partition, int number, IdIndex sourceIds) {
      this.partition = partition;
      this.number = number;
      this.sourceIds = sourceIds;
      Sources.Block sources = partition.sources().blocks.get(number);
      least = sources.first();
      degrees = sources.degrees().read(new int[0]);
      mirrorDegree = group.sendsAlong && !weighted ? sizes.mirrorDegree() : Integer.MAX_VALUE;
      var largest = sources.largestWeights();
      outWeights =
          largest == null ? null : new OutWeights(largest.read(new double[0]), relativeWeights);
      int tile = group.external.tiles.getAndIncrement();
      int firstHandle = TargetBuckets.handle(sizes.hubBlocks() + tile, 0);
      char[] hubSlots = new char[degrees.length];
      int hubs = findHubs(degrees, hubSlots);
      Arrays.setAll(handles, each -> firstHandle + each);
      lists.begin(degrees.length);
      int firstHub = group.external.hubs.getAndAdd(hubs);
      giveHandles(hubSlots, hubs, firstHub);
      hubSlots = Arrays.copyOf(hubSlots, hubs);
      built =
          new SourceBlock(
              tile,
              degrees.length,
              hubSlots,
              firstHub,
              /* firstPopular= */ 0,
              new ArrayList<>(),
              new ArrayList<>(),
              null,
              0);
    }

    /** Takes rows from this one on, and returns the first that belongs to the next block. */
    int add(RowBatch batch, int firstRow) {
      ListFinder.Output newList =
          (list, from, to) -> collect(list, batch.targets, batch.weights, from, to);
      for (int row = firstRow; row < batch.rows; row++) {
        int from = batch.starts[row];
        int to = batch.starts[row + 1];
        int unshared = from;
        if (from < to && (slot < 0 || source != batch.sources[row])) {
          if (slot + 1 == degrees.length) {
            return row;
          }
          finishMirror();
          source = batch.sources[row];
          slot++;
          if (degrees[slot] >= mirrorDegree) {
            mirror = new MirrorKeys();
          } else if (group.sendsAlong && !weighted) {
            unshared = lists.share(slot, batch.targets, from, to, newList);
          }
        }
        if (from < to) {
          addEdges(batch, from, unshared, to);
        }
      }
      return batch.rows;
    }

    void finish() {
      finishMirror();
      countInternal();
      writeInternal();
      distributeExternal();
      writePopular();
      partition
          .blocks()
          .put(
              number,
              new PartitionDraft.Block(
                  built.with(lists.finish(group.files().edges()), externalEdges),
                  outWeights == null ? null : outWeights.write(group.temporary),
                  internalRows));
      partition.sources().built();
    }

    private void addEdges(RowBatch batch, int first, int unshared, int end) {
      double[] weights = batch.weights;
      if (outWeights != null) {
        weights = relativeWeights ? scale(weights, first, end, outWeights.factor(slot)) : weights;
        outWeights.add(slot, weights, first, end);
      }
      if (partition.adjacency() != null) {
        partition.adjacency().append(source, batch.targets, weights, first, end);
      }
      if (group.needsTargets) {
        collect(slot, batch.targets, weights, unshared, end);
      }
    }

    private void collect(int sender, long[] ids, double[] weights, int first, int end) {
      Edges leaving = mirror == null ? external : mirror.edges;
      for (int from = first, to; from < end; from = to) {
        to = from + Math.min(end - from, Math.min(uncounted.room(), leaving.room()));
        separate(sender, ids, weights, from, to, leaving);
        if (uncounted.room() == 0) {
          countInternal();
        }
        if (leaving.room() == 0 && mirror != null) {
          mirror.write();
        } else if (leaving.room() == 0) {
          distributeExternal();
        }
      }
    }

    /** Has no branch: each edge is written to both collections, and counted in one. */
    private void separate(
        int sender, long[] ids, double[] weights, int from, int to, Edges leaving) {
      long least = partition.least();
      long span = partition.most() - least;
      int inside = uncounted.count;
      int outside = leaving.count;
      for (int edge = from; edge < to; edge++) {
        long target = ids[edge];
        uncounted.targets[inside] = target;
        uncounted.slots[inside] = (char) sender;
        leaving.targets[outside] = target;
        leaving.slots[outside] = (char) sender;
        if (weighted) {
          uncounted.weights[inside] = weights[edge];
          leaving.weights[outside] = weights[edge];
        }
        int leaves = Bits.isBelow(span, target - least);
        inside += 1 - leaves;
        outside += leaves;
      }
      uncounted.count = inside;
      leaving.count = outside;
    }

    private void countInternal() {
      int count = uncounted.count;
      if (internalCount + count > internalCells.length) {
        writeInternal();
      }
      if (internalCount == 0) {
        targets.reset(partition.least(), partition.most(), internalCells.length);
      }
      targets.add(uncounted.targets, count, batchCells);
      System.arraycopy(batchCells, 0, internalCells, internalCount, count);
      System.arraycopy(uncounted.slots, 0, internalSlots, internalCount, count);
      if (weighted) {
        System.arraycopy(uncounted.weights, 0, internalWeights, internalCount, count);
      }
      internalCount += count;
      uncounted.count = 0;
    }

    private void writeInternal() {
      int rows = targets.sort();
      int sourceRows = putSourcesFirst(rows);
      if (group.sendsAlong) {
        sorter.sortCounted(
            rows,
            rowCells,
            targets.values(),
            internalCells,
            internalSlots,
            internalWeights,
            internalCount);
      }
      writeRows(0, sourceRows, false);
      writeRows(sourceRows, rows, true);
      internalCount = 0;
    }

    /** Orders the sorted targets, and returns how many are sources. */
    private int putSourcesFirst(int rows) {
      if (rowIds.length < rows) {
        rowIds = new long[rows + rows / 2];
        rowCells = new int[rowIds.length];
        isSink = new int[rowIds.length];
      }
      long[] ids = targets.ids();
      int[] cells = targets.cells();
      sourceIds.indexesOf(ids, rows, isSink);
      int sourceRows = rows;
      for (int row = 0; row < rows; row++) {
        isSink[row] >>>= 31;
        sourceRows -= isSink[row];
      }
      for (int row = 0, sinksSoFar = 0; row < rows; sinksSoFar += isSink[row++]) {
        int at = row - sinksSoFar + (-isSink[row] & sourceRows + 2 * sinksSoFar - row);
        rowIds[at] = ids[row];
        rowCells[at] = cells[row];
      }
      return sourceRows;
    }

    private void writeRows(int first, int end, boolean toSinks) {
      for (int from = first; from < end; from += KeyBlock.MAX_KEYS) {
        int to = Math.min(end, from + KeyBlock.MAX_KEYS);
        internalRows.add(
            new PartitionDraft.Rows(
                IdBlock.write(rowIds, from, to, group.temporary),
                group.sendsAlong ? sorter.write(from, to, group.files().forEdges(toSinks)) : null,
                toSinks));
      }
    }

    private void distributeExternal() {
      if (popularNumbers.length > 0) {
        if (popular.room() <= external.count) {
          writePopular();
        }
        takePopular();
      }
      for (int edge = 0; edge < external.count; edge++) {
        batchHandles[edge] = handles[external.slots[edge]];
      }
      externalEdges += external.count;
      toBuckets.add(batchHandles, external.targets, external.weights, external.count);
      external.count = 0;
    }

    /** Moves the edges to popular targets out of the external ones, without a branch. */
    private void takePopular() {
      int taken = popular.count;
      int left = 0;
      for (int edge = 0; edge < external.count; edge++) {
        int number = buckets.popularNumber(external.targets[edge]);
        popularNumbers[taken] = number;
        popular.slots[taken] = external.slots[edge];
        external.slots[left] = external.slots[edge];
        external.targets[left] = external.targets[edge];
        if (weighted) {
          popular.weights[taken] = external.weights[edge];
          external.weights[left] = external.weights[edge];
        }
        int stays = (number - 1) >>> 31;
        left += stays;
        taken += 1 - stays;
      }
      popular.count = taken;
      external.count = left;
    }

    private void writePopular() {
      if (popular.count == 0) {
        return;
      }
      int rows = buckets.popularIds.length;
      sorter.sort(rows, popularNumbers, popular.slots, popular.weights, 0, popular.count);
      for (int number = 1; number < rows; number++) {
        if (sorter.edgesIn(number, number + 1) > 0) {
          buckets.popularUsed.accumulateAndGet(1L << number, (one, other) -> one | other);
        }
      }
      built.popularRows().add(sorter.write(0, rows, group.files().edges()));
      popular.count = 0;
    }

    private void finishMirror() {
      if (mirror != null) {
        mirror.write();
        built
            .mirrors()
            .add(new Mirror(slot, Route.forSingleValue(mirror.route, mirror.partitions.stream())));
        mirror = null;
      }
    }
  }

  /** The external edges of a mirrored source, whose targets become keys as they are. */
  private final class MirrorKeys {
    final Edges edges = new Edges(Math.min(sizes.mirrorDegree(), MIRROR_TARGETS_SORTED));
    final int route = group.external.routes.getAndIncrement();
    final BitSet partitions = new BitSet();

    void write() {
      Bits.sortUnsigned(edges.targets, edges.count);
      group
          .external
          .addKeys(edges.targets, edges.count, () -> route)
          .forEach(keys -> partitions.set(keys.partition()));
      edges.count = 0;
    }
  }
}
