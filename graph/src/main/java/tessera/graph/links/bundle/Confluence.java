package tessera.graph.links.bundle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import tessera.graph.links.ids.Ranking;
import tessera.graph.links.packed.Run;
import tessera.graph.links.route.KeyBlock;

/**
 * What a relay knows of the values that pass it on their way to one partition: which are for the
 * same page. It is learnt from the keys as they pass, and never changes.
 *
 * <p>It depends on nothing but the keys, so it stays true in every later epoch. A bundle that it
 * does not know is forwarded, and one that no longer comes this way is left out.
 *
 * @param bundles ascending
 * @param places for each bundle, where each of its keys lies among the distinct keys of all
 * @param keys how many are distinct
 */
public record Confluence(long[] bundles, int[][] places, int keys) {
  /** So that a parcel can name them all, and still hold its values. */
  public static final int MAX_BUNDLES = 1024;

  /** About what a parcel costs on top of its values, counted in values. */
  private static final int VALUES_A_PARCEL = 16;

  /** Combining must save this share of the second hop to pay for unpacking and packing again. */
  private static final double LEAST_SAVING = 0.1;

  /** Empty if the bundles' routes have too few targets in common for combining to pay. */
  public static Optional<Confluence> of(SortedMap<Long, List<KeyBlock>> blocksByBundle) {
    if (blocksByBundle.size() < 2 || blocksByBundle.size() > MAX_BUNDLES) {
      return Optional.empty();
    }
    long[][] ids = blocksByBundle.values().stream().map(Confluence::ids).toArray(long[][]::new);
    Ranking ranking = Ranking.of(ids);
    long forwarded = Arrays.stream(ids).mapToLong(each -> each.length + VALUES_A_PARCEL).sum();
    if (ranking.distinct() + VALUES_A_PARCEL > (1 - LEAST_SAVING) * forwarded) {
      return Optional.empty();
    }
    int[][] places = Arrays.stream(ids).map(ranking::ranksOf).toArray(int[][]::new);
    // Values come in the order of their keys, whatever the order that the blocks came in.
    Arrays.stream(places).forEach(Arrays::sort);
    long[] bundles = blocksByBundle.keySet().stream().mapToLong(Long::longValue).toArray();
    return Optional.of(new Confluence(bundles, places, ranking.distinct()));
  }

  /** The numbers that are in any of the lists, ascending. */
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
    return Arrays.stream(places).mapToLong(each -> 4L * each.length).sum();
  }

  private static long[] ids(List<KeyBlock> blocks) {
    long[] ids = new long[blocks.stream().mapToInt(KeyBlock::count).sum()];
    long[] batch = new long[Math.min(Run.MAX_LINKS, ids.length)];
    int[] filled = new int[1];
    for (KeyBlock block : blocks) {
      block.read(
          batch,
          (some, count) -> {
            System.arraycopy(some, 0, ids, filled[0], count);
            filled[0] += count;
          });
    }
    return ids;
  }
}
