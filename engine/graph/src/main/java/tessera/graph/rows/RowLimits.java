package tessera.graph.rows;

import tessera.protocol.Placement;

/**
 * The bounds on one thread's buffers, in the unit of {@link RowBatch#size}.
 *
 * @param sortSize how much is sorted at once
 */
public record RowLimits(int sortSize) {
  /** Two batches and a radix sort's arrays, twice over for reversed edges, with room to grow. */
  private static final int BYTES_PER_UNIT = 96;

  /** Beyond this the buffers leave the processor's cache, and sorting slows down. */
  private static final int MAX_SORT_SIZE = 1 << 21;

  /** The buffers of all threads take at most a quarter of the heap. */
  public static RowLimits of(Placement.Machine machine) {
    long bytes = machine.heapBytes() / 4 / machine.threads();
    return new RowLimits(Math.clamp(bytes / BYTES_PER_UNIT, 256, MAX_SORT_SIZE));
  }

  /** The size of a block of a run. */
  int blockSize() {
    return Math.min(4096, sortSize / 32);
  }

  /** How much a merge sorts at once. */
  int windowSize() {
    return Math.min(1 << 17, sortSize);
  }

  /** How much a merge may hold of blocks that it has begun. */
  long mergeSize() {
    return 4L * sortSize;
  }
}
