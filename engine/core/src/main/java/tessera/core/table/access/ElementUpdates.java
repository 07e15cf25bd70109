package tessera.core.table.access;

import tessera.api.Partitioner;
import tessera.core.table.primitive.Fold;

/**
 * One thread's updates to single elements of vectors. As in a {@link HotKeyCache}, an update merges
 * with the one in its slot or evicts it. An entry is a key, an element's index, and its value.
 */
final class ElementUpdates {
  private static final int SLOT_BITS = 12;
  private static final int STRIDE = 3;

  private final Fold fold;
  private final SendBuffer outgoing;
  private final long[] evicted = new long[STRIDE];

  /** Made on first use. A slot holds one more than the index, so that 0 marks it as free. */
  private long[] slots = {};

  private boolean used;

  ElementUpdates(Fold fold, SendBuffer outgoing) {
    this.fold = fold;
    this.outgoing = outgoing;
  }

  void add(long key, int index, long bits) {
    if (slots.length == 0) {
      slots = new long[STRIDE << SLOT_BITS];
    }
    used = true;
    int at = STRIDE * (int) ((Partitioner.mix(key) + index) & ((1 << SLOT_BITS) - 1));
    if (slots[at] == key && slots[at + 1] == index + 1L) {
      slots[at + 2] = fold.apply(slots[at + 2], bits);
      return;
    }
    evict(at);
    slots[at] = key;
    slots[at + 1] = index + 1L;
    slots[at + 2] = bits;
  }

  private void evict(int at) {
    if (slots[at + 1] != 0) {
      evicted[0] = slots[at];
      evicted[1] = slots[at + 1] - 1;
      evicted[2] = slots[at + 2];
      slots[at + 1] = 0;
      outgoing.accept(evicted, 1);
    }
  }

  void endRound() {
    for (int at = 0; used && at < slots.length; at += STRIDE) {
      evict(at);
    }
    used = false;
    outgoing.send();
  }

  long bytes() {
    return (long) Long.BYTES * slots.length + outgoing.bytes();
  }
}
