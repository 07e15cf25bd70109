package tessera.graph.buffer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The memory that edges pass through while they load. Each stage frees the chunks that it has read
 * and the next fills them, so the stages together need no more than the largest. Chunks are cut
 * from slabs too large for a collector to copy, and {@link #compact} gives up the spare slabs.
 */
public final class ChunkPool {
  /** Just under a whole number of the collector's regions. */
  private static final int MAX_SLAB_BYTES = (32 << 20) - 64;

  private static final int SMALL_CHUNK_BYTES = 8 << 10;
  private static final int CHUNK_BYTES = 64 << 10;

  /** Threads run out together. If dozens each took a slab, a small graph would fill the heap. */
  private static final int MOST_GROWING = 4;

  /** Part of a slab, filled with whole batches. Only {@link #compact} moves it. */
  static final class Chunk {
    byte[] slab;
    int start;
    int length;
    private boolean used;

    private Chunk(byte[] slab, int start) {
      this.slab = slab;
      this.start = start;
    }
  }

  /** Slab by slab. */
  private final List<Chunk> all = new ArrayList<>();

  private final ArrayDeque<Chunk> free = new ArrayDeque<>();
  private final Semaphore growing = new Semaphore(MOST_GROWING);
  private final int chunkBytes;
  private final int leastSlabBytes;
  private final int mostSlabBytes;
  private long allocatedBytes;

  public ChunkPool(long expectedEdges, long heapBytes) {
    chunkBytes = expectedEdges < 1 << 22 ? SMALL_CHUNK_BYTES : CHUNK_BYTES;
    int share = Integer.highestOneBit(Math.clamp(heapBytes / 32, 1 << 20, 1 << 30)) - 64;
    mostSlabBytes = Math.min(share, MAX_SLAB_BYTES);
    leastSlabBytes = Math.clamp(2 * expectedEdges, 4 * chunkBytes, mostSlabBytes);
  }

  int chunkBytes() {
    return chunkBytes;
  }

  Chunk take() {
    Chunk chunk = poll();
    while (chunk == null) {
      grow();
      chunk = poll();
    }
    return chunk;
  }

  synchronized void give(Chunk chunk) {
    chunk.used = false;
    free.push(chunk);
  }

  /** What the slabs take. */
  public synchronized long bytes() {
    return allocatedBytes;
  }

  /** What the chunks that are in use take. */
  public synchronized long usedBytes() {
    return (long) chunkBytes * (all.size() - free.size());
  }

  /**
   * Moves the chunks in use to the first slabs, and drops the slabs that this empties. No buffer of
   * the pool may be in use meanwhile.
   */
  public synchronized void compact() {
    int used = all.size() - free.size();
    for (int low = 0, high = all.size() - 1; low < used; low++) {
      if (!all.get(low).used) {
        while (!all.get(high).used) {
          high--;
        }
        move(all.get(high), all.get(low));
        Collections.swap(all, low, high);
      }
    }
    int kept = used;
    while (kept < all.size() && all.get(kept).start > 0) {
      kept++;
    }
    // A dead object that still led to a chunk would keep its slab through a concurrent collection.
    byte[] nothing = new byte[0];
    for (Chunk dropped : all.subList(kept, all.size())) {
      allocatedBytes -= dropped.start == 0 ? dropped.slab.length : 0;
      dropped.slab = nothing;
    }
    all.subList(kept, all.size()).clear();
    free.clear();
    free.addAll(all.subList(used, kept));
  }

  /** Drops all slabs, after which no buffer of the pool can be read. */
  public synchronized void discard() {
    all.stream().filter(chunk -> chunk.used).forEach(this::give);
    compact();
  }

  private static void move(Chunk chunk, Chunk vacant) {
    byte[] slab = chunk.slab;
    int start = chunk.start;
    System.arraycopy(slab, start, vacant.slab, vacant.start, chunk.length);
    chunk.slab = vacant.slab;
    chunk.start = vacant.start;
    vacant.slab = slab;
    vacant.start = start;
  }

  private synchronized @Nullable Chunk poll() {
    Chunk chunk = free.poll();
    if (chunk != null) {
      chunk.used = true;
      chunk.length = 0;
    }
    return chunk;
  }

  /** Outside the lock, as clearing a slab takes milliseconds. It never waits for a scheduler. */
  private void grow() {
    growing.acquireUninterruptibly();
    try {
      int bytes = reserveSlabIfExhausted();
      if (bytes > 0) {
        add(new byte[bytes]);
      }
    } finally {
      growing.release();
    }
  }

  private synchronized int reserveSlabIfExhausted() {
    int bytes = free.isEmpty() ? Math.clamp(allocatedBytes / 2, leastSlabBytes, mostSlabBytes) : 0;
    allocatedBytes += bytes;
    return bytes;
  }

  private synchronized void add(byte[] slab) {
    for (int at = 0; at + chunkBytes + PackedEdges.SLACK_BYTES <= slab.length; at += chunkBytes) {
      Chunk chunk = new Chunk(slab, at);
      all.add(chunk);
      free.add(chunk);
    }
  }
}
