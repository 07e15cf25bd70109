import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Numbers ids from 0 in the order first seen. Many threads may use it. */
final class Numbering {
  private static final int EMPTY = 0;
  private static final int CLAIMED = -1;

  private final AtomicIntegerArray numbersPlusOne;
  private final long[] keys;
  private final long[] ids;
  private final AtomicInteger count = new AtomicInteger();

  Numbering(int mostIds) {
    int slots = 2 * Integer.highestOneBit(mostIds + mostIds / 4);
    numbersPlusOne = new AtomicIntegerArray(slots);
    keys = new long[slots];
    ids = new long[mostIds];
  }

  int numberOf(long id) {
    int mask = keys.length - 1;
    for (int slot = (int) mix(id) & mask; ; ) {
      int found = numbersPlusOne.get(slot);
      if (found == EMPTY && numbersPlusOne.compareAndSet(slot, EMPTY, CLAIMED)) {
        int number = count.getAndIncrement();
        keys[slot] = id;
        numbersPlusOne.set(slot, number + 1);
        ids[number] = id;
        return number;
      } else if (found > 0 && keys[slot] == id) {
        return found - 1;
      } else if (found > 0) {
        slot = (slot + 1) & mask;
      }
    }
  }

  int count() {
    return count.get();
  }

  long id(int number) {
    return ids[number];
  }

  static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
