package tessera.graph.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tessera.core.step.TaskThread;

/**
 * A {@link RowMerge} of short rows. Blocks are decoded in the order of their first sources, a
 * window at a time. All rows up to the next block are then radix-sorted together, which with
 * hundreds of runs costs less than a heap of rows.
 */
final class WindowMerge {
  /** Each window visits every open block, which must be worth it. */
  private static final int MIN_SIZE_PER_OPEN_BLOCK = 64;

  /** A block's rows, of which those from {@code taken} on are yet to be passed on. */
  private static final class Decoded {
    final RowBatch rows;
    int taken;
    long next;

    Decoded(boolean weighted) {
      rows = new RowBatch(weighted);
    }
  }

  private final RowLimits limits;
  private final RowBlocks codec = new RowBlocks();
  private final RowSorter sorter;
  private final RowBatch window;
  private final List<Decoded> open = new ArrayList<>();
  private final Deque<Decoded> spare = new ArrayDeque<>();

  WindowMerge(RowLimits limits, boolean weighted) {
    this.limits = limits;
    window = new RowBatch(weighted);
    sorter = new RowSorter(weighted);
  }

  RowMerge.Cursor open(RowMerge.Input input, TaskThread thread) {
    List<StoredBlock> blocks = input.blocks();
    return new RowMerge.Cursor() {
      private RowBatch batch = window;
      private int begun;

      @Override
      public boolean next() {
        window.clear();
        while (window.rows == 0 && begun < blocks.size()) {
          thread.checkAborted();
          int usual = limits.windowSize();
          int maxSize = Math.clamp((long) MIN_SIZE_PER_OPEN_BLOCK * open.size(), usual, 4 * usual);
          for (int size = 0; size < maxSize && begun < blocks.size(); ) {
            size += begin(blocks.get(begun++), input);
          }
          long firstUnread = begun < blocks.size() ? blocks.get(begun).first() : -1;
          batch = takeUpTo(firstUnread) ? window : sorter.sort(window);
        }
        return window.rows > 0;
      }

      @Override
      public RowBatch batch() {
        return batch;
      }
    };
  }

  /** Returns the size of its wanted rows. */
  private int begin(StoredBlock stored, RowMerge.Input input) {
    Decoded block = spare.isEmpty() ? new Decoded(window.weighted) : spare.pop();
    RowBatch rows = block.rows;
    stored.read(codec, rows);
    rows.rows = rows.firstRowAbove(input.wanted().last(), 0);
    block.taken = rows.firstRowFrom(input.wanted().first());
    if (block.taken == rows.rows) {
      recycle(block);
      return 0;
    }
    long[] ids = input.ids().get(stored);
    if (ids != null) {
      RowBatch.replace(rows.sources, rows.rows, ids);
      RowBatch.replace(rows.targets, rows.edges(), ids);
    }
    block.next = rows.sources[block.taken];
    open.add(block);
    return rows.size();
  }

  /** Moves rows to the window, and says whether they ascend there. */
  private boolean takeUpTo(long source) {
    boolean ascending = true;
    int kept = 0;
    for (int i = 0; i < open.size(); i++) {
      Decoded block = open.get(i);
      RowBatch rows = block.rows;
      if (Long.compareUnsigned(block.next, source) <= 0) {
        ascending &=
            window.rows == 0
                || Long.compareUnsigned(window.sources[window.rows - 1], block.next) <= 0;
        int end = rows.firstRowAbove(source, block.taken);
        window.addRows(rows, block.taken, end);
        if (end == rows.rows) {
          recycle(block);
          continue;
        }
        block.taken = end;
        block.next = rows.sources[end];
      }
      open.set(kept++, block);
    }
    open.subList(kept, open.size()).clear();
    return ascending;
  }

  /** Otherwise each would in time grow to the largest block. */
  private void recycle(Decoded block) {
    if (block.rows.targets.length <= 2 * limits.blockSize()) {
      spare.push(block);
    }
  }
}
