package tessera.graph.links.bundle;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which of a partition's pages the bare values from each bundle are for. Never changes. */
final class Inflow {
  static final Inflow NONE = new Inflow(new TreeMap<>());

  private final long[] bundles;

  /** For each bundle and each of its channels, the page of each key, ascending. */
  private final int[][][] pages;

  private Inflow(SortedMap<Long, int[][]> byBundle) {
    bundles = byBundle.keySet().stream().mapToLong(Long::longValue).toArray();
    pages = byBundle.values().toArray(int[][][]::new);
  }

  int[] pages(long bundle, int channel) {
    return pages[Arrays.binarySearch(bundles, bundle)][channel];
  }

  /** With what is new, and without the bundles that are not among the ascending live ones. */
  Inflow with(Map<Long, int[][]> added, long[] live) {
    SortedMap<Long, int[][]> byBundle = new TreeMap<>(added);
    for (int i = 0; i < bundles.length; i++) {
      if (Arrays.binarySearch(live, bundles[i]) >= 0) {
        byBundle.putIfAbsent(bundles[i], pages[i]);
      }
    }
    return new Inflow(byBundle);
  }

  long bytes() {
    return Arrays.stream(pages).flatMap(Arrays::stream).mapToLong(keys -> 4L * keys.length).sum();
  }
}
