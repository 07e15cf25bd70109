package tessera.graph.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.source.EdgeSource;

/**
 * What is recorded of a load: enough to tell which splits a lost partition came from.
 *
 * @param packedBytes what all edges take while they load
 * @param hasWeights whether weights are wanted, and any is not 1
 * @param firstRanges for each split, the range of its lowest source
 * @param lastRanges that of its highest, or -1 if it is empty
 * @param checksums of each split, as it was first read
 */
record LoadLayout(
    long splitBytes,
    long packedBytes,
    boolean hasWeights,
    Partitioning partitioning,
    int[] firstRanges,
    int[] lastRanges,
    int[] checksums) {

  static LoadLayout of(long splitBytes, Partitioning partitioning, ReadStep.Report read) {
    Ranges ranges = partitioning.ranges();
    int[] first = new int[read.extents().size()];
    int[] checksums = new int[first.length];
    int[] last = new int[first.length];
    for (ReadStep.Extent extent : read.extents()) {
      checksums[extent.split()] = extent.checksum();
      first[extent.split()] = extent.count() == 0 ? 0 : ranges.rangeOf(extent.least());
      last[extent.split()] = extent.count() == 0 ? -1 : ranges.rangeOf(extent.most());
    }
    return new LoadLayout(
        splitBytes, read.packedBytes(), read.hasWeights(), partitioning, first, last, checksums);
  }

  /** Those of the splits that may hold edges or vertices of these partitions. */
  List<EdgeSource.Split> feeding(int[] partitions, List<EdgeSource.Split> splits) {
    BitSet wanted = new BitSet();
    Arrays.stream(partitions).forEach(wanted::set);
    int[] ofRange = partitioning.partitions();
    int[] wantedBefore = new int[ofRange.length + 1];
    for (int range = 0; range < ofRange.length; range++) {
      wantedBefore[range + 1] = wantedBefore[range] + (wanted.get(ofRange[range]) ? 1 : 0);
    }
    return splits.stream()
        .filter(
            each ->
                wantedBefore[lastRanges[each.index()] + 1]
                    > wantedBefore[firstRanges[each.index()]])
        .map(
            each ->
                new EdgeSource.Split(
                    each.index(),
                    each.verticesOnly(),
                    each.address(),
                    Optional.of(checksums[each.index()])))
        .toList();
  }
}
