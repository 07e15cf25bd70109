package tessera.engine.table.access;

import java.util.Arrays;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;

/**
 * Combines updates to nearby keys by indexing, not hashing: a direct-mapped cache of blocks of
 * consecutive keys. It holds every key if they are dense and few enough. Otherwise it stays small,
 * and follows a kernel's locality, such as the links within a site. Values have one element.
 */
final class KeyBlocks {
  private static final int BLOCK_BITS = 9;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final long FREE = -1;

  /** Enough for locality, and about a core's own cache. */
  private static final int LOCAL_KEYS = 1 << 18;

  // Sweeping a block out costs about as much as these many misses, so thrashing loses little.
  private static final int MISSES_TO_CLAIM = 8;
  private static final int MISSES_TO_EVICT = 120;

  /** Takes a combined update that is leaving. */
  interface Sink {
    void accept(long key, long bits);
  }

  private final Fold fold;
  private final Sink sink;
  private final int maxKeys;
  private long[] values = {};
  private long[] tags = {FREE};
  private byte[] misses = new byte[1];

  // Of this round: how many updates there were, and the range of blocks in a sample of them.
  private long updates;
  private long lowest = Long.MAX_VALUE;
  private long highest;

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  KeyBlocks(Fold fold, long maxBytes, Sink sink) {
    this.fold = fold;
    this.sink = sink;
    maxKeys = Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, BLOCK, 1 << 30));
  }

  /** Takes what it can of a batch, moves the other entries to its front, and counts those. */
  int absorb(byte[] batch, int count) {
    growFor(batch, count);
    if (values.length > LOCAL_KEYS) {
      warm(batch, count);
    }
    return values.length == 0 ? count : merge(batch, count);
  }

  /** A loop this short has more cache misses in flight than the one that merges. */
  private void warm(byte[] batch, int count) {
    long[] cells = values;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      int cell = Bytes.getInt(batch, i * ENTRY_BYTES) & (cells.length - 1);
      seen += cells[cell] + tags[cell >>> BLOCK_BITS];
    }
    warmed = seen;
  }

  private int merge(byte[] batch, int count) {
    int left = 0;
    for (int at = 0; at < count * ENTRY_BYTES; at += ENTRY_BYTES) {
      long key = Bytes.getLong(batch, at);
      long bits = Bytes.getLong(batch, at + Long.BYTES);
      if (!take(key, bits)) {
        missed((int) (key >>> BLOCK_BITS) & (tags.length - 1), key);
        Bytes.putLong(batch, left, key);
        Bytes.putLong(batch, left + Long.BYTES, bits);
        left += ENTRY_BYTES;
      }
    }
    return left / ENTRY_BYTES;
  }

  /**
   * Merges an update if its block is here. It refuses one that would leave the identity, which a
   * sweep takes for no update although it must make its key present.
   */
  boolean take(long key, long bits) {
    if (tags[(int) (key >>> BLOCK_BITS) & (tags.length - 1)] != key >>> BLOCK_BITS) {
      return false;
    }
    int cell = (int) key & (values.length - 1);
    long merged = fold.apply(values[cell], bits);
    if (merged == fold.identity()) {
      return false;
    }
    values[cell] = merged;
    return true;
  }

  private void missed(int place, long key) {
    if (++misses[place] >= (tags[place] == FREE ? MISSES_TO_CLAIM : MISSES_TO_EVICT)) {
      sweep(place);
      tags[place] = key >>> BLOCK_BITS;
      misses[place] = 0;
    }
  }

  /** Grows only once the round has shown updates enough to pay for the room. */
  private void growFor(byte[] batch, int count) {
    updates += count;
    for (int at = 0; at < count * ENTRY_BYTES; at += 8 * ENTRY_BYTES) {
      long block = Bytes.getLong(batch, at) >>> BLOCK_BITS;
      lowest = Math.min(lowest, block);
      highest = Math.max(highest, block);
    }
    int wanted =
        highest - lowest < maxKeys / BLOCK
            ? BLOCK << (Long.SIZE - Long.numberOfLeadingZeros(highest - lowest))
            : Math.min(LOCAL_KEYS, maxKeys);
    if (wanted > values.length && updates >= wanted / 32) {
      sweepAll(0);
      values = new long[wanted];
      Arrays.fill(values, fold.identity());
      tags = new long[wanted / BLOCK];
      Arrays.fill(tags, FREE);
      misses = new byte[tags.length];
    }
  }

  /**
   * Passes on all that it holds.
   *
   * @param start any number that differs between senders, so that they begin at different owners
   */
  void endRound(long start) {
    if (updates > 0) {
      sweepAll((int) start);
      Arrays.fill(misses, (byte) 0);
    }
    updates = 0;
    lowest = Long.MAX_VALUE;
    highest = 0;
  }

  private void sweepAll(int start) {
    for (int i = 0; i < tags.length; i++) {
      sweep((start + i) & (tags.length - 1));
    }
  }

  private void sweep(int place) {
    if (tags[place] == FREE) {
      return;
    }
    long identity = fold.identity();
    for (int part = 0; part < BLOCK; part += Long.SIZE) {
      int from = place * BLOCK + part;
      long held = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        long difference = values[from + i] ^ identity;
        held |= (difference | -difference) >>> 63 << i;
      }
      for (; held != 0; held &= held - 1) {
        int i = Long.numberOfTrailingZeros(held);
        sink.accept((tags[place] << BLOCK_BITS) + part + i, values[from + i]);
        values[from + i] = identity;
      }
    }
    tags[place] = FREE;
  }

  long bytes() {
    return (long) Long.BYTES * values.length + (Long.BYTES + 1L) * tags.length;
  }
}
