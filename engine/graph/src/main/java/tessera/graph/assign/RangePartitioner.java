package tessera.graph.assign;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.graph.ids.Partitioning;
import tessera.protocol.Placement;

/** Turns the intervals that workers are to own into a range for each partition. */
public final class RangePartitioner {
  private RangePartitioner() {}

  /** Cuts each worker's intervals into a range for each of its partitions, as even as may be. */
  public static Partitioning cut(
      long input,
      long least,
      long most,
      CostHistogram costs,
      List<Interval> intervals,
      Placement placement) {
    int[] counts = partitionCounts(costs, intervals, placement);
    int[] used = new int[placement.workers()];
    long[] starts = new long[placement.partitions()];
    int[] partitions = new int[placement.partitions()];
    int ranges = 0;
    for (int i = 0; i < counts.length; i++) {
      Interval interval = intervals.get(i);
      int[] own = placement.partitionsOf(interval.worker());
      int from = interval.from();
      for (int left = counts[i]; left > 0; left--) {
        int partition = own[used[interval.worker()]++];
        int end = costs.endOfPart(from, interval.to(), 1.0 / left);
        if (end > from) {
          starts[ranges] = ranges == 0 ? 0 : costs.idAt(from);
          partitions[ranges++] = partition;
        }
        from = end;
      }
    }
    // An empty sample leaves one range, of partition 0.
    ranges = Math.max(1, ranges);
    return new Partitioning(
        input, least, most, Arrays.copyOf(starts, ranges), Arrays.copyOf(partitions, ranges));
  }

  /** Each interval gets a partition, and the others go where a worker's partitions are largest. */
  private static int[] partitionCounts(
      CostHistogram costs, List<Interval> intervals, Placement placement) {
    int[] counts = new int[intervals.size()];
    Arrays.fill(counts, 1);
    Comparator<Integer> bySize =
        Comparator.comparingLong(each -> intervals.get(each).cost(costs) / counts[each]);
    int[] partitions = placement.partitionCounts();
    IntStream.range(0, counts.length)
        .boxed()
        .collect(Collectors.groupingBy(each -> intervals.get(each).worker()))
        .forEach(
            (worker, own) -> {
              for (int left = partitions[worker] - own.size(); left > 0; left--) {
                counts[Collections.max(own, bySize)]++;
              }
            });
    return counts;
  }

  /** What each partition costs, by the sample that it was cut from. */
  public static long[] sizes(Partitioning cut, CostHistogram costs, int allPartitions) {
    long[] starts = cut.starts();
    long[] sizes = new long[allPartitions];
    for (int range = 0; range < starts.length; range++) {
      int end = range + 1 < starts.length ? costs.placeOf(starts[range + 1]) : costs.places();
      sizes[cut.partitions()[range]] = costs.between(costs.placeOf(starts[range]), end);
    }
    return sizes;
  }
}
