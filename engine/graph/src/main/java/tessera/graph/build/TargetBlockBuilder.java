package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.RadixSort;
import tessera.graph.layout.CharArena;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.TargetBlock;

/**
 * Makes target blocks on one thread. It numbers a bucket's targets, and then does one counting sort
 * by target block and source block. Targets that fill their range of ids are numbered by counting.
 * Others are sorted, because counting them would miss the cache for nearly every edge.
 */
final class TargetBlockBuilder {
  /** Targets are counted if their range has at most this many ids for each edge. */
  private static final int MAX_COUNTED_IDS_PER_EDGE = 4;

  private final BuildContext context;
  private final int hubBlocks;

  /** Those of hubs, and then the tiles. */
  private final int sourceBlocks;

  private final boolean weighted;
  private final IdCounts counts = new IdCounts();
  private final RadixSort radix = new RadixSort();
  private final RowSorter hubRows;
  private final EdgeBatch batch = new EdgeBatch();
  private final int[] batchCells = new int[EdgeBatch.CAPACITY];

  // The bucket's edges as they came.
  private int count;
  private int[] handles = new int[0];
  private double[] weights = new double[0];

  /** At first the target's rank; then its block, times 2^16, plus its number there. */
  private int[] targets = new int[0];

  /** The distinct targets, ascending. */
  private long[] keys = new long[0];

  // Only for targets that are sorted: their ids, and the edge that each belongs to.
  private long[] targetIds = new long[0];
  private int[] origins = new int[0];

  // The edges, sorted.
  private char[] sortedSlots = new char[0];
  private char[] sortedTargets = new char[0];
  private double[] sortedWeights = new double[0];

  TargetBlockBuilder(BuildContext context, int tiles, CharArena arena) {
    this.context = context;
    hubBlocks = context.sizes().hubBlocks();
    sourceBlocks = hubBlocks + tiles;
    weighted = context.weighs();
    hubRows = new RowSorter(weighted, arena);
  }

  /** Drains a bucket into blocks, in the order of their keys. */
  List<TargetBlock> build(TargetBuckets external, int bucket, TaskThread thread) {
    EdgeBuffer edges = external.buckets.get(bucket);
    reserve(Math.toIntExact(edges.edges()));
    count = 0;
    long span = external.most(bucket) - external.least(bucket);
    int distinct =
        Long.compareUnsigned(span, MAX_COUNTED_IDS_PER_EDGE * edges.edges()) < 0
            ? rankByCounting(edges, external.least(bucket), external.most(bucket), thread)
            : rankBySorting(edges, thread);

    int blocks = Math.ceilDiv(distinct, context.sizes().blockVertices());
    int blockKeys = Math.ceilDiv(distinct, Math.max(1, blocks));

    if (!context.sendsAlong()) {
      // Only the keys are needed, to tell their owners which vertices there are.
      count = 0;
    }
    numberTargets(blockKeys);
    int[] starts = sort(blocks);
    List<TargetBlock> built = new ArrayList<>();
    for (int block = 0; block < blocks; block++) {
      int firstKey = block * blockKeys;
      built.add(
          block(starts, block * sourceBlocks, firstKey, Math.min(distinct, firstKey + blockKeys)));
    }
    return built;
  }

  /** Leaves each target's rank among the {@link #keys}, and returns how many those are. */
  private int rankByCounting(EdgeBuffer edges, long least, long most, TaskThread thread) {
    counts.reset(least, most, edges.edges());
    edges.drain(
        thread,
        packed -> {
          packed.unpack(batch);
          counts.add(batch.targets, batch.count, batchCells);
          System.arraycopy(batchCells, 0, targets, count, batch.count);
          addSources();
        });
    int distinct = counts.rank();
    keys = counts.ids();
    int[] ranks = counts.values();
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = ranks[targets[edge]];
    }
    return distinct;
  }

  /** As {@link #rankByCounting}. */
  private int rankBySorting(EdgeBuffer edges, TaskThread thread) {
    if (targetIds.length < edges.edges()) {
      targetIds = new long[handles.length];
      origins = new int[handles.length];
    }
    edges.drain(
        thread,
        packed -> {
          packed.unpack(batch);
          System.arraycopy(batch.targets, 0, targetIds, count, batch.count);
          for (int edge = count; edge < count + batch.count; edge++) {
            origins[edge] = edge;
          }
          addSources();
        });
    radix.sort(targetIds, origins, count);
    keys = targetIds;
    return count == 0 ? 0 : rankSorted();
  }

  /** Removes the repeats from the sorted ids, without a branch. */
  private int rankSorted() {
    long[] ids = targetIds;
    long previous = ids[0];
    int rank = 0;
    for (int i = 0; i < count; i++) {
      rank += Bits.isBelow(previous, ids[i]);
      previous = ids[i];
      ids[rank] = previous;
      targets[origins[i]] = rank;
    }
    return rank + 1;
  }

  private void addSources() {

    for (int i = 0; i < batch.count; i++) {
      handles[count + i] = (int) batch.sources[i];
    }
    for (int i = 0; weighted && i < batch.count; i++) {
      weights[count + i] = Double.longBitsToDouble(batch.weights[i]);
    }
    count += batch.count;
  }

  private void numberTargets(int blockKeys) {
    for (int edge = 0; edge < count; edge++) {
      int block = targets[edge] / blockKeys;
      targets[edge] += (block << Character.SIZE) - block * blockKeys;
    }
  }

  /** Returns where the edges begin for each pair of a target block and a source block. */
  private int[] sort(int blocks) {
    int[] starts = new int[blocks * sourceBlocks + 1];
    for (int edge = 0; edge < count; edge++) {
      starts[pairOf(edge) + 1]++;
    }
    for (int pair = 1; pair < starts.length; pair++) {
      starts[pair] += starts[pair - 1];
    }
    scatter(starts.clone());
    return starts;
  }

  private void scatter(int[] cursors) {
    for (int edge = 0; edge < count; edge++) {
      int at = cursors[pairOf(edge)]++;
      sortedSlots[at] = (char) handles[edge];
      sortedTargets[at] = (char) targets[edge];
      if (weighted) {
        sortedWeights[at] = weights[edge];
      }
    }
  }

  private int pairOf(int edge) {
    return (targets[edge] >>> Character.SIZE) * sourceBlocks + (handles[edge] >>> Character.SIZE);
  }

  private TargetBlock block(int[] starts, int firstPair, int fromKey, int toKey) {
    List<List<GroupedRows>> fromHubs = new ArrayList<>();
    for (int pair = firstPair; pair < firstPair + hubBlocks; pair++) {
      fromHubs.add(group(starts[pair], starts[pair + 1], toKey - fromKey));
    }
    int from = starts[firstPair + hubBlocks];
    int to = starts[firstPair + sourceBlocks];
    int[] tileStarts = new int[context.sendsAlong() ? sourceBlocks - hubBlocks + 1 : 0];
    Arrays.setAll(tileStarts, tile -> starts[firstPair + hubBlocks + tile] - from);
    return new TargetBlock(
        KeyBlock.cut(keys, fromKey, toKey, context.ranges()),
        tileStarts,
        Arrays.copyOfRange(sortedSlots, from, to),
        Arrays.copyOfRange(sortedTargets, from, to),
        weighted ? Arrays.copyOfRange(sortedWeights, from, to) : null,
        fromHubs);
  }

  private List<GroupedRows> group(int from, int to, int rows) {
    List<GroupedRows> grouped = new ArrayList<>();
    if (from < to) {
      hubRows.sort(rows, sortedTargets, sortedSlots, sortedWeights, from, to);
      for (int row = 0; row < rows; row += GroupedRows.MAX_ROWS) {
        grouped.add(hubRows.group(row, Math.min(rows, row + GroupedRows.MAX_ROWS)));
      }
    }
    return grouped;
  }

  private void reserve(int edges) {
    if (handles.length < edges) {
      int length = edges + edges / 4;
      handles = new int[length];
      targets = new int[length];
      weights = new double[weighted ? length : 0];
      sortedSlots = new char[length];
      sortedTargets = new char[length];
      sortedWeights = new double[weights.length];
    }
  }
}
