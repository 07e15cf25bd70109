package tessera.graph.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import tessera.core.step.TaskThread;

/**
 * Merges blocks into one ascending stream: the second phase of an external sort.
 *
 * <p>Blocks are opened in the order of their first sources, a window at a time, and all rows up to
 * the next unopened block are radix-sorted together. With hundreds of runs that costs less than a
 * heap. Rows outside an extent are left out.
 */
final class RowMerge implements RowCursor {
  static final Comparator<StoredBlock> ORDER =
      Comparator.comparing(StoredBlock::first, Long::compareUnsigned)
          .thenComparing(StoredBlock::last, Long::compareUnsigned);

  /** Each window visits every open block, which must be worth it. */
  private static final int MIN_SIZE_PER_OPEN_BLOCK = 64;

  /** An open block, whose rows from {@code taken} up to {@code end} are yet to be passed on. */
  private static final class Open {
    final RowBatch rows;
    int taken;
    int end;

    Open(boolean weighted) {
      rows = new RowBatch(weighted);
    }
  }

  /**
   * They take megabytes, and fresh memory is slow to touch, so they serve one merge after another.
   */
  static final class Buffers {
    private final RowBlocks codec = new RowBlocks();
    private final RowSorter sorter;
    private final Deque<Open> spare = new ArrayDeque<>();
    private final RowBatch window;

    Buffers(boolean weighted) {
      window = new RowBatch(weighted);
      sorter = new RowSorter(weighted);
    }
  }

  private final List<StoredBlock> blocks;
  private final Extent wanted;
  private final int windowSize;
  private final TaskThread thread;
  private final Buffers buffers;
  private final List<Open> open = new ArrayList<>();
  private RowBatch batch;
  private int nextBlock;

  /** The blocks are in {@link #ORDER}. The buffers are in use until the stream ends. */
  RowMerge(
      List<StoredBlock> blocks,
      Extent wanted,
      RowLimits limits,
      Buffers buffers,
      TaskThread thread) {
    this.blocks = blocks;
    this.wanted = wanted;
    this.buffers = buffers;
    this.thread = thread;
    windowSize = limits.windowSize();
    batch = buffers.window;
  }

  /** The greatest total size of the blocks, in {@link #ORDER}, that a merge has open at once. */
  static long overlap(List<StoredBlock> blocks) {
    Queue<StoredBlock> open =
        new PriorityQueue<>(Comparator.comparing(StoredBlock::last, Long::compareUnsigned));
    long size = 0;
    long greatest = 0;
    for (StoredBlock block : blocks) {
      while (!open.isEmpty() && Long.compareUnsigned(open.peek().last(), block.first()) <= 0) {
        size -= open.remove().size();
      }
      open.add(block);
      size += block.size();
      greatest = Math.max(greatest, size);
    }
    return greatest;
  }

  @Override
  public boolean next() {
    buffers.window.clear();
    while (buffers.window.rows == 0 && nextBlock < blocks.size()) {
      thread.checkAborted();
      int opened = openWindow();
      boolean alone = opened == 1 && open.size() == 1;
      takeUpTo(firstOf(nextBlock));
      batch =
          alone || buffers.window.rows == 0 ? buffers.window : buffers.sorter.sort(buffers.window);
      if (batch.rows > 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public RowBatch batch() {
    return batch;
  }

  /** Returns how many blocks it opened. One that overlaps no other is a window by itself. */
  private int openWindow() {
    int first = nextBlock;
    int maxSize =
        open.isEmpty() && endsBeforeNext(first)
            ? 1
            : Math.clamp((long) MIN_SIZE_PER_OPEN_BLOCK * open.size(), windowSize, 4 * windowSize);
    for (int size = 0; size < maxSize && nextBlock < blocks.size(); nextBlock++) {
      Open block = buffers.spare.isEmpty() ? new Open(batch.weighted) : buffers.spare.pop();
      blocks.get(nextBlock).read(buffers.codec, block.rows);
      block.taken = block.rows.firstRowFrom(wanted.first());
      block.end = block.rows.firstRowAbove(wanted.last(), block.taken);
      open.add(block);
      size += block.rows.size();
    }
    return nextBlock - first;
  }

  private boolean endsBeforeNext(int block) {
    return Long.compareUnsigned(blocks.get(block).last(), firstOf(block + 1)) <= 0;
  }

  /** After the last block, the highest id. */
  private long firstOf(int block) {
    return block < blocks.size() ? blocks.get(block).first() : -1;
  }

  private void takeUpTo(long source) {
    for (Open block : open) {
      int end = Math.min(block.end, block.rows.firstRowAbove(source, block.taken));
      if (end > block.taken) {
        buffers.window.addRows(block.rows, block.taken, end);
        block.taken = end;
      }
      if (block.taken == block.end) {
        buffers.spare.push(block);
      }
    }
    open.removeIf(block -> block.taken == block.end);
  }
}
