package tessera.api;

/** Places keys in partitions. It must give the same answer on every node, always. */
@FunctionalInterface
public non-sealed interface Partitioner extends Keys {
  /** The key's partition, from 0 to {@code partitions - 1}. */
  int partitionOf(long key, int partitions);

  /** Spreads any keys evenly. */
  static Partitioner hash() {
    return (key, partitions) -> {
      // The high half of the unsigned product.
      long hash = mix(key);
      return (int) (Math.multiplyHigh(hash, partitions) + (hash >> 63 & partitions));
    };
  }

  /**
   * Cuts {@code [from, to)} into ranges of one width, rounded up, so the last partitions may get
   * fewer keys or none. Keys are signed, and those outside go with the nearer end.
   */
  static Partitioner range(long from, long to) {
    if (from >= to) {
      throw new IllegalArgumentException("the range from " + from + " to " + to + " is empty");
    }
    return (key, partitions) -> {
      long width = Long.divideUnsigned(to - from - 1, partitions) + 1;
      return (int) Long.divideUnsigned(Math.max(from, Math.min(key, to - 1)) - from, width);
    };
  }

  /** SplitMix64's finaliser: a one-to-one scrambling of the bits. */
  static long mix(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
