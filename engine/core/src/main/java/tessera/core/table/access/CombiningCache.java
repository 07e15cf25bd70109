package tessera.core.table.access;

import tessera.api.Partitioner;
import tessera.core.table.primitive.Merger;

/**
 * A direct-mapped cache of updates. Each merges with the one in its slot if their keys are equal,
 * and otherwise evicts it. So frequent keys stay combined, without probing. While too few updates
 * hit, most bypass it. An entry is one or two longs of key, followed by the value's elements.
 */
final class CombiningCache {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MAX_CREDIT = 16 << 10;

  /** When the credit is spent, so many updates bypass the cache. It then has a trial. */
  private static final int BYPASSED_UPDATES = 12 << 10;

  private static final int TRIAL_CREDIT = 200;
  private static final int WATCHED_ENTRIES = 40;

  private final Merger merger;
  private final int keyLongs;
  private final int stride;
  private final int slots;

  // Both are made on first use. A slot that is in use has a 1.
  private long[] entries = {};
  private byte[] used = {};
  private int size;

  /** What hits have saved, less one for each update that was looked up. */
  private long credit = MAX_CREDIT;

  private int leftToBypass;

  CombiningCache(Merger merger, int keyLongs, int width, int maxLongs, int maxEntries) {
    this.merger = merger;
    this.keyLongs = keyLongs;
    stride = keyLongs + width;
    slots = Math.clamp(maxLongs / stride, 1, maxEntries);
  }

  int size() {
    return size;
  }

  /**
   * Replaces the entries at the front of an array by those that go on, and counts those.
   *
   * @param worthOfHit how many lookups cost as much as one entry that goes on
   */
  int absorb(long[] batch, int count, int worthOfHit) {
    if (count == 0 || (leftToBypass > 0 && !startsWithRepeats(batch, count))) {
      leftToBypass -= count;
      return count;
    }
    leftToBypass = 0;
    if (entries.length == 0) {
      entries = new long[slots * stride];
      used = new byte[slots];
    }
    int sizeBefore = size;
    int left = stride == 2 ? absorbPairs(batch, count) : absorbWide(batch, count);
    long hits = (long) count - left - (size - sizeBefore);
    credit = Math.min(MAX_CREDIT, credit + hits * worthOfHit - count);
    if (credit < 0) {
      credit = TRIAL_CREDIT;
      leftToBypass = BYPASSED_UPDATES;
    }
    return left;
  }

  /** Notices at once a key that has turned very hot. */
  private boolean startsWithRepeats(long[] batch, int count) {
    for (int at = stride; at < Math.min(count, WATCHED_ENTRIES) * stride; at += stride) {
      if (batch[at] == batch[at - stride]) {
        return true;
      }
    }
    return false;
  }

  /** Without a branch, which would be mispredicted. */
  private int absorbPairs(long[] batch, int count) {
    long[] cells = entries;
    byte[] inUse = used;
    long identity = merger.identity();
    int end = 0;
    int occupied = 0;
    for (int from = 0; from < 2 * count; from += 2) {
      long key = batch[from];
      long value = batch[from + 1];
      int slot = slotOf(key);
      long oldKey = cells[2 * slot];
      long oldValue = cells[2 * slot + 1];
      int oneIfUsed = inUse[slot];
      int oneIfHit = (Long.numberOfLeadingZeros(oldKey ^ key) >>> 6) & oneIfUsed;
      cells[2 * slot] = key;
      cells[2 * slot + 1] = merger.apply(identity ^ ((identity ^ oldValue) & -oneIfHit), value);
      inUse[slot] = 1;
      batch[end] = oldKey;
      batch[end + 1] = oldValue;
      end += 2 * (oneIfUsed - oneIfHit);
      occupied += oneIfUsed;
    }
    size += count - occupied;
    return end / 2;
  }

  private int absorbWide(long[] batch, int count) {
    int end = 0;
    for (int from = 0; from < count * stride; from += stride) {
      long lastOfKey = batch[from + keyLongs - 1];
      int slot = slotOf(Partitioner.mix(batch[from]) + lastOfKey);
      int at = slot * stride;
      if (used[slot] == 0) {
        System.arraycopy(batch, from, entries, at, stride);
        used[slot] = 1;
        size++;
      } else if (entries[at] == batch[from] && entries[at + keyLongs - 1] == lastOfKey) {
        merger.mergeInto(entries, at + keyLongs, batch, from + keyLongs, stride - keyLongs);
      } else {
        for (int i = 0; i < stride; i++) {
          long evicted = entries[at + i];
          entries[at + i] = batch[from + i];
          batch[end + i] = evicted;
        }
        end += stride;
      }
    }
    return end / stride;
  }

  private int slotOf(long key) {
    return (int) ((((key * MULTIPLIER) >>> Integer.SIZE) * slots) >>> Integer.SIZE);
  }

  /** Passes on all that it holds. */
  void endRound(Combiner.Sink sink) {
    for (int slot = 0, end = 0; end < size * stride; slot++) {
      if (used[slot] != 0) {
        used[slot] = 0;
        System.arraycopy(entries, slot * stride, entries, end, stride);
        end += stride;
      }
    }
    sink.accept(entries, size);
    size = 0;
    credit = MAX_CREDIT;
    leftToBypass = 0;
  }

  long bytes() {
    return (long) Long.BYTES * entries.length + used.length;
  }
}
