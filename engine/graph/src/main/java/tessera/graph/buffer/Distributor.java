package tessera.graph.buffer;

import tessera.graph.ids.Boundaries;

/**
 * One thread's part in a distribution sort: collects edges by the interval of ids that one of their
 * ends falls in, and passes each interval's on in packed batches.
 */
public final class Distributor {
  private static final int MOST_HELD_EDGES = 1 << 19;
  private static final int LEAST_CAPACITY = 16;

  /** Takes a batch of one interval's edges, which is valid only during the call. */
  @FunctionalInterface
  public interface Output {
    void accept(int interval, PackedEdges batch);
  }

  private final Boundaries intervals;
  private final boolean weighted;
  private final int capacity;
  private final long[] sources;
  private final long[] targets;
  private final long[] weights;
  private final int[] counts;
  private final int[] intervalOf = new int[EdgeBatch.CAPACITY];
  private final PackedEdges packed;

  public Distributor(Boundaries intervals, boolean weighted, long expectedEdges) {
    this.intervals = intervals;
    this.weighted = weighted;
    counts = new int[intervals.count()];
    capacity =
        Math.clamp(
            Math.min(expectedEdges, MOST_HELD_EDGES) / counts.length,
            LEAST_CAPACITY,
            EdgeBatch.CAPACITY);
    sources = new long[counts.length * capacity];
    targets = new long[sources.length];
    weights = new long[weighted ? sources.length : 0];
    packed = PackedEdges.blank(weighted);
  }

  /** Adds a batch. The keys are its sources or its targets. */
  public void add(EdgeBatch batch, long[] keys, Output output) {
    intervals.floors(keys, batch.count, intervalOf);
    for (int next = 0; next < batch.count; ) {
      next = addUntilFull(batch, next);
      if (counts[intervalOf[next - 1]] == capacity) {
        flush(intervalOf[next - 1], output);
      }
    }
  }

  /** Passes on all that is still held. */
  public void flush(Output output) {
    for (int interval = 0; interval < counts.length; interval++) {
      if (counts[interval] > 0) {
        flush(interval, output);
      }
    }
  }

  /** Returns the position after the last edge added. */
  private int addUntilFull(EdgeBatch batch, int from) {
    for (int i = from; i < batch.count; i++) {
      int interval = intervalOf[i];
      int held = counts[interval]++;
      int at = interval * capacity + held;
      sources[at] = batch.sources[i];
      targets[at] = batch.targets[i];
      if (weighted) {
        weights[at] = batch.weights[i];
      }
      if (held + 1 == capacity) {
        return i + 1;
      }
    }
    return batch.count;
  }

  private void flush(int interval, Output output) {
    packed.pack(sources, targets, weights, interval * capacity, counts[interval]);
    counts[interval] = 0;
    output.accept(interval, packed);
  }
}
