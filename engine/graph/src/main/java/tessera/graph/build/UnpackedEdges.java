package tessera.graph.build;

import java.util.Arrays;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;

/**
 * Edges of one partition by column, with the internal ones apart from the external ones. Sources
 * and internal targets are held as their cells in an {@link IdCounts}, so that a counting sort need
 * not unpack the edges and look up their ids again for its second pass.
 */
final class UnpackedEdges {
  /** The most that an edge takes. */
  static final int EDGE_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private static final int BATCH = EdgeBatch.CAPACITY;

  /** Finds the cells of ids: {@link IdCounts#add} or {@link IdCounts#find}. */
  @FunctionalInterface
  interface Cells {
    void of(long[] ids, int count, int[] cells);
  }

  int internal;
  int[] internalSources = new int[BATCH];
  int[] internalTargets = new int[BATCH];
  long[] internalWeights = new long[BATCH];

  int external;
  int[] externalSources = new int[BATCH];
  long[] externalTargets = new long[BATCH];
  long[] externalWeights = new long[BATCH];

  private final boolean weighted;
  private final int[] cells = new int[BATCH];
  private final long[] ids = new long[BATCH];

  /** Positions in a batch: of its internal edges, and of its external ones. */
  private final int[] inside = new int[BATCH];

  private final int[] outside = new int[BATCH];

  UnpackedEdges(boolean weighted) {
    this.weighted = weighted;
  }

  void clear() {
    internal = 0;
    external = 0;
  }

  void add(EdgeBatch batch, PartitionDraft partition, Cells sources, Cells targets) {
    reserve();
    int insideCount = classify(batch, partition.least, partition.most - partition.least);
    int outsideCount = batch.count - insideCount;
    sources.of(batch.sources, batch.count, cells);
    gather(batch.targets, inside, insideCount, internalSources, internal, ids, 0);
    gather(
        batch.targets, outside, outsideCount, externalSources, external, externalTargets, external);
    targets.of(ids, insideCount, cells);
    System.arraycopy(cells, 0, internalTargets, internal, insideCount);
    if (weighted) {
      gatherWeights(batch.weights, inside, insideCount, internalWeights, internal);
      gatherWeights(batch.weights, outside, outsideCount, externalWeights, external);
    }
    internal += insideCount;
    external += outsideCount;
  }

  /** Lists the internal and external edges without a branch. Returns how many are internal. */
  private int classify(EdgeBatch batch, long least, long span) {
    long[] targets = batch.targets;
    int count = 0;
    for (int i = 0; i < batch.count; i++) {
      inside[count] = i;
      outside[i - count] = i;
      count += 1 - Bits.isBelow(span, targets[i] - least);
    }
    return count;
  }

  private void gather(
      long[] targets,
      int[] positions,
      int count,
      int[] toSources,
      int firstSource,
      long[] toTargets,
      int firstTarget) {
    for (int i = 0; i < count; i++) {
      toSources[firstSource + i] = cells[positions[i]];
      toTargets[firstTarget + i] = targets[positions[i]];
    }
  }

  private static void gatherWeights(long[] weights, int[] positions, int count, long[] to, int at) {
    for (int i = 0; i < count; i++) {
      to[at + i] = weights[positions[i]];
    }
  }

  private void reserve() {
    if (internalSources.length < internal + BATCH) {
      int length = internal + internal / 2 + BATCH;
      internalSources = Arrays.copyOf(internalSources, length);
      internalTargets = Arrays.copyOf(internalTargets, length);
      internalWeights = Arrays.copyOf(internalWeights, weighted ? length : 0);
    }
    if (externalSources.length < external + BATCH) {
      int length = external + external / 2 + BATCH;
      externalSources = Arrays.copyOf(externalSources, length);
      externalTargets = Arrays.copyOf(externalTargets, length);
      externalWeights = Arrays.copyOf(externalWeights, weighted ? length : 0);
    }
  }
}
