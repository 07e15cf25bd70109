package tessera.graph.links.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.share.Reading;

/**
 * What is recorded of a load: enough to tell which splits a lost partition came from.
 *
 * @param firstRanges for each split, the range of its lowest source
 * @param lastRanges that of its highest, or -1 if it is empty
 * @param checksums of each split, as it was first read
 */
record Layout(long splitBytes, Cut cut, int[] firstRanges, int[] lastRanges, int[] checksums) {
  static Layout of(long splitBytes, Cut cut, List<ParseStep.Extent> extents) {
    Ranges ranges = cut.ranges();
    int[] first = new int[extents.size()];
    int[] last = new int[extents.size()];
    for (ParseStep.Extent extent : extents) {
      first[extent.split()] = extent.count() == 0 ? 0 : ranges.rangeOf(extent.least());
      last[extent.split()] = extent.count() == 0 ? -1 : ranges.rangeOf(extent.most());
    }
    return new Layout(
        splitBytes,
        cut,
        first,
        last,
        extents.stream().mapToInt(ParseStep.Extent::checksum).toArray());
  }

  /** The splits that may hold links or pages of these partitions. */
  List<Reading> feeding(int[] partitions, Splits splits) {
    BitSet wanted = new BitSet();
    Arrays.stream(partitions).forEach(wanted::set);
    int[] wantedBefore = new int[cut.partitions().length + 1];
    for (int range = 0; range < cut.partitions().length; range++) {
      wantedBefore[range + 1] = wantedBefore[range] + (wanted.get(cut.partitions()[range]) ? 1 : 0);
    }
    return splits.readings().stream()
        .filter(
            each ->
                wantedBefore[lastRanges[each.index()] + 1]
                    > wantedBefore[firstRanges[each.index()]])
        .map(
            each ->
                new Reading(
                    each.index(), each.split(), each.lone(), Optional.of(checksums[each.index()])))
        .toList();
  }
}
