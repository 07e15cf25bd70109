package tessera.core.table.primitive;

import java.util.Arrays;
import java.util.function.LongToIntFunction;
import java.util.function.ObjIntConsumer;
import tessera.api.Partitioner;

/**
 * A map from longs to a fixed number of longs, for what lasts one round. Each key lies just before
 * its value, so a lookup is one cache miss. Key 0 marks a free slot, and has a slot of its own.
 *
 * <p>With values of one long, a large map starts every probe at the first of four slots that share
 * a cache line (a bucket). Most keys are then found by comparing those four, without a branch.
 */
public final class LongMap {
  private static final int MIN_CAPACITY = 8;
  private static final int BATCH = 256;

  private static final int BUCKET_SLOTS = 4;
  private static final int LINE_LONGS = 8;

  /** Beyond so much of a value, the processor fetches ahead by itself. */
  private static final int MAX_WARMED_LONGS = 32;

  /** A large array is aligned to a cache line, and its header fills the place of one slot. */
  private static final int FIRST_BUCKET_SLOT = 3;

  /** Fewer keys than this are not worth a pass of their own. */
  private static final int MIN_PASS = 16;

  /** A map up to this size is taken to be in the cache already. */
  private static final int CACHED_LONGS = 4 << 10;

  /**
   * What a map is for. Each use and capacity hashes in its own way: entries that leave one map in
   * slot order would otherwise pile up in a corner of the next.
   */
  public enum Use {
    COMBINING(0x9e3779b97f4a7c15L),
    PENDING(0xe7037ed1a0b428dbL),
    PUTTING(0xd6e8feb86659fd93L),
    CACHING(0xa0761d6478bd642fL);

    private final long seed;

    Use(long seed) {
      this.seed = seed;
    }
  }

  private final Use use;
  private final int stride;
  private long seed;
  private long[] slots = {};

  // A probe starts at one of so many places, which are evenly spaced from the first.
  private int homes;
  private int firstHome;
  private int homeSpacing;

  private int end;
  private int room;
  private int size;
  private int peak;
  private boolean hasZero;

  /** For each entry of a batch, the place where its key is expected. */
  private int[] places = {};

  /** Where a batch's entries are whose keys were not in their buckets. */
  private int[] missed = {};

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

  /** Merges the entries at the front of an array, each a key followed by its value. */
  public void mergeAll(long[] entries, int count, Merger merger) {
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      if (slots.length > CACHED_LONGS && batch >= MIN_PASS) {
        mergeInPasses(entries, done * stride, batch, merger);
      } else {
        for (int i = done; i < done + batch; i++) {
          merge(entries, i * stride, merger);
        }
      }
    }
  }

  private void merge(long[] entries, int entry, Merger merger) {
    int at = add(entries[entry]);
    if (stride == 2 && at < 0) {
      slots[~at + 1] = entries[entry + 1];
    } else if (stride == 2) {
      slots[at + 1] = merger.apply(slots[at + 1], entries[entry + 1]);
    } else if (at < 0) {
      System.arraycopy(entries, entry, slots, ~at, stride);
    } else {
      merger.mergeInto(slots, at + 1, entries, entry + 1, stride - 1);
    }
  }

  /**
   * A probing loop mispredicts its branches, and so takes cache misses one at a time. Here a loop
   * without branches loads the slots first.
   */
  private void mergeInPasses(long[] entries, int start, int count, Merger merger) {
    findHomes(entries, start, count);
    warm(count, 0);
    if (stride != 2) {
      // The next slot too, where most keys are that are not at home.
      for (int offset = LINE_LONGS;
          offset < Math.min(stride, MAX_WARMED_LONGS);
          offset += LINE_LONGS) {
        warm(count, offset);
      }
      warm(count, stride);
      for (int i = 0; i < count; i++) {
        merge(entries, start + i * stride, merger);
      }
      return;
    }
    searchBuckets(entries, start, count);
    int left = mergeFound(entries, start, count, merger);
    warm(left, 0);
    for (int i = 0; i < left; i++) {
      merge(entries, missed[i], merger);
    }
  }

  private void findHomes(long[] entries, int start, int count) {
    if (places.length == 0) {
      places = new int[BATCH];
      missed = new int[BATCH];
    }
    for (int i = 0; i < count; i++) {
      places[i] = home(entries[start + i * stride]);
    }
  }

  private void warm(int count, int offset) {
    long[] cells = slots;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += cells[places[i] + offset];
    }
    warmed = seen;
  }

  /** Moves each place to the slot of its bucket that has the key, if one has. */
  private void searchBuckets(long[] entries, int start, int count) {
    long[] cells = slots;
    for (int i = 0; i < count; i++) {
      int at = places[i];
      long key = entries[start + 2 * i];
      int slot =
          oneIfEqual(cells[at + 2], key)
              | 2 * oneIfEqual(cells[at + 4], key)
              | 3 * oneIfEqual(cells[at + 6], key);
      places[i] = at + 2 * slot;
    }
  }

  private static int oneIfEqual(long one, long other) {
    return Long.numberOfLeadingZeros(one ^ other) >>> 6;
  }

  /**
   * Merges the entries whose keys are at their places. Returns how many others there are, and
   * leaves the next bucket of each at the front of the places.
   */
  private int mergeFound(long[] entries, int start, int count, Merger merger) {
    long[] cells = slots;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int at = places[i];
      int entry = start + 2 * i;
      if (cells[at] == entries[entry] && cells[at] != 0) {
        cells[at + 1] = merger.apply(cells[at + 1], entries[entry + 1]);
      } else {
        missed[left] = entry;
        places[left++] = Math.min(at + 2 * BUCKET_SLOTS, end);
      }
    }
    return left;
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

  /** Takes the entries between two places in an array. */
  @FunctionalInterface
  public interface RunVisitor {
    void visit(long[] entries, int from, int to);
  }

  /**
   * Hands over every entry, and clears. In a large map of single longs, those of a group come
   * together. They are sorted in two halves, since the free slots have room for one.
   */
  public void drainByGroup(int groups, LongToIntFunction groupOfKey, RunVisitor visitor) {
    if (size == 0) {
      return;
    }
    compact();
    int length = size * stride;
    try {
      if (stride != 2 || length <= CACHED_LONGS) {
        visitor.visit(slots, 0, length);
      } else {
        int middle = size / 2 * stride;
        int[] upper = sortPairs(middle, length, groups, groupOfKey);
        int[] lower = sortPairs(0, middle, groups, groupOfKey);
        for (int group = 0; group < groups; group++) {
          visitor.visit(slots, lower[group], lower[group + 1]);
          visitor.visit(slots, upper[group], upper[group + 1]);
        }
      }
    } finally {
      clear();
    }
  }

  /** Copies a range to just after itself, by group, and returns the bounds of the groups there. */
  private int[] sortPairs(int from, int to, int groups, LongToIntFunction groupOfKey) {
    long[] cells = slots;
    int[] bounds = new int[groups + 1];
    bounds[0] = to;
    for (int at = from; at < to; at += 2) {
      bounds[groupOfKey.applyAsInt(cells[at]) + 1] += 2;
    }
    for (int group = 0; group < groups; group++) {
      bounds[group + 1] += bounds[group];
    }
    int[] ends = bounds.clone();
    for (int at = from; at < to; at += 2) {
      int group = groupOfKey.applyAsInt(cells[at]);
      cells[ends[group]] = cells[at];
      cells[ends[group] + 1] = cells[at + 1];
      ends[group] += 2;
    }
    return bounds;
  }

  /** Moves the entries to the front, after which the map must be cleared. */
  private void compact() {
    long[] cells = slots;
    int length = 0;
    if (stride == 2) {
      for (int at = 0; at < end; at += 2) {
        long key = cells[at];
        cells[length] = key;
        cells[length + 1] = cells[at + 1];
        length += 2 - 2 * oneIfEqual(key, 0);
      }
    } else {
      for (int at = 0; at < end; at += stride) {
        if (cells[at] != 0) {
          System.arraycopy(cells, at, cells, length, stride);
          length += stride;
        }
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
    long hash = Long.reverseBytes(Partitioner.mix(key ^ seed)) >>> Integer.SIZE;
    return firstHome + (int) (hash * homes >>> Integer.SIZE) * homeSpacing;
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
    seed = Partitioner.mix(use.seed + capacity);
    boolean buckets = stride == 2 && slots.length > CACHED_LONGS;
    homes = buckets ? capacity / BUCKET_SLOTS - 1 : capacity;
    firstHome = buckets ? FIRST_BUCKET_SLOT * stride : 0;
    homeSpacing = buckets ? BUCKET_SLOTS * stride : stride;
    end = capacity * stride;
    room = roomIn(capacity);
  }
}
