package tessera.graph.rows;

import java.util.function.Consumer;

/**
 * Turns rows in any order into blocks that are each sorted: the first phase of an external sort.
 * While the sources ascend, a block is passed on as soon as it is full, and nothing is sorted.
 * Otherwise rows collect in a bounded buffer, which is sorted into a run of blocks. One thread uses
 * an instance many times.
 */
final class RunWriter {
  /** A merge holds one block of each run, so only blocks that needed no sorting are large. */
  private static final int SORTED_INPUT_BLOCKS = 3;

  /** A block at the end of a partition's range is fetched by two, so each gets several of a run. */
  private static final int BLOCKS_PER_PARTITION = 4;

  private static final int MIN_BLOCK_SIZE = 512;

  /** Sending a block costs as much as a few kilobytes, and a crawl's rows take a byte an edge. */
  private static final int MIN_SORTED_BLOCK_SIZE = 3072;

  private final RowLimits limits;
  private final int partitions;
  private final RowSorter sorter;
  private final RowBatch buffer;

  private final RowBatch block;

  /** Whether the sources in the buffer ascend strictly. */
  private boolean ascending = true;

  RunWriter(RowLimits limits, boolean weighted, int partitions) {
    this.limits = limits;
    this.partitions = partitions;
    sorter = new RowSorter(weighted);
    buffer = new RowBatch(weighted);

    block = new RowBatch(weighted);
  }

  /** Adds one or more rows. */
  void add(RowBatch rows, Consumer<RowBatch> blocks) {
    int checked = Math.max(1, buffer.rows);
    buffer.addRows(rows, 0, rows.rows);
    for (int row = checked; ascending && row < buffer.rows; row++) {
      ascending = Long.compareUnsigned(buffer.sources[row - 1], buffer.sources[row]) < 0;
    }
    if (buffer.size()
        >= (ascending ? SORTED_INPUT_BLOCKS * limits.blockSize() : limits.sortSize())) {
      flush(blocks);
    }
  }

  /** Passes on one or more sorted rows, past the buffer. */
  void passOn(RowBatch sorted, long runSize, Consumer<RowBatch> blocks) {
    sorted.cut(blockSizeOf(runSize), block, blocks);
  }

  /** A block is read whole, although it is trimmed for sending, so it is less than a piece. */
  int blockSizeOf(long runSize) {
    long half = Math.max(MIN_SORTED_BLOCK_SIZE, runSize / partitions / 2);
    return (int) Math.min(half, 2L * SORTED_INPUT_BLOCKS * limits.blockSize());
  }

  /** Passes on all that the buffer holds. */
  void flush(Consumer<RowBatch> blocks) {

    if (!ascending && buffer.rows > 0) {
      RowBatch sorted = sorter.sort(buffer);
      int size = Math.max(MIN_BLOCK_SIZE, sorted.size() / partitions / BLOCKS_PER_PARTITION);
      sorted.cut(0, sorted.rows, Math.min(size, limits.blockSize()), block, blocks);
    } else if (buffer.rows > 0) {
      passOn(buffer, Long.MAX_VALUE, blocks);
    }
    buffer.clear();
    ascending = true;
  }
}
