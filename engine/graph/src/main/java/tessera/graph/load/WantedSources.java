package tessera.graph.load;

import java.util.Arrays;
import tessera.graph.ids.Ranges;
import tessera.graph.rows.RowStore;

/** The ids of some partitions. */
final class WantedSources {
  private final Ranges ranges;

  /** For each range, how many of those before it are wanted. */
  private final int[] before;

  /** The partitions ascend. */
  WantedSources(Ranges ranges, int[] partitions) {
    this.ranges = ranges;
    before = new int[ranges.count() + 1];
    for (int range = 0; range < ranges.count(); range++) {
      boolean wanted = Arrays.binarySearch(partitions, ranges.partition(range)) >= 0;
      before[range + 1] = before[range] + (wanted ? 1 : 0);
    }
  }

  boolean contains(long id) {
    int range = ranges.rangeOf(id);
    return before[range + 1] > before[range];
  }

  boolean overlaps(RowStore.Extent extent) {
    return Long.compareUnsigned(extent.first(), extent.last()) <= 0
        && before[ranges.rangeOf(extent.last()) + 1] > before[ranges.rangeOf(extent.first())];
  }
}
