package tessera.graph.assign;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Divides the ids among workers: to each its share of the cost, and as few edges moved as may be.
 */
public final class RangeAssignment {
  /** How much more than its share a worker may get, so that fewer edges travel. Tried in turn. */
  private static final double[] ALLOWANCES = {1.02, 1.04, 1.06, 1.09, 1.12};

  private static final double TIGHT_ALLOWANCE = 1.02;

  /** Splits that cover the ids this many times over are in no useful order. */
  private static final double MOST_OVERLAP = 1.5;

  /** What part of the edges must be saved a journey for some workers to get more than a share. */
  private static final double LEAST_SAVING = 0.05;

  /** The sources of one split lie between these two, and this worker has read them. */
  public record Read(int worker, long least, long most) {}

  private final CostHistogram costs;
  private final double[] shares;

  private RangeAssignment(CostHistogram costs, double[] shares) {
    this.costs = costs;
    this.shares = shares;
  }

  /**
   * Intervals that cover all ids in order, and no more for a worker than it has partitions.
   *
   * @param shares for each worker; they add up to 1, and one without partitions has none
   * @param tight whether memory is too short for any worker to get much more than its share
   */
  public static List<Interval> of(
      CostHistogram costs, List<Read> splits, double[] shares, int[] partitions, boolean tight) {
    RangeAssignment assignment = new RangeAssignment(costs, shares);
    List<Read> ascending =
        splits.stream().sorted(Comparator.comparing(Read::least, Long::compareUnsigned)).toList();
    List<Interval> chain = assignment.chain(assignment.bySourcesRead(ascending));
    if (assignment.overlap(ascending)) {
      return chain;
    }
    List<Interval> read = assignment.intervals(ascending);
    long toBeat = assignment.kept(read, chain) + (long) (LEAST_SAVING * costs.total());
    return Arrays.stream(ALLOWANCES)
        .filter(each -> !tight || each <= TIGHT_ALLOWANCE)
        .mapToObj(each -> LocalRanges.within(costs, read, assignment.limits(each), partitions))
        .flatMap(Optional::stream)
        .findFirst()
        .filter(allotted -> assignment.kept(read, allotted) > toBeat)
        .orElse(chain);
  }

  /** One interval each. Each is cut from what is left, so a costly vertex upsets few totals. */
  private List<Interval> chain(int[] workers) {
    List<Interval> chain = new ArrayList<>();
    double sharesLeft = 1;
    int from = 0;
    for (int i = 0; i < workers.length; i++) {
      double share = shares[workers[i]];
      int to =
          i + 1 == workers.length
              ? costs.places()
              : costs.endOfPart(from, costs.places(), share / sharesLeft);
      chain.add(new Interval(workers[i], from, to));
      sharesLeft -= share;
      from = to;
    }
    return chain;
  }

  /** The workers that have a share, in the order of the middle one of the splits that each read. */
  private int[] bySourcesRead(List<Read> ascending) {
    int[] counts = new int[shares.length];
    ascending.forEach(split -> counts[split.worker]++);
    int[] seen = new int[shares.length];
    int[] middles = new int[shares.length];
    Arrays.fill(middles, ascending.size());
    for (int i = 0; i < ascending.size(); i++) {
      int worker = ascending.get(i).worker;
      if (seen[worker]++ == counts[worker] / 2) {
        middles[worker] = i;
      }
    }
    return IntStream.range(0, shares.length)
        .filter(worker -> shares[worker] > 0)
        .boxed()
        .sorted(Comparator.comparingInt(worker -> middles[worker]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private boolean overlap(List<Read> splits) {
    double covered =
        splits.stream()
            .mapToDouble(each -> costs.between(costs.placeOf(each.least), costs.placeOf(each.most)))
            .sum();
    return covered > MOST_OVERLAP * costs.total();
  }

  /** Who read which ids, taking each split to reach up to the next. */
  private List<Interval> intervals(List<Read> ascending) {
    List<Interval> intervals = new ArrayList<>();
    int from = 0;
    for (int i = 0; i < ascending.size(); i++) {
      boolean last = i + 1 == ascending.size();
      if (last || ascending.get(i + 1).worker != ascending.get(i).worker) {
        int to = last ? costs.places() : costs.placeOf(ascending.get(i + 1).least);
        intervals.add(new Interval(ascending.get(i).worker, from, to));
        from = to;
      }
    }
    return intervals;
  }

  private long[] limits(double allowance) {
    return Arrays.stream(shares)
        .mapToLong(share -> (long) (share * allowance * costs.total()))
        .toArray();
  }

  /** The cost of what its readers are to own. */
  private long kept(List<Interval> read, List<Interval> owned) {
    long kept = 0;
    for (int i = 0, j = 0; i < read.size() && j < owned.size(); ) {
      Interval reading = read.get(i);
      Interval owning = owned.get(j);
      if (reading.worker() == owning.worker()) {
        kept +=
            costs.between(
                Math.max(reading.from(), owning.from()), Math.min(reading.to(), owning.to()));
      }
      if (reading.to() < owning.to()) {
        i++;
      } else {
        j++;
      }
    }
    return kept;
  }
}
