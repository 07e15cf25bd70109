package tessera.graph.links.route;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.engine.step.Lanes;
import tessera.graph.links.ids.Bits;

/**
 * A bundle's links in the order in which a round goes through them: leg by leg, and in each leg
 * first all that its ferries carry and then their strips. All legs use the same slots for their
 * landings.
 *
 * @param segments those that ferries carry from, the busiest first so that lanes end together
 * @param slots how many there are, landings included
 */
public record Route(int[] segments, int slots, List<List<Ferry>> legs) {
  /** Up to this many slots stay in the cache as they are. */
  private static final int CACHED_SLOTS = 1 << 17;

  private static final int LINKS_A_FERRY = 100_000;

  /**
   * Every leg reads all segments and has lanes wait for each other twice, but longer ones cost
   * memory.
   */
  private static final int LANDED_A_SOURCE = 4;

  /** Where pages have few links, legs are shorter, so that landings take under a byte a link. */
  private static final int LINKS_A_LANDED = 10;

  public static Route of(List<Strip> strips, int sourceSlots, Lanes lanes) throws IOException {
    List<List<Strip>> groups = scattered(grouped(strips));
    if (sourceSlots <= CACHED_SLOTS) {
      return new Route(
          new int[0], sourceSlots, List.of(groups.stream().map(Ferry::empty).toList()));
    }
    List<FerryPlanner> planners =
        IntStream.range(0, lanes.count()).mapToObj(_ -> new FerryPlanner(sourceSlots)).toList();
    Legs legs = new Legs(sourceSlots, strips.stream().mapToLong(Strip::length).sum());
    lanes.forEach(
        groups.size(), (lane, item) -> legs.add(groups.get(item), planners.get(lane.index())));
    return new Route(busiestFirst(legs.all, sourceSlots), legs.slots, List.copyOf(legs.all));
  }

  private static int[] busiestFirst(List<List<Ferry>> legs, int sourceSlots) {
    long[] carried = new long[Ferry.segments(sourceSlots)];
    legs.forEach(leg -> leg.forEach(ferry -> ferry.addCarried(carried)));
    return IntStream.range(0, carried.length)
        .filter(segment -> carried[segment] > 0)
        .boxed()
        .sorted(Comparator.comparingLong(segment -> -carried[segment]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  public long bytes() {
    return legs.stream().flatMap(List::stream).mapToLong(Ferry::bytes).sum();
  }

  private static List<List<Strip>> grouped(List<Strip> strips) {
    List<List<Strip>> groups = new ArrayList<>();
    int links = LINKS_A_FERRY;
    for (Strip strip : strips) {
      if (links >= LINKS_A_FERRY) {
        groups.add(new ArrayList<>());
        links = 0;
      }
      groups.getLast().add(strip);
      links += strip.length();
    }
    return groups;
  }

  /** Out of the order of their targets, so that a round keeps all connections evenly busy. */
  private static <T> List<T> scattered(List<T> groups) {
    return IntStream.range(0, groups.size())
        .boxed()
        .sorted(Comparator.comparingLong(group -> group * Bits.GOLDEN))
        .map(groups::get)
        .toList();
  }

  /** Fills one leg after another, from any lanes. */
  private static final class Legs {
    private final List<List<Ferry>> all = new ArrayList<>();
    private final int sourceSlots;
    private final long landedEach;
    private int nextLanding;
    private int slots;

    Legs(int sourceSlots, long links) {
      landedEach =
          Math.clamp(links / LINKS_A_LANDED, sourceSlots, (long) LANDED_A_SOURCE * sourceSlots);
      this.sourceSlots = sourceSlots;
      slots = sourceSlots;
    }

    void add(List<Strip> strips, FerryPlanner planner) {
      int[] starts = planner.survey(strips);
      List<Ferry> leg;
      int landing;
      synchronized (this) {
        if (all.isEmpty() || nextLanding - sourceSlots > landedEach) {
          all.add(new ArrayList<>());
          nextLanding = sourceSlots;
        }
        leg = all.getLast();
        landing = nextLanding;
        nextLanding = Math.addExact(landing, starts[starts.length - 1]);
        slots = Math.max(slots, nextLanding);
      }
      Ferry ferry = planner.divert(strips, starts, landing);
      synchronized (this) {
        leg.add(ferry);
      }
    }
  }
}
