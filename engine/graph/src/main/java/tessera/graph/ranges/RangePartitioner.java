package tessera.graph.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.ranges.RangeAssignment.Interval;
import tessera.graph.ranges.RowSummary.Held;
import tessera.protocol.Placement;

/**
 * Gives each partition a range of ids. It first divides the ids among workers, trying several
 * compromises between fair shares and rows that stay where they are, and then cuts each worker's
 * intervals into its partitions.
 */
public record RangePartitioner(
    RowSummary rows, Placement placement, double[] shares, CostHistogram costs) {
  private static final double[] TOLERANCES = {0.01, 0.03, 0.06};
  private static final double[] KEPT_PARTS = {0.75, 0.5, 0.25, 0};

  private static final long[] VERTEX_COSTS = {0, 8, 32, 128, 1024};

  /** If none of those leaves every worker room, nothing counts but even numbers of vertices. */
  private static final long LAST_VERTEX_COST = 1 << 16;

  /** {@code sizes} says what each partition costs. */
  public record Cut(Partitioning partitioning, long[] sizes) {
    /** The same rows in other ranges, whose costs are unknown. */
    public Cut withRangesOf(Partitioning other) {
      Partitioning own = partitioning;
      return new Cut(
          new Partitioning(
              own.input(), own.least(), own.most(), other.starts(), other.partitions()),
          new long[0]);
    }
  }

  /** Each vertex costs {@code vertexCost} more than it otherwise would. */
  private static CostHistogram costsOf(RowSummary rows, long vertexCost) {
    List<CostHistogram.Points> points = new ArrayList<>();
    for (Held held : rows.workers()) {
      points.add(new CostHistogram.Points(held.points(), held.pointCost()));
      // They cost nothing, and let a range start exactly where a split does.
      points.add(new CostHistogram.Points(held.firstSources(), 0));
    }
    points.add(new CostHistogram.Points(rows.vertexSample(), vertexCost << rows.vertexShift()));
    // A few rows may all have escaped the samples.
    points.add(new CostHistogram.Points(new long[] {rows.least()}, 1));
    return new CostHistogram(points);
  }

  /**
   * Cuts the ids of some rows. If that would give a worker too many vertices for its memory, fair
   * work gives way to even numbers of vertices, as far as it must.
   *
   * @param speeds of each worker, where 1 is usual; or empty
   * @param input the fingerprint of the input
   * @param maxVertices how many each worker should have at most, if memory is short
   */
  public static Cut cut(
      RowSummary rows,
      Placement placement,
      double[] speeds,
      long input,
      Optional<double[]> maxVertices) {
    double[] fair = Shares.fair(placement, speeds, rows.edges());
    double[] even = Shares.even(placement);
    for (long vertexCost : VERTEX_COSTS) {
      CostHistogram costs = costsOf(rows, vertexCost);
      for (double[] shares : Arrays.equals(fair, even) ? List.of(even) : List.of(fair, even)) {
        Cut cut = new RangePartitioner(rows, placement, shares, costs).cut(input, TOLERANCES);
        if (maxVertices.isEmpty() || fits(cut, rows, placement, maxVertices.get())) {
          return cut;
        }
      }
    }
    return new RangePartitioner(rows, placement, even, costsOf(rows, LAST_VERTEX_COST))
        .cut(input, TOLERANCES[0]);
  }

  private static boolean fits(Cut cut, RowSummary rows, Placement placement, double[] maxVertices) {
    Ranges ranges = cut.partitioning.ranges();
    double[] left = maxVertices.clone();
    for (long vertex : rows.vertexSample()) {
      left[placement.ownerOf(ranges.partitionOf(vertex))] -= 1L << rows.vertexShift();
    }
    return Arrays.stream(left).allMatch(each -> each >= 0);
  }

  private Cut cut(long input, double... tolerances) {
    List<Interval> held = held();
    List<Interval> best = List.of();
    double bestTime = Double.POSITIVE_INFINITY;
    for (double tolerance : tolerances) {
      for (double keptPart : KEPT_PARTS) {
        var tried = new RangeAssignment(this, held, tolerance, keptPart);
        double time = tried.relativeTime(held);
        if (time < bestTime) {
          best = tried.intervals();
          bestTime = time;
        }
      }
    }
    return cutIntoPartitions(input, best);
  }

  /**
   * Who holds the rows of which ids, taking each split to reach up to the next. If the input is not
   * sorted this means nothing, but then no choice keeps more rows in place than another.
   */
  private List<Interval> held() {
    TreeMap<Integer, Integer> readers = new TreeMap<>();
    for (Held held : rows.workers()) {
      for (long first : held.firstSources()) {
        readers.merge(costs.positionOf(first), held.worker(), Math::min);
      }
    }
    List<Interval> intervals = new ArrayList<>();
    int from = 0;
    for (var reader : readers.entrySet()) {
      var next = readers.higherEntry(reader.getKey());
      if (next == null || !next.getValue().equals(reader.getValue())) {
        int to = next == null ? costs.end() : next.getKey();
        intervals.add(new Interval(reader.getValue(), from, to));
        from = to;
      }
    }
    return intervals;
  }

  private Cut cutIntoPartitions(long input, List<Interval> intervals) {
    int[] counts = partitionCounts(intervals);
    int[] used = new int[placement.workers()];
    long[] starts = new long[placement.partitions()];
    int[] partitions = new int[placement.partitions()];
    long[] sizes = new long[placement.partitions()];
    int ranges = 0;
    for (int i = 0; i < counts.length; i++) {
      Interval interval = intervals.get(i);
      int[] own = placement.partitionsOf(interval.worker());
      int from = interval.from();
      for (int left = counts[i]; left > 0; left--) {
        int partition = own[used[interval.worker()]++];
        double even = (double) costs.between(from, interval.to()) / left;
        int end = costs.advance(from, interval.to(), even);
        if (end > from) {
          starts[ranges] = ranges == 0 ? 0 : costs.idAt(from);
          partitions[ranges++] = partition;
          sizes[partition] = costs.between(from, end);
        }
        from = end;
      }
    }
    starts = Arrays.copyOf(starts, ranges);
    partitions = Arrays.copyOf(partitions, ranges);
    return new Cut(new Partitioning(input, rows.least(), rows.most(), starts, partitions), sizes);
  }

  /** Each interval gets a partition, and the others go where a worker's partitions are largest. */
  private int[] partitionCounts(List<Interval> intervals) {
    int[] counts = new int[intervals.size()];
    Arrays.fill(counts, 1);
    Comparator<Integer> bySize =
        Comparator.comparingLong(
            i -> costs.between(intervals.get(i).from(), intervals.get(i).to()) / counts[i]);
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
}
