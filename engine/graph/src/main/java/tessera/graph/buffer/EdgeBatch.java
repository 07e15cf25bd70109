package tessera.graph.buffer;

/** A few edges, by column. Weights are the bits of doubles, and mean nothing if there are none. */
public final class EdgeBatch {
  public static final int CAPACITY = 256;

  public final long[] sources = new long[CAPACITY];
  public final long[] targets = new long[CAPACITY];
  public final long[] weights = new long[CAPACITY];
  public int count;

  /** Becomes the edges at the first {@code chosen} of these positions in another batch. */
  public void select(EdgeBatch from, int[] positions, int chosen) {
    for (int i = 0; i < chosen; i++) {
      int at = positions[i];
      sources[i] = from.sources[at];
      targets[i] = from.targets[at];
      weights[i] = from.weights[at];
    }
    count = chosen;
  }
}
