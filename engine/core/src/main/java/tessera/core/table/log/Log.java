package tessera.core.table.log;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * {@link LogRecord}s in slabs, added at the head and dropped from the tail. An address is a slab's
 * number and an offset, and only ever grows. A record too large for a slab has one to itself.
 */
final class Log {
  private static final int OFFSET_BITS = 18;

  /** With their headers, four fill one of the collector's smallest regions. */
  private static final int SLAB_BYTES = (1 << OFFSET_BITS) - 64;

  private static final int FIRST_SLAB_BYTES = 128;
  private static final int SPARES_WHILE_CLEANING = 2;
  private static final byte[] NO_SLAB = {};

  private final ArrayDeque<byte[]> spares = new ArrayDeque<>(0);
  private final AtomicInteger pins = new AtomicInteger();

  // Rings, by slab number.
  private byte[][] slabs = {NO_SLAB};
  private int[] used = {0};

  private long tail;
  private long head;
  private long recordBytes;
  private long slabBytes;

  // Of the latest snapshot: the addresses that it has pinned, and the slabs that only it still has.
  private long pinnedTo;
  private long droppedBytes;

  long tail() {
    return tail;
  }

  long head() {
    return head;
  }

  /** The size of all records from the tail to the head. */
  long recordBytes() {
    return recordBytes;
  }

  long bytes() {
    return slabBytes;
  }

  boolean isPinned() {
    return pins.get() > 0;
  }

  /** What it has dropped, and a snapshot that is being written still keeps in memory. */
  long pinnedBytes() {
    return isPinned() ? droppedBytes : 0;
  }

  byte[] slab(long address) {
    return slabs[ring(address)];
  }

  static int offset(long address) {
    return (int) address & ((1 << OFFSET_BITS) - 1);
  }

  /** The first record's address from this one on, or the head. */
  long firstFrom(long address) {
    return address < head && offset(address) >= used[ring(address)] ? nextSlab(address) : address;
  }

  /** The address of the record after this one, or the head. */
  long after(long address) {
    int size = LogRecord.size(slab(address), offset(address));
    return firstFrom(Math.min(address + size, nextSlab(address)));
  }

  /** Makes room for a record, which the caller writes at the address returned. */
  long append(int size) {
    long address = offset(head) > 0 && size > SLAB_BYTES - offset(head) ? nextSlab(head) : head;
    int end = offset(address) + size;
    if (offset(address) == 0) {
      open(address, size);
    } else if (end > slab(address).length) {
      byte[] small = slab(address);
      slabs[ring(address)] = Arrays.copyOf(small, Math.min(SLAB_BYTES, 2 * end));
      slabBytes += slab(address).length - small.length;
    }
    used[ring(address)] = end;
    head = Math.min(address + size, nextSlab(address));
    recordBytes += size;
    return address;
  }

  private void open(long address, int size) {
    if (number(address) - number(tail) >= slabs.length) {
      copyRings(this, tail, 2 * slabs.length);
    }
    byte[] slab = spares.poll();
    if (slab == null || slab.length < size) {
      slab = new byte[Math.max(size, recordBytes < SLAB_BYTES / 2 ? FIRST_SLAB_BYTES : SLAB_BYTES)];
    }
    slabs[ring(address)] = slab;
    slabBytes += slab.length;
  }

  /** Drops the oldest record. */
  void dropOldest() {
    long oldest = firstFrom(tail);
    recordBytes -= LogRecord.size(slab(oldest), offset(oldest));
    moveTail(after(oldest), SPARES_WHILE_CLEANING);
  }

  /** Drops every record, and keeps the slabs for the next ones. */
  void clear() {
    if (recordBytes > 0) {
      spares.clear();
      head = offset(head) == 0 ? head : nextSlab(head);
      recordBytes = 0;
      moveTail(head, Integer.MAX_VALUE);
    }
  }

  private void moveTail(long address, int maxSpares) {
    for (; number(tail) < number(address); tail = nextSlab(tail)) {
      byte[] slab = slab(tail);
      slabs[ring(tail)] = NO_SLAB;
      slabBytes -= slab.length;
      droppedBytes += tail < pinnedTo ? slab.length : 0;
      // A pinned slab that was filled again would give a torn segment with a good checksum.
      if (pins.get() == 0 && spares.size() < maxSpares && slab.length <= SLAB_BYTES) {
        spares.add(slab);
      }
    }
    tail = address;
  }

  /** The records between two addresses, to be read on another thread until {@link #unpin}. */
  Log pin(long from, long to) {
    pins.incrementAndGet();
    pinnedTo = to;
    droppedBytes = 0;
    Log pinned = new Log();
    pinned.tail = from;
    pinned.head = to;
    pinned.copyRings(this, from, 2 * Integer.highestOneBit((int) (number(to) - number(from) + 1)));
    return pinned;
  }

  void unpin() {
    pins.decrementAndGet();
  }

  private void copyRings(Log source, long from, int length) {
    byte[][] copiedSlabs = new byte[length][];
    int[] copiedUsed = new int[length];
    for (long address = from; address < head; address = nextSlab(address)) {
      int place = (int) number(address) & (length - 1);
      copiedSlabs[place] = source.slab(address);
      copiedUsed[place] = source.used[source.ring(address)];
    }
    slabs = copiedSlabs;
    used = copiedUsed;
  }

  private int ring(long address) {
    return (int) number(address) & (slabs.length - 1);
  }

  private static long number(long address) {
    return address >>> OFFSET_BITS;
  }

  private static long nextSlab(long address) {
    return (number(address) + 1) << OFFSET_BITS;
  }
}
