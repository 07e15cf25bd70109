package tessera.core.table.access;

import tessera.core.table.primitive.Fold;

/**
 * A direct-mapped cache of updates. An update merges with the entry in its slot if the keys are
 * equal, and otherwise evicts it. So a frequent key stays combined, at almost no cost to the rest.
 */
final class HotKeyCache {
  private static final int MAX_LONGS = 16 << 10;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Fold fold;
  private final int stride;
  private final int shift;

  /** Key 0 marks a free slot. Its own updates go to the last slot, where key 1 marks that. */
  private final long[] slots;

  private final int zeroSlot;

  HotKeyCache(Fold fold, int width) {
    this.fold = fold;
    stride = 1 + width;
    int capacity = Integer.highestOneBit(Math.max(64, MAX_LONGS / stride));
    shift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
    zeroSlot = capacity * stride;
    slots = new long[zeroSlot + stride];
    slots[zeroSlot] = 1;
  }

  /** Takes a batch, puts the evicted entries at its front, and counts those. */
  int absorb(long[] entries, int count) {
    int evicted = 0;
    for (int at = 0; at < count * stride; at += stride) {
      long key = entries[at];
      int slot = key == 0 ? zeroSlot : (int) (key * MULTIPLIER >>> shift) * stride;
      long held = slots[slot];
      if (stride == 2) {
        long value = entries[at + 1];
        entries[evicted] = held;
        entries[evicted + 1] = slots[slot + 1];
        slots[slot + 1] = held == key ? fold.apply(slots[slot + 1], value) : value;
      } else {
        entries[evicted] = held;
        for (int i = 1; i < stride; i++) {
          long value = entries[at + i];
          entries[evicted + i] = slots[slot + i];
          slots[slot + i] = held == key ? fold.apply(slots[slot + i], value) : value;
        }
      }
      slots[slot] = key;
      evicted += held == key || held == free(slot) ? 0 : stride;
    }
    return evicted / stride;
  }

  private long free(int slot) {
    return slot == zeroSlot ? 1 : 0;
  }

  void drain(Combiner.Sink sink) {
    long[] entries = new long[slots.length];
    int length = 0;
    for (int slot = 0; slot < slots.length; slot += stride) {
      if (slots[slot] != free(slot)) {
        System.arraycopy(slots, slot, entries, length, stride);
        length += stride;
        slots[slot] = free(slot);
      }
    }
    sink.accept(entries, length / stride);
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}
