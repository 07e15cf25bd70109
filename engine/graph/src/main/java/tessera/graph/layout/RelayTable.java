package tessera.graph.layout;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * What a relay knows of the totals that pass it on their way to one partition: which are for the
 * same vertex. It is learnt from the keys as they pass, and never changes.
 *
 * <p>It depends on nothing but the keys, so it stays true in every later epoch. The totals of a
 * group that it does not know are forwarded, and a group that no longer comes this way is left out.
 *
 * @param groups ascending
 * @param ranks for each group, the rank of each of its keys among the distinct keys of all
 * @param keys how many are distinct
 */
public record RelayTable(long[] groups, int[][] ranks, int keys) {
  /** So that a message can name them all, and still hold its values. */
  public static final int MAX_GROUPS = 1024;

  /** About what a message costs on top of its values, counted in values. */
  private static final int VALUES_PER_MESSAGE = 16;

  /** Combining must save this share of the second hop to pay for unpacking and packing again. */
  private static final double LEAST_SAVING = 0.1;

  /** Empty if the groups have too few keys in common for combining to pay. */
  public static Optional<RelayTable> of(long[] groups, int[][] ranks, int keys) {
    long forwarded = Arrays.stream(ranks).mapToLong(each -> each.length + VALUES_PER_MESSAGE).sum();
    return groups.length > MAX_GROUPS || keys + VALUES_PER_MESSAGE > (1 - LEAST_SAVING) * forwarded
        ? Optional.empty()
        : Optional.of(new RelayTable(groups, ranks, keys));
  }

  /** The numbers that are in any of the ascending lists, ascending. */
  public static int[] union(List<int[]> lists) {
    BitSet present = new BitSet();
    for (int[] list : lists) {
      // From the highest, so that the set grows once.
      for (int i = list.length - 1; i >= 0; i--) {
        present.set(list[i]);
      }
    }
    int[] union = new int[present.cardinality()];
    for (int i = 0, next = -1; i < union.length; i++) {
      next = present.nextSetBit(next + 1);
      union[i] = next;
    }
    return union;
  }

  long bytes() {
    return Arrays.stream(ranks).mapToLong(each -> 4L * each.length).sum();
  }
}
