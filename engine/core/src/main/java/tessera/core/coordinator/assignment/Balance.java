package tessera.core.coordinator.assignment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evens out a round: a worker takes its <em>pace</em> times the sizes of its partitions, and the
 * round as long as the last worker.
 */
public final class Balance {
  /** A move must shorten its giver's round by this part beyond what it makes the receiver's. */
  private static final double MARGIN = 0.03;

  private Balance() {}

  /** The sum of the sizes of each worker's partitions. */
  public static double[] loads(int[] owners, double[] sizes, int workers) {
    double[] loads = new double[workers];
    for (int partition = 0; partition < owners.length; partition++) {
      loads[owners[partition]] += sizes[partition];
    }
    return loads;
  }

  public static double roundTime(int[] owners, double[] sizes, double[] paces) {
    double[] loads = loads(owners, sizes, paces.length);
    return IntStream.range(0, paces.length).mapToDouble(w -> loads[w] * paces[w]).max().orElse(0);
  }

  /**
   * Hands partitions from whoever is last to whoever would be done soonest with them, for as long
   * as that helps. No partition moves twice.
   *
   * @param limits no worker is given more than this load
   */
  public static int[] evenOut(int[] before, double[] sizes, double[] paces, double[] limits) {
    int[] owners = before.clone();
    double[] loads = loads(owners, sizes, paces.length);
    List<List<Integer>> movable = new ArrayList<>();
    Arrays.stream(paces).forEach(_ -> movable.add(new ArrayList<>()));
    for (int partition = owners.length - 1; partition >= 0; partition--) {
      movable.get(owners[partition]).add(partition);
    }
    while (true) {
      int last =
          IntStream.range(0, paces.length)
              .boxed()
              .max(Comparator.comparingDouble(w -> loads[w] * paces[w]))
              .orElseThrow();
      double best = (1 - MARGIN) * loads[last] * paces[last];
      int moved = -1;
      int receiver = -1;
      for (int partition : movable.get(last)) {
        int taker = soonest(sizes[partition], loads, paces, limits);
        double both =
            taker < 0
                ? best
                : Math.max(
                    (loads[taker] + sizes[partition]) * paces[taker],
                    (1 - MARGIN) * (loads[last] - sizes[partition]) * paces[last]);
        if (both < best) {
          best = both;
          moved = partition;
          receiver = taker;
        }
      }
      if (moved < 0) {
        return owners;
      }
      movable.get(last).remove(Integer.valueOf(moved));
      owners[moved] = receiver;
      loads[last] -= sizes[moved];
      loads[receiver] += sizes[moved];
    }
  }

  /** The worker that has room for so much more, and would be done first; or -1. */
  private static int soonest(double size, double[] loads, double[] paces, double[] limits) {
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
