package tessera.graph.rows;

import static tessera.graph.rows.RowSample.hash;
import static tessera.graph.rows.RowSample.isSampled;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tessera.graph.ids.Bits;

/**
 * Draws one task's {@link RowSample}. Both samples halve their rate whenever they are full, so the
 * size of the input need not be known.
 */
final class RowSampler {
  private static final int CAPACITY = 1 << 11;

  /** Few vertices with many edges would otherwise all be in the sample, and looked up for each. */
  private static final int MAX_SHIFT_DIFFERENCE = 2;

  private long least = -1;
  private long most;
  private long allRows;
  private long allEdges;
  private boolean hasWeights;

  /** One edge in every {@code 1 << edgeShift}. */
  private final long[] sources = new long[CAPACITY];

  private final long[] targets = new long[CAPACITY];
  private int edgeCount;
  private int edgeShift;
  private long edgesToSkip;

  /** One vertex in every {@code 1 << vertexShift}, and a source that mentions it. */
  private final Map<Long, Long> vertices = new HashMap<>();

  private int vertexShift;

  /**
   * A direct-mapped cache of ids and their sources' ranks, which spares most updates of the map.
   */
  private final long[] cachedIds = new long[CAPACITY];

  private final long[] cachedRanks = new long[CAPACITY];

  RowSampler() {
    Arrays.fill(cachedRanks, Long.MAX_VALUE);
  }

  RowSample finish(Optional<Long> firstSource) {
    long[] ids = vertices.keySet().stream().mapToLong(Long::longValue).toArray();
    return new RowSample(
        new Extent(least, most),
        firstSource,
        allRows,
        allEdges,
        hasWeights,
        edgeShift,
        Arrays.copyOf(sources, edgeCount),
        Arrays.copyOf(targets, edgeCount),
        vertexShift,
        ids,
        vertices.values().stream().mapToLong(Long::longValue).toArray());
  }

  /** Takes a sorted batch. Ids that are to be removed need not be vertices, and are not sampled. */
  void add(RowBatch batch, int precedence) {
    int edges = batch.edges();
    allRows += batch.rows;
    allEdges += edges;
    least = Bits.minUnsigned(least, batch.sources[0]);
    least = Bits.minUnsigned(least, Bits.minUnsigned(batch.targets, 0, edges));
    most = Bits.maxUnsigned(most, batch.sources[batch.rows - 1]);
    most = Bits.maxUnsigned(most, Bits.maxUnsigned(batch.targets, 0, edges));
    hasWeights = hasWeights || RowBlocks.hasWeights(batch);
    if (precedence == StoredBlock.REMOVAL) {
      return;
    }

    long edge = edgesToSkip;
    for (; edge < edges; edge += stepToNextEdge()) {
      addEdge(sourceOf(batch, (int) edge), batch.targets[(int) edge]);
    }
    edgesToSkip = edge - edges;
    for (int i = 0; (i = nextSampled(batch.sources, i, batch.rows)) < batch.rows; i++) {
      addVertex(batch.sources[i], batch.sources[i]);
    }
    for (int i = 0; (i = nextSampled(batch.targets, i, edges)) < edges; i++) {
      addVertex(batch.targets[i], sourceOf(batch, i));
    }
  }

  /**
   * The step varies a little, so that runs of equal length are not all sampled at the same places.
   */
  private long stepToNextEdge() {
    long step = 1L << edgeShift;
    return step - step / 4 + Long.remainderUnsigned(hash(edgeCount), step / 4 * 2 + 1);
  }

  private int nextSampled(long[] ids, int from, int to) {
    long mustBeZero = ~(-1L >>> vertexShift);
    int i = from;
    while (i < to && (hash(ids[i]) & mustBeZero) != 0) {
      i++;
    }
    return i;
  }

  private void addEdge(long source, long target) {
    targets[edgeCount] = target;
    sources[edgeCount++] = source;
    if (edgeCount == CAPACITY) {
      edgeCount /= 2;
      edgeShift++;
      for (int i = 0; i < edgeCount; i++) {
        sources[i] = sources[2 * i + 1];
        targets[i] = targets[2 * i + 1];
      }
    }
  }

  private void addVertex(long id, long source) {
    int slot = (int) id & (CAPACITY - 1);
    long rank = hash(source ^ id);
    if ((cachedIds[slot] != id || rank <= cachedRanks[slot]) && isSampled(id, vertexShift)) {
      cachedIds[slot] = id;
      cachedRanks[slot] = rank;
      vertices.merge(id, source, (one, other) -> hash(one ^ id) <= hash(other ^ id) ? one : other);
    }
    while (vertices.size() > CAPACITY || vertexShift < edgeShift - MAX_SHIFT_DIFFERENCE) {
      vertexShift++;
      vertices.keySet().removeIf(each -> !isSampled(each, vertexShift));
    }
  }

  private static long sourceOf(RowBatch batch, int edge) {
    int low = 0;
    for (int high = batch.rows - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (batch.starts[middle] <= edge) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return batch.sources[low];
  }
}
