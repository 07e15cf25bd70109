package tessera.graph.leiden;

import java.util.Arrays;

/**
 * Lists of labels with their summed weights, end to end. A hash table finds those of the open list,
 * which are in the order of their first mention.
 */
final class Tally {
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;

  long[] labels = new long[64];
  double[] weights = new double[labels.length];
  int size;

  /** Places in the lists, plus one. Those before the open list count as free. */
  private int[] slots = new int[1 << 10];

  private int start;

  /** Drops all lists. */
  void clear() {
    Arrays.fill(slots, 0);
    size = 0;
    start = 0;
  }

  /** Opens another list, and returns where it starts. */
  int open() {
    start = size;
    return start;
  }

  void add(long label, double weight) {
    int slot = slotOf(label);
    if (slots[slot] > start) {
      weights[slots[slot] - 1] += weight;
      return;
    }
    labels[size] = label;
    weights[size] = weight;
    slots[slot] = ++size;
    if (size == labels.length || size - start > slots.length / 4) {
      grow();
    }
  }

  /** Where a label of the open list is. */
  int placeOf(long label) {
    return slots[slotOf(label)] - 1;
  }

  private int slotOf(long label) {
    int slot = (int) ((label * GOLDEN) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    while (slots[slot] > start && labels[slots[slot] - 1] != label) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    if (size == labels.length) {
      labels = Arrays.copyOf(labels, Math.multiplyExact(2, size));
      weights = Arrays.copyOf(weights, labels.length);
    }
    if (size - start > slots.length / 4) {
      slots = new int[Math.multiplyExact(2, slots.length)];
      for (int place = start; place < size; place++) {
        slots[slotOf(labels[place])] = place + 1;
      }
    }
  }
}
