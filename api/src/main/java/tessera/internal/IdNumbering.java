package tessera.internal;

import java.util.Arrays;
import tessera.api.Partitioner;

/**
 * Numbers distinct ids from 0, in the order in which they are added. With it a kernel can keep what
 * it knows of other partitions' vertices in plain arrays, and fetch each of them once.
 */
public final class IdNumbering {
  /** Ids that differ only in so many low bits get adjacent slots, which share a cache line. */
  private static final int NEARBY_BITS = 4;

  /** Odd, so that a probe reaches every slot, and long enough to pass a run of nearby ids. */
  private static final int PROBE_STEP = (1 << NEARBY_BITS) + 1;

  private long[] ids = new long[16];

  /** Open addressing with a fixed step. A slot holds a number plus one, or 0 if it is free. */
  private int[] slots = new int[2 * ids.length];

  private int size;

  /** The id's number, which is the next unused one if the id is new. */
  public int add(long id) {
    int slot = slotOf(id);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    ids[size] = id;
    slots[slot] = ++size;
    if (size == ids.length) {
      grow();
    }
    return size - 1;
  }

  /** The id's number, or -1 if it was never added. */
  public int find(long id) {
    return slots[slotOf(id)] - 1;
  }

  /** How many distinct ids were added. */
  public int size() {
    return size;
  }

  /** The ids, indexed by their numbers. */
  public long[] toArray() {
    return Arrays.copyOf(ids, size);
  }

  private int slotOf(long id) {
    int mask = slots.length - 1;
    int slot = (int) (Partitioner.mix(id >>> NEARBY_BITS) ^ (id & (1 << NEARBY_BITS) - 1)) & mask;
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + PROBE_STEP) & mask;
    }
    return slot;
  }

  private void grow() {
    slots = new int[Math.multiplyExact(4, size)];
    ids = Arrays.copyOf(ids, 2 * size);
    for (int number = 0; number < size; number++) {
      slots[slotOf(ids[number])] = number + 1;
    }
  }
}
