package tessera.graph.rows;

import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.ids.Bits;

/**
 * A {@link RowMerge} of long rows. The blocks that have begun stay encoded, in a binary heap by
 * their next sources. Each row is decoded straight into its place, so no edge is moved again.
 */
final class HeapMerge {
  private final RowBlocks codec = new RowBlocks();
  private final RowBatch batch;

  // The heap, from index 1. All sources past its end are the highest.
  private long[] sources = {-1, -1};
  private int[] slots = {0, 1};
  private int size;

  /** By slot. Those past the heap's end are free. */
  private BlockReader[] readers = {new BlockReader(), new BlockReader()};

  HeapMerge(boolean weighted) {
    batch = new RowBatch(weighted);
  }

  /** Only a batch of one row exceeds the size. */
  RowMerge.Cursor open(RowMerge.Input input, int batchSize, TaskThread thread) {
    List<StoredBlock> blocks = input.blocks();
    return new RowMerge.Cursor() {
      private int begun;

      @Override
      public boolean next() {
        batch.clear();
        while (true) {
          thread.checkAborted();
          long firstUnread = begun < blocks.size() ? blocks.get(begun).first() : -1;
          if (!takeUpTo(firstUnread, batchSize) || begun == blocks.size()) {
            return batch.rows > 0;
          }
          begin(blocks.get(begun++), input);
        }
      }

      @Override
      public RowBatch batch() {
        return batch;
      }
    };
  }

  /** Returns false if the batch is full first. */
  private boolean takeUpTo(long source, int batchSize) {
    while (size > 0 && Long.compareUnsigned(sources[1], source) <= 0) {
      int slot = slots[1];
      BlockReader reader = readers[slot];
      if (batch.rows > 0 && batch.size() + reader.degree() >= batchSize) {
        return false;
      }
      if (reader.appendRow(sources[1], batch)) {
        sink(reader.source(), slot);
      } else {
        long last = sources[size];
        int lastSlot = slots[size];
        sources[size] = -1;
        slots[size--] = slot;
        if (size > 0) {
          sink(last, lastSlot);
        }
      }
    }
    return true;
  }

  private void begin(StoredBlock block, RowMerge.Input input) {
    if (size + 2 == sources.length) {
      grow();
    }
    int slot = slots[size + 1];
    BlockReader reader = readers[slot];
    reader.open(block.bytes(), codec);
    if (reader.select(input.wanted(), input.ids().get(block))) {
      long source = reader.source();
      int at = ++size;
      for (; at > 1 && Long.compareUnsigned(source, sources[at / 2]) < 0; at /= 2) {
        sources[at] = sources[at / 2];
        slots[at] = slots[at / 2];
      }
      sources[at] = source;
      slots[at] = slot;
    }
  }

  /** Replaces the top. */
  private void sink(long source, int slot) {
    int at = 1;
    for (int child = 2; child <= size; child = 2 * at) {
      child += Bits.isBelow(sources[child + 1], sources[child]);
      if (Long.compareUnsigned(source, sources[child]) <= 0) {
        break;
      }
      sources[at] = sources[child];
      slots[at] = slots[child];
      at = child;
    }
    sources[at] = source;
    slots[at] = slot;
  }

  private void grow() {
    int old = sources.length;
    sources = Arrays.copyOf(sources, old + old / 2);
    slots = Arrays.copyOf(slots, sources.length);
    readers = Arrays.copyOf(readers, sources.length);
    for (int slot = old; slot < sources.length; slot++) {
      sources[slot] = -1;
      slots[slot] = slot;
      readers[slot] = new BlockReader();
    }
  }
}
