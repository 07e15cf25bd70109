package tessera.engine.table.primitive;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * A map from longs to a fixed number of longs, for what lasts one round. Each key lies just before
 * its value, so a lookup is one cache miss. Key 0 marks a free slot, and has a slot of its own.
 */
public final class LongMap {
  private static final int MIN_CAPACITY = 8;
  private static final int BATCH = 128;

  /** A map up to this size is taken to be in the cache already. */
  private static final int CACHED_LONGS = 4 << 10;

  /**
   * What a map is for. Each use hashes in its own way: entries that leave one map in slot order
   * would otherwise pile up in a corner of the next.
   */
  public enum Use {
    COMBINING(0x9e3779b97f4a7c15L),
    PENDING(0xd6e8feb86659fd93L),
    CACHING(0xa0761d6478bd642fL);

    private final long multiplier;

    Use(long multiplier) {
      this.multiplier = multiplier;
    }
  }

  private final long multiplier;
  private final int stride;
  private long[] slots = {};
  private int shift;
  private int end;
  private int room;
  private int size;
  private int peak;
  private boolean hasZero;

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  public LongMap(Use use, int width) {
    multiplier = use.multiplier;
    stride = 1 + width;
    allocate(MIN_CAPACITY);
  }

  /** How many entries fit before a map needs more than about this many bytes. */
  public static int entriesWithin(long bytes, int width) {
    long capacity = Long.highestOneBit(Math.min(bytes / Long.BYTES, 1 << 29) / (1 + width));
    return roomIn((int) Math.max(MIN_CAPACITY, capacity));
  }

  private static int roomIn(int capacity) {
    return capacity / 8 * 5;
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

  /** Merges the entries at the front of an array, each a key followed by its value. */
  public void mergeAll(long[] entries, int count, Fold fold) {
    for (int done = 0; done < count; done += BATCH) {
      int start = done * stride;
      int stop = start + Math.min(BATCH, count - done) * stride;
      if (slots.length > CACHED_LONGS) {
        warm(entries, start, stop);
      }
      for (int entry = start; entry < stop; entry += stride) {
        int at = add(entries[entry]);
        if (stride == 2) {
          mergeElement(at, 1, entries[entry + 1], fold);
        } else {
          for (int i = 1; i < stride; i++) {
            mergeElement(at, i, entries[entry + i], fold);
          }
        }
      }
    }
  }

  private void mergeElement(int added, int element, long bits, Fold fold) {
    if (added < 0) {
      slots[~added + element] = bits;
    } else {
      slots[added + element] = fold.apply(slots[added + element], bits);
    }
  }

  /** Probing mispredicts, which would take cache misses one at a time. This loop overlaps them. */
  private void warm(long[] entries, int start, int stop) {
    long seen = 0;
    for (int entry = start; entry < stop; entry += stride) {
      seen += slots[home(entries[entry])];
    }
    warmed = seen;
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
    long[] batch = new long[Math.min(size, BATCH) * stride];
    int length = 0;
    for (int at = firstFrom(0); at >= 0; at = after(at)) {
      for (int i = 0; i < stride; i++) {
        batch[length++] = slots[at + i];
      }
      if (length == batch.length) {
        sink.accept(batch, length / stride);
        length = 0;
      }
    }
    sink.accept(batch, length / stride);
    clear();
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
    long hash = key * multiplier;
    return (int) (((hash ^ (hash >>> 32)) * multiplier) >>> shift) * stride;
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
    allocate(Math.multiplyExact(2, end / stride));
    for (int at = 0; at < oldEnd; at += stride) {
      if (old[at] != 0) {
        System.arraycopy(old, at, slots, probe(old[at]), stride);
      }
    }
    System.arraycopy(old, oldEnd, slots, end, stride);
  }

  private void allocate(int capacity) {
    slots = new long[Math.multiplyExact(capacity + 1, stride)];
    shift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
    end = capacity * stride;
    room = roomIn(capacity);
  }
}
