package tessera.graph.rows;

import tessera.protocol.Placement;

/**
 * The bounds on the memory for rows. Sizes are for one thread, in the unit of {@link
 * RowBatch#size}.
 *
 * @param sortSize how much is sorted at once
 * @param residentBytes how many bytes of blocks may stay on the heap, of those that are read and
 *     again of those that are received or merged. Fresh pages of a file cost more than the heap's
 */
public record RowLimits(int sortSize, long residentBytes, int threads) {
  /** Two batches and a radix sort's arrays, twice over for reversed edges, with room to grow. */
  private static final int BYTES_PER_UNIT = 96;

  /** Beyond this the buffers leave the processor's cache, and sorting slows down. */
  private static final int MAX_SORT_SIZE = 1 << 21;

  /** The buffers of all threads take at most a quarter of the heap. */
  public static RowLimits of(Placement.Machine machine) {
    long bytes = machine.heapBytes() / 4 / machine.threads();
    return new RowLimits(
        Math.clamp(bytes / BYTES_PER_UNIT, 256, MAX_SORT_SIZE),
        machine.heapBytes() / 10,
        machine.threads());
  }

  /** The size of a block of a run. */
  int blockSize() {
    return Math.min(4096, sortSize / 32);
  }

  /** How much a merge sorts at once. */
  int windowSize() {
    return Math.min(1 << 16, sortSize / 8);
  }

  /** How much a merge may hold of blocks that it has begun. */
  long mergeSize() {
    return 3L * sortSize;
  }
}
