package tessera.engine.links;

import java.util.Arrays;
import tessera.engine.step.Placement;

/**
 * How one input's ids are divided among partitions. A partition may have no range.
 *
 * @param input a fingerprint of the input's files and their versions
 * @param least the lowest id in the input
 * @param most the highest
 */
record Cut(long input, long least, long most, long[] starts, int[] partitions) {
  /**
   * Cuts ranges of equal cost: first one for each worker, so that a costly page upsets no worker's
   * total more than it must, and then one for each of the worker's partitions.
   *
   * @param workers every worker, in the order in which they get ranges
   */
  static Cut of(
      long input, long least, long most, Sample sample, Placement placement, int[] workers) {
    Costs costs = new Costs(sample);
    int[][] owned = Arrays.stream(workers).mapToObj(placement::partitionsOf).toArray(int[][]::new);
    long[] starts = new long[placement.partitions()];
    int[] partitions = new int[placement.partitions()];
    int ranges = 0;
    int from = 0;
    int sharesLeft = placement.partitions();
    for (int[] own : owned) {
      int to = own.length == 0 ? from : costs.endOfShare(from, costs.count, own.length, sharesLeft);
      sharesLeft -= own.length;
      for (int i = 0; i < own.length; i++) {
        int end = costs.endOfShare(from, to, 1, own.length - i);
        if (end > from) {
          starts[ranges] = ranges == 0 ? 0 : costs.ids[from];
          partitions[ranges++] = own[i];
        }
        from = end;
      }
    }
    // An empty sample leaves one range, of partition 0.
    ranges = Math.max(1, ranges);
    return new Cut(
        input, least, most, Arrays.copyOf(starts, ranges), Arrays.copyOf(partitions, ranges));
  }

  Ranges ranges() {
    return new Ranges(starts, partitions);
  }

  /** Empties the counts for about so many ids of one range; -1 stands for a range without ids. */
  void reset(IdCounts counts, Ranges of, int range, long count) {
    if (range < 0) {
      counts.reset(0, 0, 0);
    } else {
      counts.reset(
          Bits.maxUnsigned(least, of.first(range)), Bits.minUnsigned(most, of.last(range)), count);
    }
  }

  /** Whether what was loaded under the other cut is just what this one would load. */
  boolean sameAs(Cut other) {
    return input == other.input
        && Arrays.equals(starts, other.starts)
        && Arrays.equals(partitions, other.partitions);
  }

  /** The distinct ids of a sample in order, with the cost of all that lies before each. */
  private static final class Costs {
    private final long[] ids;
    private final long[] before;
    private int count;

    Costs(Sample sample) {
      long[] sources = Bits.sortUnsigned(sample.sources().clone());
      long[] pages = Bits.sortUnsigned(sample.pages().clone());
      ids = new long[sources.length + pages.length];
      before = new long[ids.length + 1];
      int source = 0;
      int page = 0;
      while (source < sources.length || page < pages.length) {
        if (page == pages.length
            || (source < sources.length
                && Long.compareUnsigned(sources[source], pages[page]) < 0)) {
          add(sources[source++], sample.linksEach());
        } else {
          add(pages[page++], sample.pagesEach() * Sample.PAGE_COST);
        }
      }
    }

    private void add(long id, long cost) {
      if (count == 0 || ids[count - 1] != id) {
        ids[count++] = id;
        before[count] = before[count - 1];
      }
      before[count] += cost;
    }

    /** Where the first {@code shares} out of {@code of} end, as nearly as whole ids allow. */
    int endOfShare(int from, int to, int shares, int of) {
      long aim = before[from] + (before[to] - before[from]) * shares / of;
      int found = Arrays.binarySearch(before, from, to + 1, aim);
      int above = found >= 0 ? found : -found - 1;
      return found < 0 && aim - before[above - 1] < before[above] - aim ? above - 1 : above;
    }
  }
}
