package tessera.core.table.primitive;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tessera.api.Partitioner;

/**
 * A map from longs to a fixed number of longs, for what lasts one round. Each key lies just before
 * its value, so a lookup is one cache miss. Key 0 marks a free slot, and has a slot of its own.
 */
public final class LongMap {
  private static final int MIN_CAPACITY = 8;
  private static final int BATCH = 256;

  /**
   * What a map is for. Each use and capacity hashes in its own way: entries that leave one map in
   * slot order would otherwise pile up in a corner of the next.
   */
  public enum Use {
    COMBINING(0x9e3779b97f4a7c15L),
    SHARING(0x8ebc6af09c88c6e3L),
    PENDING(0xe7037ed1a0b428dbL),
    PUTTING(0xd6e8feb86659fd93L),
    CACHING(0xa0761d6478bd642fL);

    private final long seed;

    Use(long seed) {
      this.seed = seed;
    }

    long seedFor(int capacity) {
      return Partitioner.mix(seed + capacity);
    }
  }

  private final Use use;
  private final int stride;
  private long seed;
  private long[] slots = {};

  private int capacity;
  private int end;
  private int room;
  private int size;
  private int peak;
  private boolean hasZero;

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  public LongMap(Use use, int width) {
    this.use = use;
    stride = 1 + width;
  }

  /** How many entries fit before a map needs more than about this many bytes. */
  public static int entriesWithin(long bytes, int width) {
    long capacity = Long.highestOneBit(Math.min(bytes / Long.BYTES, 1 << 29) / (1 + width));
    return roomIn((int) Math.max(MIN_CAPACITY, capacity));
  }

  private static int roomIn(int capacity) {
    return (int) (capacity * 5L / 8);
  }

  public int size() {
    return size;
  }

  /** The keys and values, at the places that other methods return. Adding may replace it. */
  public long[] slots() {
    return slots;
  }

  /** The place of the key, which its value follows, or -1. */
  public int find(long key) {
    if (key == 0) {
      return hasZero ? end : -1;
    }
    if (size == 0) {
      return -1;
    }
    int at = probe(key);
    return slots[at] == 0 ? -1 : at;
  }

  /** The place of the key; its complement if the key is new, and its value still undefined. */
  public int add(long key) {
    if (size >= room) {
      grow();
    }
    int at = key == 0 ? end : probe(key);
    if (key == 0 ? hasZero : slots[at] != 0) {
      return at;
    }
    hasZero |= key == 0;
    slots[at] = key;
    size++;
    return ~at;
  }

  /**
   * Loads the slots of some keys that lie evenly spaced in an array, so that the misses overlap.
   */
  public void warm(long[] keys, int from, int count, int spacing) {
    long seen = 0;
    for (int i = 0; i < count && capacity > 0; i++) {
      seen += slots[home(keys[from + i * spacing])];
    }
    warmed = seen;
  }

  /** Sets the value of an entry's key to the entry's, unless it already has a greater one. */
  public void putIfGreater(long[] entries, int entry, Merger merger) {
    int at = add(entries[entry]);
    int order = at < 0 ? 1 : 0;
    for (int i = 1; i < stride && order == 0; i++) {
      order = merger.compare(entries[entry + i], slots[at + i]);
    }
    if (order > 0) {
      System.arraycopy(entries, entry, slots, at < 0 ? ~at : at, stride);
    }
  }

  /** The place of the first key at or after this one, or -1. Start from 0. */
  public int firstFrom(int place) {
    int at = size == 0 ? end : place;
    while (at < end && slots[at] == 0) {
      at += stride;
    }
    return at < end || (at == end && hasZero) ? at : -1;
  }

  /** The place of the key after this one, or -1. */
  public int after(int place) {
    return firstFrom(place + stride);
  }

  /** Hands over every entry, a batch at a time at the front of an array, and clears. */
  public void drain(ObjIntConsumer<long[]> sink) {
    if (size == 0) {
      return;
    }
    long[] batch = new long[Math.clamp(2 * BATCH / stride, 1, size) * stride];
    compact();
    try {
      for (int at = 0; at < size * stride; at += batch.length) {
        int length = Math.min(batch.length, size * stride - at);
        System.arraycopy(slots, at, batch, 0, length);
        sink.accept(batch, length / stride);
      }
    } finally {
      clear();
    }
  }

  /** Moves the entries to the front, after which the map must be cleared. */
  private void compact() {
    long[] cells = slots;
    int length = 0;
    for (int at = 0; at < end; at += stride) {
      if (cells[at] != 0) {
        System.arraycopy(cells, at, cells, length, stride);
        length += stride;
      }
    }
    if (hasZero) {
      System.arraycopy(cells, end, cells, length, stride);
    }
  }

  public void clear() {
    if (size > 0) {
      Arrays.fill(slots, 0);
    }
    peak = Math.max(peak, size);
    size = 0;
    hasZero = false;
  }

  /** Clears, and shrinks if this round needed little, so that small rounds sweep little. */
  public void endRound() {
    int most = Math.max(peak, size);
    if (most > 0 && most < room / 16) {
      allocate(Math.max(MIN_CAPACITY, 8 * Integer.highestOneBit(most)));
      size = 0;
    }
    clear();
    peak = 0;
  }

  public long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  private int home(long key) {
    return ((int) Partitioner.mix(key ^ seed) & (capacity - 1)) * stride;
  }

  private int probe(long key) {
    int at = home(key);
    while (slots[at] != key && slots[at] != 0) {
      at = at + stride == end ? 0 : at + stride;
    }
    return at;
  }

  private void grow() {
    long[] old = slots;
    int oldEnd = end;
    allocate(Math.max(2, Math.multiplyExact(2, end / stride)));
    for (int at = 0; at < oldEnd; at += stride) {
      if (old[at] != 0) {
        int to = probe(old[at]);
        for (int i = 0; i < stride; i++) {
          slots[to + i] = old[at + i];
        }
      }
    }
    if (hasZero) {
      System.arraycopy(old, oldEnd, slots, end, stride);
    }
  }

  private void allocate(int capacity) {
    slots = new long[Math.multiplyExact(capacity + 1, stride)];
    seed = use.seedFor(capacity);
    this.capacity = capacity;
    end = capacity * stride;
    room = roomIn(capacity);
  }
}
