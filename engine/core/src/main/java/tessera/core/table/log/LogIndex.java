package tessera.core.table.log;

import java.util.Arrays;
import tessera.core.table.primitive.PairMap;
import tessera.protocol.encoding.Bytes;

/**
 * From a key's hash to its record in a {@link Log}, at 8 bytes a slot: 24 bits of the hash, and the
 * low 40 of the address. A slot's place follows from those 24, so growing never reads a key. The
 * shards have different sizes, and so grow in different rounds.
 */
final class LogIndex {
  static final long ABSENT = -1;

  static final int SHARDS = PairMap.SHARDS;
  private static final int ADDRESS_BITS = 40;
  private static final int TAG_BITS = Long.SIZE - ADDRESS_BITS;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
  private static final int LINE_BYTES = 64;

  /** Beyond so much of a record, the processor fetches ahead by itself. */
  private static final int MAX_WARMED_BYTES = 10 * LINE_BYTES;

  /** Few probes go further than so many slots. */
  private static final int USUAL_PROBE = 4;

  /** So many slots are read in order in the time of one cache miss. */
  private static final int SLOTS_PER_MISS = 32;

  private static final long[] EMPTY = new long[1];

  private final Log log;
  private final long[][] shards = new long[SHARDS][];
  private final int[] counts = new int[SHARDS];
  private long slotCount;

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  LogIndex(Log log) {
    this.log = log;
    Arrays.fill(shards, EMPTY);
  }

  /** The address of the record with this key, or {@link #ABSENT}. */
  long find(long hash, byte[] key, int from, int length) {
    long[] slots = shards[shard(hash)];
    long tag = tag(hash);
    for (int at = home(tag, slots); slots[at] != 0; at = next(at, slots)) {
      if (slots[at] >>> ADDRESS_BITS == tag) {
        long address = address(slots[at]);
        if (hasKey(address, key, from, length)) {
          return address;
        }
      }
    }
    return ABSENT;
  }

  boolean hasKey(long address, byte[] key, int from, int length) {
    byte[] slab = log.slab(address);
    int at = Log.offset(address);
    return LogRecord.keyLength(slab, at) == length
        && LogRecord.sameBytes(slab, LogRecord.keyAt(slab, at), key, from, length);
  }

  /** The address of a key's record, in a log whose keys are all longs. */
  long find(long hash, long key) {
    long[] slots = shards[shard(hash)];
    long tag = tag(hash);
    for (int at = home(tag, slots); slots[at] != 0; at = next(at, slots)) {
      if (slots[at] >>> ADDRESS_BITS == tag) {
        long address = address(slots[at]);
        byte[] slab = log.slab(address);
        if (Bytes.getLong(slab, LogRecord.keyAt(slab, Log.offset(address))) == key) {
          return address;
        }
      }
    }
    return ABSENT;
  }

  /**
   * Replaces each of some hashes by the address of the first record that may have it, or by {@link
   * #ABSENT}. The short loops let the cache misses overlap, first of the slots and then of the
   * records.
   */
  void findCandidates(long[] hashes, int count, int recordBytes) {
    // Stored only so that the loads are not optimised away.
    hashes[count] = warmSlots(hashes, count);
    probeAll(hashes, count);
    int last = Math.min(recordBytes, MAX_WARMED_BYTES) - 1;
    hashes[count] +=
        last < LINE_BYTES ? warmEnds(hashes, count, last) : warmLines(hashes, count, last);
  }

  private long warmSlots(long[] hashes, int count) {
    long seen = 0;
    for (int i = 0; i < count; i++) {
      long[] slots = shards[shard(hashes[i])];
      int at = home(hashes[i] >>> ADDRESS_BITS, slots);
      seen += slots[at] + slots[Math.min(at + USUAL_PROBE, slots.length - 1)];
    }
    return seen;
  }

  private void probeAll(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      long[] slots = shards[shard(hashes[i])];
      long tag = tag(hashes[i]);
      int at = home(tag, slots);
      while (slots[at] != 0 && slots[at] >>> ADDRESS_BITS != tag) {
        at = next(at, slots);
      }
      hashes[i] = slots[at] == 0 ? ABSENT : address(slots[at]);
    }
  }

  private long warmEnds(long[] addresses, int count, int last) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      if (addresses[i] != ABSENT) {
        byte[] slab = log.slab(addresses[i]);
        int at = Log.offset(addresses[i]);
        // A branch, so that the loads need not wait for the slab's length.
        if (at + last < slab.length) {
          seen += slab[at] + slab[at + last];
        }
      }
    }
    return seen;
  }

  private long warmLines(long[] addresses, int count, int last) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      if (addresses[i] != ABSENT) {
        byte[] slab = log.slab(addresses[i]);
        int at = Log.offset(addresses[i]);
        for (int offset = 0;
            offset < last + LINE_BYTES && at + last < slab.length;
            offset += LINE_BYTES) {
          seen += slab[at + Math.min(offset, last)];
        }
      }
    }
    return seen;
  }

  /** Reads a shard into the cache, if that is quicker than the misses of so many lookups. */
  void warm(int shard, int lookups) {
    long[] slots = shards[shard];
    if (slots.length / SLOTS_PER_MISS < lookups) {
      for (int at = 0; at < slots.length; at += LINE_BYTES / Long.BYTES) {
        warmed += slots[at];
      }
    }
  }

  void insert(long hash, long address) {
    int shard = shard(hash);
    if (++counts[shard] > shards[shard].length / 4 * 3) {
      grow(shard);
    }
    place(entry(hash, address), shards[shard]);
  }

  void move(long hash, long from, long to) {
    long[] slots = shards[shard(hash)];
    slots[placeOf(entry(hash, from), slots)] = entry(hash, to);
  }

  void remove(long hash, long address) {
    long[] slots = shards[shard(hash)];
    counts[shard(hash)]--;
    int hole = placeOf(entry(hash, address), slots);
    // Later entries of the run move back, so that no probe stops short at the hole.
    for (int at = next(hole, slots); slots[at] != 0; at = next(at, slots)) {
      int home = home(slots[at] >>> ADDRESS_BITS, slots);
      if (Math.floorMod(at - home, slots.length) >= Math.floorMod(at - hole, slots.length)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
  }

  /** Keeps the room of shards that used a fair part of it. */
  void clear() {
    for (int shard = 0; shard < SHARDS; shard++) {
      if (shards[shard].length > 32 * (counts[shard] + 1)) {
        slotCount -= shards[shard].length;
        shards[shard] = EMPTY;
      } else if (counts[shard] > 0) {
        Arrays.fill(shards[shard], 0);
      }
      counts[shard] = 0;
    }
  }

  long bytes() {
    return Long.BYTES * slotCount;
  }

  private void grow(int shard) {
    long[] old = shards[shard];
    boolean first = old.length == EMPTY.length;
    long[] slots = new long[first ? 8 + shard % 8 : Math.multiplyExact(2, old.length)];
    for (long entry : old) {
      if (entry != 0) {
        place(entry, slots);
      }
    }
    shards[shard] = slots;
    slotCount += slots.length - (first ? 0 : old.length);
  }

  private static void place(long entry, long[] slots) {
    int at = home(entry >>> ADDRESS_BITS, slots);
    while (slots[at] != 0) {
      at = next(at, slots);
    }
    slots[at] = entry;
  }

  private static int placeOf(long entry, long[] slots) {
    int at = home(entry >>> ADDRESS_BITS, slots);
    for (; slots[at] != entry; at = next(at, slots)) {
      if (slots[at] == 0) {
        throw new IllegalStateException("a live record is missing from its index");
      }
    }
    return at;
  }

  private long address(long entry) {
    return log.tail() + ((entry - log.tail()) & ADDRESS_MASK);
  }

  private static long entry(long hash, long address) {
    return tag(hash) << ADDRESS_BITS | (address & ADDRESS_MASK);
  }

  private static long tag(long hash) {
    return Math.max(1, hash >>> ADDRESS_BITS);
  }

  static int shard(long hash) {
    return (int) hash & (SHARDS - 1);
  }

  private static int home(long tag, long[] slots) {
    return (int) ((tag * slots.length) >>> TAG_BITS);
  }

  private static int next(int at, long[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
