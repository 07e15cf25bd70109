package tessera.graph.rows;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToIntFunction;
import tessera.core.step.TaskThread;

/**
 * Merges blocks into one ascending stream: the second phase of an external sort. Long rows take a
 * {@link HeapMerge}, whose cost is mostly by the row, and short ones a {@link WindowMerge}.
 *
 * <p>Its buffers take megabytes, and fresh memory is slow to touch, so one thread uses an instance
 * for one merge after another.
 */
final class RowMerge {
  static final Comparator<StoredBlock> ORDER =
      Comparator.comparing(StoredBlock::first, Long::compareUnsigned)
          .thenComparing(StoredBlock::last, Long::compareUnsigned);

  /** What is counted as one unit of size, of a block that stays encoded. */
  private static final int BYTES_PER_UNIT = 32;

  private static final int OUTLINE_BYTES_PER_ROW = 20;

  /**
   * What to merge.
   *
   * @param blocks in {@link #ORDER}
   * @param ids for each block whose rows have positions in place of ids, the ascending ids. All its
   *     rows must be wanted, and its first and last source be given as ids
   * @param wanted other sources' rows are left out
   */
  record Input(List<StoredBlock> blocks, Map<StoredBlock, long[]> ids, Extent wanted) {}

  /** It reads only local files. */
  interface Cursor extends RowCursor {
    @Override
    boolean next();
  }

  private final RowLimits limits;
  private final HeapMerge ofLongRows;
  private final WindowMerge ofShortRows;

  RowMerge(RowLimits limits, boolean weighted) {
    this.limits = limits;
    ofLongRows = new HeapMerge(weighted);
    ofShortRows = new WindowMerge(limits, weighted);
  }

  /**
   * The stream of the last call must have ended.
   *
   * @param batchSize the size that the caller would cut larger batches to
   */
  Cursor open(Input input, int batchSize, TaskThread thread) {
    long rows = input.blocks.stream().mapToLong(StoredBlock::rows).sum();
    long edges = input.blocks.stream().mapToLong(StoredBlock::edges).sum();
    return RowSorter.areShort(rows, edges)
            && overlap(input.blocks, StoredBlock::size) <= limits.mergeSize()
        ? ofShortRows.open(input, thread)
        : ofLongRows.open(input, batchSize, thread);
  }

  /** What a merge holds of a block that it has begun, in the unit of {@link RowBatch#size}. */
  static int heldSize(StoredBlock block, RowLimits limits) {
    int encoded = block.bytes().length() + OUTLINE_BYTES_PER_ROW * block.rows();
    // Small blocks of short rows are worth the room to be decoded whole.
    return RowSorter.areShort(block.rows(), block.edges()) && block.size() <= limits.blockSize()
        ? block.size()
        : Math.min(block.size(), limits.readerSize() + encoded / BYTES_PER_UNIT);
  }

  /** The most that a merge holds at once of these blocks, which are in {@link #ORDER}. */
  static long overlap(List<StoredBlock> blocks, RowLimits limits) {
    return overlap(blocks, block -> heldSize(block, limits));
  }

  private static long overlap(List<StoredBlock> blocks, ToIntFunction<StoredBlock> sizeOf) {
    Queue<StoredBlock> open =
        new PriorityQueue<>(Comparator.comparing(StoredBlock::last, Long::compareUnsigned));
    long size = 0;
    long greatest = 0;
    for (StoredBlock block : blocks) {
      while (!open.isEmpty() && Long.compareUnsigned(open.peek().last(), block.first()) <= 0) {
        size -= sizeOf.applyAsInt(open.remove());
      }
      open.add(block);
      size += sizeOf.applyAsInt(block);
      greatest = Math.max(greatest, size);
    }
    return greatest;
  }
}
