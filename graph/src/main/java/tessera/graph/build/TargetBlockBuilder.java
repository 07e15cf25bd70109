package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.IdCounts;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.TargetBlock;

/**
 * One thread's means of making target blocks. It numbers a bucket's targets, and then does one
 * counting sort by target block and source block.
 */
final class TargetBlockBuilder {
  private final BuildContext context;
  private final int hubBlocks;

  /** Those of hubs, and then the tiles. */
  private final int sourceBlocks;

  private final boolean weighted;
  private final IdCounts keys = new IdCounts();
  private final RowSorter hubRows;
  private final EdgeBatch batch = new EdgeBatch();
  private final int[] batchCells = new int[EdgeBatch.CAPACITY];

  // The bucket's edges as they came.
  private int count;
  private int[] handles = new int[0];
  private double[] weights = new double[0];

  /** At first the target's cell; then its block, times 2^16, plus its number there. */
  private int[] targets = new int[0];

  // The same, sorted.
  private char[] sortedSlots = new char[0];
  private char[] sortedTargets = new char[0];
  private double[] sortedWeights = new double[0];

  TargetBlockBuilder(BuildContext context, int tiles) {
    this.context = context;
    hubBlocks = context.sizes().hubBlocks();
    sourceBlocks = hubBlocks + tiles;
    weighted = context.weighs();
    hubRows = new RowSorter(weighted);
  }

  /** Drains a bucket into blocks, in the order of their keys. */
  List<TargetBlock> build(TargetBuckets external, int bucket, TaskThread thread) {
    EdgeBuffer edges = external.buckets.get(bucket);
    reserve(Math.toIntExact(edges.edges()));
    keys.reset(external.least(bucket), external.most(bucket), edges.edges());
    count = 0;
    edges.drain(thread, this::read);
    int distinct = keys.sort();
    int blocks = Math.ceilDiv(distinct, context.sizes().blockVertices());
    int[] firstKeys = new int[blocks + 1];
    Arrays.setAll(firstKeys, block -> (int) ((long) block * distinct / Math.max(1, blocks)));
    if (!context.sendsAlong()) {
      // Only the keys are needed, to tell their owners which vertices there are.
      count = 0;
    }
    numberTargets(firstKeys);
    int[] starts = sort(blocks);
    List<TargetBlock> built = new ArrayList<>();
    for (int block = 0; block < blocks; block++) {
      built.add(block(starts, block * sourceBlocks, firstKeys[block], firstKeys[block + 1]));
    }
    return built;
  }

  private void read(PackedEdges packed) {
    packed.unpack(batch);
    keys.add(batch.targets, batch.count, batchCells);
    System.arraycopy(batchCells, 0, targets, count, batch.count);
    for (int i = 0; i < batch.count; i++) {
      handles[count + i] = (int) batch.sources[i];
    }
    for (int i = 0; weighted && i < batch.count; i++) {
      weights[count + i] = Double.longBitsToDouble(batch.weights[i]);
    }
    count += batch.count;
  }

  private void numberTargets(int[] firstKeys) {
    int[] values = keys.values();
    int[] cells = keys.cells();
    for (int block = 0; block + 1 < firstKeys.length; block++) {
      int offset = TargetBuckets.handle(block, 0) - firstKeys[block];
      for (int key = firstKeys[block]; key < firstKeys[block + 1]; key++) {
        values[cells[key]] = offset + key;
      }
    }
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = values[targets[edge]];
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
        KeyBlock.cut(keys.ids(), fromKey, toKey, context.ranges()),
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
