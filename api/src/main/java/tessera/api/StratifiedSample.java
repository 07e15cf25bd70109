package tessera.api;

/**
 * Some of the numbers below a count: one from each of as many even ranges. It depends on nothing
 * else, and any member can be found alone, so partitions need not agree on anything to draw it.
 *
 * @param size a larger one than the count is taken for the count
 */
public record StratifiedSample(long count, long size, long seed) {
  public StratifiedSample {
    size = Math.min(size, count);
    if (size < 0 || (size < count && size > Integer.MAX_VALUE)) {
      throw new IllegalArgumentException("a sample has from 0 to 2^31 - 1 members, not " + size);
    }
  }

  /** The members ascend with their indexes, from 0. The one at the size is the count. */
  public long member(long index) {
    if (index == size) {
      return count;
    }
    long start = startOf(index);
    long luck = Partitioner.mix(Partitioner.mix(seed) + (index + 1) * 0x9e3779b97f4a7c15L);
    return start + (luck >>> 1) % (startOf(index + 1) - start);
  }

  /** How many members are below a number, which is at most the count. */
  public long countBelow(long number) {
    long low = 0;
    for (long high = size; low < high; ) {
      long middle = (low + high) >>> 1;
      if (member(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long startOf(long range) {
    return range * (count / size) + range * (count % size) / size;
  }
}
