package tessera.graph.links.packed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The memory that links pass through while they load. Each stage gives back the blocks it has read
 * and the next fills them, so the stages together need no more than the largest. Blocks are cut
 * from slabs too large for a collector to want to copy.
 */
public final class Blocks {
  /** Just under a whole number of the collector's regions. */
  public static final int LARGE_ARRAY_BYTES = (32 << 20) - 64;

  private static final int SMALL_BLOCK_BYTES = 8 << 10;
  private static final int BLOCK_BYTES = 32 << 10;

  /** Lanes run out together. If dozens each took a slab, a small graph would fill the heap. */
  private static final int MOST_GROWING = 4;

  /** Part of a slab, filled with whole runs from its start to its end. */
  static final class Block {
    final int start;
    final int limit;
    byte[] slab;
    int end;

    private Block(byte[] slab, int start, int limit) {
      this.slab = slab;
      this.start = start;
      this.limit = limit;
    }
  }

  private final List<Block> all = new ArrayList<>();
  private final ArrayDeque<Block> free = new ArrayDeque<>();
  private final Semaphore growing = new Semaphore(MOST_GROWING);
  private final int blockBytes;
  private final int leastSlabBytes;
  private final long heapBytes;
  private long allocatedBytes;

  public Blocks(long expectedLinks, long heapBytes) {
    this.heapBytes = heapBytes;
    blockBytes = expectedLinks < 1 << 20 ? SMALL_BLOCK_BYTES : BLOCK_BYTES;
    leastSlabBytes = Math.clamp(2 * expectedLinks, 4 * blockBytes, LARGE_ARRAY_BYTES);
  }

  Block take() {
    Block block = poll();
    while (block == null) {
      grow();
      block = poll();
    }
    block.end = block.start;
    return block;
  }

  synchronized void give(Block block) {
    free.push(block);
  }

  /**
   * Lets go of the slabs, after which no block can be read. Forgetting this pool is not enough: a
   * concurrent collection takes any young object that an old one points at for live, even if both
   * are dead, and one such object that leads here would keep every slab.
   */
  public synchronized void discard() {
    byte[] nothing = new byte[0];
    all.forEach(block -> block.slab = nothing);
    all.clear();
    free.clear();
  }

  public synchronized long bytes() {
    return allocatedBytes;
  }

  private synchronized @Nullable Block poll() {
    return free.poll();
  }

  /**
   * Outside the lock, as clearing a slab takes milliseconds. Nothing here waits for a scheduler.
   */
  private void grow() {
    growing.acquireUninterruptibly();
    try {
      if (isExhausted()) {
        add(new byte[reserveSlab()]);
      }
    } finally {
      growing.release();
    }
  }

  private synchronized boolean isExhausted() {
    return free.isEmpty();
  }

  private synchronized int reserveSlab() {
    int bytes = Math.clamp(allocatedBytes / 2, leastSlabBytes, LARGE_ARRAY_BYTES);
    Footprint.checkLoading(allocatedBytes + bytes, heapBytes);
    allocatedBytes += bytes;
    return bytes;
  }

  private synchronized void add(byte[] slab) {
    for (int at = 0; at + blockBytes + Run.SLACK_BYTES <= slab.length; at += blockBytes) {
      Block block = new Block(slab, at, at + blockBytes);
      all.add(block);
      free.add(block);
    }
  }
}
