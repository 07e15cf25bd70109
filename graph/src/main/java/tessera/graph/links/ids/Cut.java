package tessera.graph.links.ids;

import java.util.Arrays;

/**
 * How one input's ids are divided among partitions. A partition may have no range.
 *
 * @param input a fingerprint of the input's files and their versions
 * @param least the lowest id in the input
 * @param most the highest
 */
public record Cut(long input, long least, long most, long[] starts, int[] partitions) {
  public Ranges ranges() {
    return new Ranges(starts, partitions);
  }

  /** Empties the counts for about so many ids of one range; -1 stands for a range without ids. */
  public void reset(IdCounts counts, Ranges of, int range, long count) {
    if (range < 0) {
      counts.reset(0, 0, 0);
    } else {
      counts.reset(
          Bits.maxUnsigned(least, of.first(range)), Bits.minUnsigned(most, of.last(range)), count);
    }
  }

  /** Whether what was loaded under the other cut is just what this one would load. */
  public boolean sameAs(Cut other) {
    return input == other.input
        && Arrays.equals(starts, other.starts)
        && Arrays.equals(partitions, other.partitions);
  }
}
