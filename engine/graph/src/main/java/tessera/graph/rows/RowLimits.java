package tessera.graph.rows;

import tessera.graph.layout.MemoryBudget;
import tessera.protocol.Placement;

/**
 * The bounds on the memory for rows. Sizes are for one thread, in the unit of {@link
 * RowBatch#size}.
 *
 * @param sortSize how much is sorted at once
 * @param threads how many may write or merge rows at once
 */
public record RowLimits(int sortSize, int threads) {
  /**
   * A merge needs the most: its last window takes all that is open, so it holds {@link #mergeSize}
   * three times, with weights and room to grow.
   */
  private static final int BYTES_PER_UNIT = 192;

  /** Beyond this the buffers leave the processor's cache, and sorting slows down. */
  private static final int MAX_SORT_SIZE = 1 << 21;

  /** The buffers of all threads take at most a quarter of the heap. */
  public static RowLimits of(Placement.Machine machine) {
    int threads = Math.min(machine.threads(), MemoryBudget.loadingThreads(machine.heapBytes()));
    long bytes = machine.heapBytes() / 4 / threads;
    return new RowLimits(Math.clamp(bytes / BYTES_PER_UNIT, 256, MAX_SORT_SIZE), threads);
  }

  /** The size of a block of a run. */
  int blockSize() {
    return Math.min(4096, sortSize / 32);
  }

  /** What a merge holds beside the bytes and the outline of a block that stays encoded. */
  int readerSize() {
    return Math.max(8, blockSize() / 8);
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
