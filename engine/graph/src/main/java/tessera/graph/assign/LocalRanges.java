package tessera.graph.assign;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Leaves each worker the ids whose edges it has read, up to a limit, and deals out only what is
 * left over. One interval after another for each worker would not do: whatever one worker takes too
 * much or too little shifts all the later ones, until nobody owns what it read.
 */
final class LocalRanges {
  /** Each interval takes a partition, and so makes the worker's others larger. */
  private static final int PARTITIONS_PER_EXTRA_INTERVAL = 4;

  private static final int UNOWNED = -1;

  private final CostHistogram costs;
  private final long[] room;
  private final int[] intervalsLeft;

  /** By where they start. */
  private final TreeMap<Integer, Interval> owned = new TreeMap<>();

  private LocalRanges(CostHistogram costs, long[] limits, int[] partitions) {
    this.costs = costs;
    room = limits.clone();
    intervalsLeft =
        Arrays.stream(partitions)
            .map(count -> count == 0 ? 0 : 1 + count / PARTITIONS_PER_EXTRA_INTERVAL)
            .toArray();
  }

  /**
   * Intervals that cover all ids in order, if some were found within the limits.
   *
   * @param read who read what; they do not overlap
   * @param limits the most cost that each worker may get
   * @param partitions how many each worker has
   */
  static Optional<List<Interval>> within(
      CostHistogram costs, List<Interval> read, long[] limits, int[] partitions) {
    LocalRanges ranges = new LocalRanges(costs, limits, partitions);
    read.stream().sorted(ranges.largestFirst()).forEach(ranges::keep);
    ranges.gaps().forEach(ranges::widenNeighbours);
    return ranges.deal(ranges.gaps())
        ? Optional.of(List.copyOf(ranges.owned.values()))
        : Optional.empty();
  }

  /** A small interval is not worth a partition, which could relieve another worker of far more. */
  private void keep(Interval read) {
    int worker = read.worker();
    if (intervalsLeft[worker] > 0 && read.cost(costs) >= room[worker] / 2) {
      take(worker, read.from(), read.to());
    }
  }

  /** Closes a gap if the intervals on its two sides have room for all of it. */
  private void widenNeighbours(Interval gap) {
    Map.Entry<Integer, Interval> below = owned.lowerEntry(gap.from());
    Interval above = owned.get(gap.to());
    long roomBelow = below == null ? 0 : room[below.getValue().worker()];
    int middle = costs.endWithin(gap.from(), gap.to(), roomBelow);
    long roomAbove = above == null ? 0 : room[above.worker()];
    if (below != null && above != null && above.worker() == below.getValue().worker()) {
      roomAbove -= costs.between(gap.from(), middle);
    }
    if (costs.between(middle, gap.to()) > roomAbove) {
      return;
    }
    if (below != null) {
      widen(below.getValue(), below.getKey(), middle);
    }
    if (above != null) {
      widen(above, middle, above.to());
    }
  }

  private void widen(Interval interval, int from, int to) {
    owned.remove(interval.from());
    owned.put(from, new Interval(interval.worker(), from, to));
    room[interval.worker()] -= costs.between(from, to) - interval.cost(costs);
  }

  /** Gives the largest gap to whoever has most room, again and again. Says if none is left. */
  private boolean deal(List<Interval> gaps) {
    Queue<Interval> open = new PriorityQueue<>(largestFirst());
    open.addAll(gaps);
    Queue<Integer> takers = new PriorityQueue<>(Comparator.comparingLong(worker -> -room[worker]));
    IntStream.range(0, room.length).filter(each -> intervalsLeft[each] > 0).forEach(takers::add);
    while (!open.isEmpty() && !takers.isEmpty()) {
      Interval gap = open.remove();
      int taker = takers.remove();
      int end = take(taker, gap.from(), gap.to());
      if (end < gap.to()) {
        open.add(new Interval(UNOWNED, end, gap.to()));
      }
      if (end > gap.from() && intervalsLeft[taker] > 0) {
        takers.add(taker);
      }
    }
    return open.isEmpty();
  }

  /** Gives a worker as much as it has room for, and returns where that ends. */
  private int take(int worker, int from, int to) {
    int end = costs.endWithin(from, to, room[worker]);
    if (end > from) {
      owned.put(from, new Interval(worker, from, end));
      room[worker] -= costs.between(from, end);
      intervalsLeft[worker]--;
    }
    return end;
  }

  private List<Interval> gaps() {
    List<Interval> gaps = new ArrayList<>();
    int from = 0;
    for (Interval interval : owned.values()) {
      gaps.add(new Interval(UNOWNED, from, interval.from()));
      from = interval.to();
    }
    gaps.add(new Interval(UNOWNED, from, costs.places()));
    return gaps.stream().filter(gap -> gap.to() > gap.from()).toList();
  }

  private Comparator<Interval> largestFirst() {
    return Comparator.<Interval>comparingLong(each -> -each.cost(costs))
        .thenComparingInt(Interval::from);
  }
}
