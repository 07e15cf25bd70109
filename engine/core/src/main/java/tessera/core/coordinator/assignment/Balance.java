package tessera.core.coordinator.assignment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A model of a round after a move, and the plans that shorten it. A worker takes its <em>pace</em>
 * times the sizes of its partitions, and the round as long as the last worker.
 *
 * <p>A worker that has laid its partitions out together goes on doing a part of the work of those
 * that it gives away. If it gives over a third, it lays the rest out again, which a slow worker may
 * take longer for than the job has left. So there are three plans: nobody gives over a third; those
 * who would give more give all, and become <em>reserves</em>; or they lay the rest out again.
 *
 * @param before each partition's present owner
 * @param laidOut whether partitions are laid out together
 */
public record Balance(int[] before, double[] sizes, double[] paces, boolean laidOut) {
  /** A move must shorten its giver's round by this part beyond what it makes the receiver's. */
  private static final double MARGIN = 0.03;

  /** A worker that gives up more than this part of what it laid out lays the rest out again. */
  private static final double REBUILT_BEYOND = 1.0 / 3;

  /** The part of a partition's work that otherwise stays with its giver. */
  private static final double CARRIED = 0.3;

  /** The sum of the sizes of each worker's partitions. */
  public static double[] loads(int[] owners, double[] sizes, int workers) {
    double[] loads = new double[workers];
    for (int partition = 0; partition < owners.length; partition++) {
      loads[owners[partition]] += sizes[partition];
    }
    return loads;
  }

  /** For how long a round keeps each worker busy under these owners. */
  public double[] times(int[] after) {
    double[] had = loadsOf(before);
    double[] given = moved(before, after);
    double[] times = loadsOf(after);
    for (int each = 0; each < times.length; each++) {
      boolean carries = laidOut && !rebuilds(had[each], given[each]);
      times[each] = paces[each] * (times[each] + (carries ? CARRIED * given[each] : 0));
    }
    return times;
  }

  public double roundTime(int[] after) {
    return Arrays.stream(times(after)).max().orElse(0);
  }

  /** The size of what each worker gives away. */
  public double[] given(int[] after) {
    return moved(before, after);
  }

  /** The size of what each worker has to load for these owners. */
  public double[] loaded(int[] after) {
    double[] had = loadsOf(before);
    double[] given = moved(before, after);
    double[] loaded = moved(after, before);
    for (int each = 0; each < loaded.length; each++) {
      loaded[each] += laidOut && rebuilds(had[each], given[each]) ? had[each] - given[each] : 0;
    }
    return loaded;
  }

  /**
   * Owners to choose from, those that cost least first.
   *
   * @param limits no worker is given more than this load
   * @param slownessOfReserves only workers of over so many times the usual pace may become those
   */
  public List<int[]> plans(double[] limits, double slownessOfReserves) {
    int[] even = new Plan(limits, /* carrying= */ false).evenOut();
    if (!laidOut) {
      return List.of(even);
    }
    double[] had = loadsOf(before);
    double[] given = moved(before, even);
    double usual = Arrays.stream(paces).sorted().toArray()[(paces.length - 1) / 2];
    int[] reserves =
        IntStream.range(0, paces.length)
            .filter(
                each ->
                    rebuilds(had[each], given[each]) && paces[each] > slownessOfReserves * usual)
            .toArray();
    return Stream.of(
            Optional.of(new Plan(limits, /* carrying= */ true).evenOut()),
            new Plan(limits, /* carrying= */ true).relieve(reserves).map(Plan::evenOut),
            Optional.of(even))
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean rebuilds(double had, double given) {
    return given > REBUILT_BEYOND * had;
  }

  private double[] loadsOf(int[] owners) {
    return loads(owners, sizes, paces.length);
  }

  /** By their owners in the first plan, the partitions that have another in the second. */
  private double[] moved(int[] one, int[] other) {
    double[] moved = sizes.clone();
    Arrays.setAll(moved, each -> one[each] == other[each] ? 0 : sizes[each]);
    return loads(one, moved, paces.length);
  }

  /** Owners that are being changed. No partition moves twice. */
  private final class Plan {
    private final int[] owners = before.clone();
    private final double[] loads = loadsOf(before);
    private final double[] limits;
    private final List<List<Integer>> movable = new ArrayList<>();

    /** How much more each worker may give away. */
    private final double[] givable = loadsOf(before);

    /** The part of a partition's size of which its giver is relieved. */
    private final double relief;

    Plan(double[] limits, boolean carrying) {
      this.limits = limits.clone();
      relief = carrying ? 1 - CARRIED : 1;
      Arrays.setAll(givable, each -> carrying ? REBUILT_BEYOND * loads[each] : Double.MAX_VALUE);
      Arrays.stream(paces).forEach(_ -> movable.add(new ArrayList<>()));
      for (int partition = owners.length - 1; partition >= 0; partition--) {
        movable.get(owners[partition]).add(partition);
      }
    }

    /** Takes all from some workers, unless there are none, or the others lack the room. */
    Optional<Plan> relieve(int[] reserves) {
      List<Integer> homeless = new ArrayList<>();
      for (int each : reserves) {
        homeless.addAll(movable.get(each));
        movable.get(each).clear();
        loads[each] = 0;
        limits[each] = 0;
      }
      homeless.sort(Comparator.comparingDouble(partition -> -sizes[partition]));
      for (int partition : homeless) {
        int taker = soonest(sizes[partition]);
        if (taker < 0) {
          return Optional.empty();
        }
        give(partition, taker);
      }
      return Optional.of(this).filter(_ -> !homeless.isEmpty());
    }

    /** Hands partitions from whoever is last to whoever would be done soonest, while that helps. */
    int[] evenOut() {
      while (true) {
        int last = last();
        List<Integer> offered =
            movable.get(last).stream().filter(each -> sizes[each] <= givable[last]).toList();
        int taker = soonest(offered.stream().mapToDouble(each -> sizes[each]).min().orElse(0));
        double best = (1 - MARGIN) * loads[last] * paces[last];
        int moved = -1;
        for (int partition : taker < 0 ? List.<Integer>of() : offered) {
          double both =
              Math.max(
                  (loads[taker] + sizes[partition]) * paces[taker],
                  (1 - MARGIN) * (loads[last] - relief * sizes[partition]) * paces[last]);
          if (both < best && loads[taker] + sizes[partition] <= limits[taker]) {
            best = both;
            moved = partition;
          }
        }
        if (moved < 0) {
          return owners;
        }
        movable.get(last).remove(Integer.valueOf(moved));
        loads[last] -= relief * sizes[moved];
        givable[last] -= sizes[moved];
        give(moved, taker);
      }
    }

    private void give(int partition, int taker) {
      owners[partition] = taker;
      loads[taker] += sizes[partition];
    }

    private int last() {
      int last = 0;
      for (int each = 1; each < loads.length; each++) {
        last = loads[each] * paces[each] > loads[last] * paces[last] ? each : last;
      }
      return last;
    }

    /** The worker that has room for so much more, and would be done first; or -1. */
    private int soonest(double size) {
      int best = -1;
      for (int worker = 0; worker < loads.length; worker++) {
        if (loads[worker] + size <= limits[worker]
            && (best < 0
                || (loads[worker] + size) * paces[worker] < (loads[best] + size) * paces[best])) {
          best = worker;
        }
      }
      return best;
    }
  }
}
