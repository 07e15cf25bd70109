package tessera.graph.dictionary;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * Numbers distinct byte strings from 0, in the order of their arrival. Not thread-safe.
 *
 * <p>Strings lie in pages, each after its index and its length. The hash table uses linear probing;
 * a slot has a string's hash in its high half and its <em>address</em> in the low one. Equal hashes
 * are always followed by a comparison of the bytes.
 */
final class NameInterner {
  private static final int HEADER_BYTES = 6;
  private static final int ALIGNMENT_BITS = 2;
  private static final int OFFSET_BITS = 14;

  /** With its header, the array fits a region of the heap a whole number of times. */
  private static final int PAGE_BYTES = (1 << OFFSET_BITS + ALIGNMENT_BITS) - 32;

  private static final int MAX_PAGES = 1 << Integer.SIZE - OFFSET_BITS;
  private static final int MAX_NAMES = 1 << 29;
  private static final int FIRST_SLOT_BITS = 9;
  private static final int KEPT_SLOT_BITS = 16;

  /** No string has address 0, which lets 0 mean an empty slot. */
  private static final int FIRST_OFFSET = 1 << ALIGNMENT_BITS;

  private long[] slots = new long[1 << FIRST_SLOT_BITS];
  private int slotShift = Long.SIZE - FIRST_SLOT_BITS;
  private byte[][] pages = {new byte[1024]};
  private int[] addresses = new int[slots.length / 2];
  private int pageEnd = FIRST_OFFSET;
  private int lastPage;
  private int size;
  private long pageBytes = pages[0].length;

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  int size() {
    return size;
  }

  /** Memory in use, in bytes. */
  long bytes() {
    return pageBytes + (long) Long.BYTES * slots.length + (long) Integer.BYTES * addresses.length;
  }

  /** Writes the index of each name from {@code indexes[offset]} on, and adds those that are new. */
  void addAll(byte[] bytes, NameBatch batch, int[] indexes, int offset) {
    if (size + batch.count > addresses.length) {
      grow();
    }
    prefetch(batch);
    for (int i = 0; i < batch.count; i++) {
      indexes[offset + i] = add(bytes, batch.starts[i], batch.ends[i], batch.hashes[i]);
    }
  }

  /** Java has no prefetch instruction, but independent loads have the same effect. */
  private void prefetch(NameBatch batch) {
    long sum = 0;
    for (int i = 0; i < batch.count; i++) {
      sum += slots[(int) ((long) batch.hashes[i] << 32 >>> slotShift)];
    }
    for (int i = 0; i < batch.count; i++) {
      long slot = slots[(int) ((long) batch.hashes[i] << 32 >>> slotShift)];
      int address = (int) (slot >>> 32) == batch.hashes[i] ? (int) slot : 0;
      byte[] page = page(address);
      int start = start(address);
      sum += page[start - HEADER_BYTES] + page[Math.min(start + 58, page.length - 1)];
    }
    touched = sum;
  }

  private int add(byte[] bytes, int start, int end, int hash) {
    long[] table = slots;
    int position = (int) ((long) hash << 32 >>> slotShift);
    for (long slot = table[position]; slot != 0; slot = table[position]) {
      if ((int) (slot >>> 32) == hash) {
        byte[] page = page((int) slot);
        int from = start((int) slot);
        if (length(page, from) == end - start
            && ByteString.equal(page, from, bytes, start, end - start)) {
          return index(page, from);
        }
      }
      position = (position + 1) & (table.length - 1);
    }
    addresses[size] = append(bytes, start, end);
    table[position] = (long) hash << 32 | Integer.toUnsignedLong(addresses[size]);
    return size++;
  }

  private int append(byte[] bytes, int start, int end) {
    int length = end - start;
    int needed = HEADER_BYTES + length + ByteString.PADDING;
    if (pageEnd + needed > pages[lastPage].length) {
      turnPage(needed);
    }
    byte[] page = pages[lastPage];
    int offset = pageEnd;
    Bytes.putInt(page, offset, size);
    Bytes.putInt(page, offset + Integer.BYTES, length);
    System.arraycopy(bytes, start, page, offset + HEADER_BYTES, length);
    pageEnd = offset + recordBytes(length);
    return lastPage << OFFSET_BITS | offset >>> ALIGNMENT_BITS;
  }

  private void turnPage(int needed) {
    if (++lastPage == MAX_PAGES) {
      throw tooLarge();
    }
    if (lastPage == pages.length) {
      pages = Arrays.copyOf(pages, 2 * lastPage);
    }
    if (pages[lastPage] == null || pages[lastPage].length < needed) {
      pages[lastPage] = new byte[Math.clamp(2L * pages[lastPage - 1].length, needed, PAGE_BYTES)];
    }
    pageEnd = 0;
    pageBytes += pages[lastPage].length;
  }

  private void grow() {
    if (size + NameBatch.CAPACITY > MAX_NAMES) {
      throw tooLarge();
    }
    long[] grown = new long[2 * slots.length];
    slotShift--;
    for (long slot : slots) {
      if (slot != 0) {
        int position = (int) (slot >>> slotShift);
        while (grown[position] != 0) {
          position = (position + 1) & (grown.length - 1);
        }
        grown[position] = slot;
      }
    }
    slots = grown;
    addresses = Arrays.copyOf(addresses, grown.length / 2);
  }

  /** Forgets the names, and keeps the pages and a small hash table for the next ones. */
  void clear() {
    if (slots.length > 1 << KEPT_SLOT_BITS) {
      slots = new long[1 << KEPT_SLOT_BITS];
      slotShift = Long.SIZE - KEPT_SLOT_BITS;
      addresses = new int[slots.length / 2];
    }
    Arrays.fill(slots, 0);
    lastPage = 0;
    pageEnd = FIRST_OFFSET;
    pageBytes = pages[0].length;
    size = 0;
  }

  /** Empties this table into a new one, in which the names can be read but no more be added. */
  NameInterner takeNames() {
    NameInterner taken = new NameInterner();
    taken.pages = pages;
    taken.pageBytes = pageBytes;
    taken.addresses = addresses;
    taken.size = size;
    taken.dropIndex();
    pages = new byte[][] {new byte[pages[lastPage].length]};
    clear();
    return taken;
  }

  /** Frees the hash table. The names can still be read, but no more can be added. */
  void dropIndex() {
    slots = new long[0];
    addresses = Arrays.copyOf(addresses, size);
  }

  /** The address of the name that has an index. */
  int address(int index) {
    return addresses[index];
  }

  /** The array that holds the name at an address. */
  byte[] page(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  /** Where in its page the name at an address starts. */
  static int start(int address) {
    return ((address & (1 << OFFSET_BITS) - 1) << ALIGNMENT_BITS) + HEADER_BYTES;
  }

  static int length(byte[] page, int start) {
    return Bytes.getInt(page, start - Integer.BYTES) >>> Short.SIZE;
  }

  static int index(byte[] page, int start) {
    return Bytes.getInt(page, start - HEADER_BYTES);
  }

  private static int recordBytes(int length) {
    return (HEADER_BYTES + length + FIRST_OFFSET - 1) & -FIRST_OFFSET;
  }

  private static IllegalStateException tooLarge() {
    return new IllegalStateException(
        "too many text ids fell into one range of the dictionary; use more workers");
  }
}
