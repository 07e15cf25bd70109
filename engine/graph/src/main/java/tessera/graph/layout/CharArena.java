package tessera.graph.layout;

/**
 * A bump allocator for the arrays of {@link GroupedRows}, for one thread. Its slabs are too large
 * for the collector to copy, whereas small arrays would each be copied once or twice before they
 * were old, with all threads stopped.
 */
public final class CharArena {
  /** Smaller slabs would be copied as well, in a large heap: its regions have 16 MiB. */
  private static final int MIN_SLAB_BYTES = 16 << 20;

  private static final int MAX_SLAB_BYTES = 32 << 20;

  /** Leaves room for the array's header, so that a slab fills whole regions of the heap. */
  private static final int HEADER_BYTES = 64;

  /** The last slab is half empty on average, so a slab is at most this part of the total. */
  private static final int MIN_SLABS = 2;

  /** Consecutive elements of an array, from {@code start}. */
  record Slice(char[] array, int start) {}

  private final int slabLength;
  private char[] slab = new char[0];
  private int used;

  /** For about so many elements in all. If they are few, each slice is an array of its own. */
  public CharArena(long expectedLength) {
    long bytes = Long.highestOneBit(Character.BYTES * expectedLength / MIN_SLABS);
    slabLength =
        bytes < MIN_SLAB_BYTES
            ? 0
            : (int) (Math.min(bytes, MAX_SLAB_BYTES) - HEADER_BYTES) / Character.BYTES;
  }

  Slice allocate(int length) {
    if (length > slab.length - used) {
      // A long slice would waste much of the slab that it does not fit in.
      if (length > slabLength / 16) {
        return new Slice(new char[length], 0);
      }
      slab = new char[slabLength];
      used = 0;
    }
    used += length;
    return new Slice(slab, used - length);
  }
}
