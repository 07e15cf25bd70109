package tessera.graph.links.share;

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
 * Leaves each worker the ids whose links it has read, up to a limit, and deals out only what is
 * left over. One stretch after another for each worker would not do: whatever one worker takes too
 * much or too little shifts all the later ones, until nobody owns what it read.
 */
final class Allotment {
  /** Each stretch takes a partition, and so makes the worker's others larger. */
  private static final int PARTITIONS_PER_EXTRA_STRETCH = 4;

  private static final int UNOWNED = -1;

  private final Costs costs;
  private final long[] room;
  private final int[] stretchesLeft;

  /** By where they start. */
  private final TreeMap<Integer, Stretch> owned = new TreeMap<>();

  private Allotment(Costs costs, long[] limits, int[] partitions) {
    this.costs = costs;
    room = limits.clone();
    stretchesLeft =
        Arrays.stream(partitions)
            .map(count -> count == 0 ? 0 : 1 + count / PARTITIONS_PER_EXTRA_STRETCH)
            .toArray();
  }

  /**
   * Stretches that cover all ids in order, if some were found within the limits.
   *
   * @param read who read what; they do not overlap
   * @param limits the most cost that each worker may get
   * @param partitions how many each worker has
   */
  static Optional<List<Stretch>> within(
      Costs costs, List<Stretch> read, long[] limits, int[] partitions) {
    Allotment allotment = new Allotment(costs, limits, partitions);
    read.stream().sorted(allotment.largestFirst()).forEach(allotment::keep);
    allotment.gaps().forEach(allotment::widenNeighbours);
    return allotment.deal(allotment.gaps())
        ? Optional.of(List.copyOf(allotment.owned.values()))
        : Optional.empty();
  }

  /** A small stretch is not worth a partition, which could relieve another worker of far more. */
  private void keep(Stretch read) {
    int worker = read.worker();
    if (stretchesLeft[worker] > 0 && read.cost(costs) >= room[worker] / 2) {
      take(worker, read.from(), read.to());
    }
  }

  /** Closes a gap if the stretches on its two sides have room for all of it. */
  private void widenNeighbours(Stretch gap) {
    Map.Entry<Integer, Stretch> below = owned.lowerEntry(gap.from());
    Stretch above = owned.get(gap.to());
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

  private void widen(Stretch stretch, int from, int to) {
    owned.remove(stretch.from());
    owned.put(from, new Stretch(stretch.worker(), from, to));
    room[stretch.worker()] -= costs.between(from, to) - stretch.cost(costs);
  }

  /** Gives the largest gap to whoever has most room, again and again. Says if none is left. */
  private boolean deal(List<Stretch> gaps) {
    Queue<Stretch> open = new PriorityQueue<>(largestFirst());
    open.addAll(gaps);
    Queue<Integer> takers = new PriorityQueue<>(Comparator.comparingLong(worker -> -room[worker]));
    IntStream.range(0, room.length).filter(each -> stretchesLeft[each] > 0).forEach(takers::add);
    while (!open.isEmpty() && !takers.isEmpty()) {
      Stretch gap = open.remove();
      int taker = takers.remove();
      int end = take(taker, gap.from(), gap.to());
      if (end < gap.to()) {
        open.add(new Stretch(UNOWNED, end, gap.to()));
      }
      if (end > gap.from() && stretchesLeft[taker] > 0) {
        takers.add(taker);
      }
    }
    return open.isEmpty();
  }

  /** Gives a worker as much as it has room for, and returns where that ends. */
  private int take(int worker, int from, int to) {
    int end = costs.endWithin(from, to, room[worker]);
    if (end > from) {
      owned.put(from, new Stretch(worker, from, end));
      room[worker] -= costs.between(from, end);
      stretchesLeft[worker]--;
    }
    return end;
  }

  private List<Stretch> gaps() {
    List<Stretch> gaps = new ArrayList<>();
    int from = 0;
    for (Stretch stretch : owned.values()) {
      gaps.add(new Stretch(UNOWNED, from, stretch.from()));
      from = stretch.to();
    }
    gaps.add(new Stretch(UNOWNED, from, costs.places()));
    return gaps.stream().filter(gap -> gap.to() > gap.from()).toList();
  }

  private Comparator<Stretch> largestFirst() {
    return Comparator.<Stretch>comparingLong(each -> -each.cost(costs))
        .thenComparingInt(Stretch::from);
  }
}
