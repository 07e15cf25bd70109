package tessera.core.input;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Heap memory for the blocks of a load. Each stage frees the pages that it has read, and the next
 * fills them, because touching fresh memory costs more than most stages do. Pages are cut from
 * slabs that are too large for the collector to copy. Safe for any thread.
 */
public final class PagePool {
  private static final int PAGE_BYTES = 1 << 10;
  private static final int MIN_SLAB_BYTES = 1 << 16;

  /** The collector's largest region. */
  private static final int MAX_SLAB_BYTES = 32 << 20;

  /** A page's number is its slab's times this, plus its place there. */
  private static final int SLAB_PAGES = MAX_SLAB_BYTES / PAGE_BYTES;

  /** Threads run out together. If dozens each added a slab, a small input would fill the heap. */
  private final Semaphore growing = new Semaphore(4);

  private volatile byte[][] slabs = {};
  private int[] free = {};
  private int freeCount;
  private long usedPages;

  /** Includes the slabs that are being cleared. */
  private long slabBytes;

  /** Slabs that were dropped, and serve again if they are needed before they are collected. */
  private final List<WeakReference<byte[]>> dropped = new ArrayList<>();

  /** What it takes of the heap. */
  public synchronized long bytes() {
    return slabBytes;
  }

  /** All bytes of some pages. */
  byte[] contents(int[] pages) {
    byte[] bytes = new byte[pages.length * PAGE_BYTES];
    copy(pages, new ArraySlice(bytes, 0, bytes.length), false, new CRC32C());
    return bytes;
  }

  /** Copies the bytes into pages, and returns those; or null if the pool would exceed the limit. */
  int @Nullable [] store(ArraySlice source, long limitBytes, CRC32C checksum) {
    int[] pages = new int[(int) Math.ceilDiv(source.byteSize(), PAGE_BYTES)];
    while (!take(pages)) {
      if (!grow(pages.length, limitBytes)) {
        return null;
      }
    }
    copy(pages, source, true, checksum);
    return pages;
  }

  /**
   * Copies between the pages and an array, in either direction, and adds up what the pages hold.
   */
  void copy(int[] pages, ArraySlice array, boolean intoPages, CRC32C checksum) {
    byte[][] all = slabs;
    for (int page = 0, end = 1; page < pages.length; page = end++) {
      // Adjacent pages are copied together. No slab is large enough to use its last number.
      while (end < pages.length && pages[end] == pages[end - 1] + 1) {
        end++;
      }
      byte[] slab = all[pages[page] / SLAB_PAGES];
      int inSlab = pages[page] % SLAB_PAGES * PAGE_BYTES;
      long inArray = (long) page * PAGE_BYTES;
      int bytes = (int) (Math.min((long) end * PAGE_BYTES, array.byteSize()) - inArray);
      if (intoPages) {
        array.copyTo(inArray, ByteBuffer.wrap(slab, inSlab, bytes));
      } else {
        array.copyFrom(inArray, ByteBuffer.wrap(slab, inSlab, bytes));
      }
      checksum.update(slab, inSlab, bytes);
    }
  }

  /** The slabs are dropped when their last page is freed. */
  synchronized void free(int[] pages) {
    System.arraycopy(pages, 0, free, freeCount, pages.length);
    freeCount += pages.length;
    usedPages -= pages.length;
    if (usedPages == 0) {
      slabBytes -= Arrays.stream(slabs).mapToLong(slab -> slab.length).sum();
      dropped.removeIf(each -> each.refersTo(null));
      Arrays.stream(slabs).forEach(slab -> dropped.add(new WeakReference<>(slab)));
      slabs = new byte[0][];
      free = new int[0];
      freeCount = 0;
    }
  }

  private synchronized boolean take(int[] pages) {
    if (freeCount < pages.length) {
      return false;
    }
    freeCount -= pages.length;
    usedPages += pages.length;
    System.arraycopy(free, freeCount, pages, 0, pages.length);
    return true;
  }

  /** Clearing a slab takes milliseconds, so other threads go on meanwhile. */
  private boolean grow(int wantedPages, long limitBytes) {
    growing.acquireUninterruptibly();
    try {
      int bytes;
      synchronized (this) {
        if (freeCount >= wantedPages) {
          return true;
        }
        // With the array's header, it is just under a whole number of the collector's regions.
        long wanted = Math.min(slabBytes, limitBytes / 8);
        bytes = Integer.highestOneBit(Math.clamp(wanted, MIN_SLAB_BYTES, MAX_SLAB_BYTES)) - 64;
        if (slabBytes + bytes > limitBytes) {
          return false;
        }
        slabBytes += bytes;
      }
      add(takeDropped(bytes).orElseGet(() -> new byte[bytes]));
      return true;
    } finally {
      growing.release();
    }
  }

  private synchronized Optional<byte[]> takeDropped(int bytes) {
    for (var each = dropped.iterator(); each.hasNext(); ) {
      byte[] slab = each.next().get();
      if (slab != null && slab.length == bytes) {
        each.remove();
        return Optional.of(slab);
      }
    }
    return Optional.empty();
  }

  private synchronized void add(byte[] slab) {
    byte[][] more = Arrays.copyOf(slabs, slabs.length + 1);
    more[slabs.length] = slab;
    if (free.length < slabBytes / PAGE_BYTES) {
      free = Arrays.copyOf(free, Math.toIntExact(2 * slabBytes / PAGE_BYTES));
    }
    for (int page = 0; page < slab.length / PAGE_BYTES; page++) {
      free[freeCount++] = slabs.length * SLAB_PAGES + page;
    }
    slabs = more;
  }
}
