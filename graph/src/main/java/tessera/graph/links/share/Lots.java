package tessera.graph.links.share;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds long stretches of splits that one machine holds whole, such as the file that it wrote, and
 * pairs as many of them as it can with a worker each.
 */
final class Lots {
  /** No lot, or no worker. */
  static final int NONE = -1;

  /** In usual shares: a lot this large ends with its file, and one that large ends anywhere. */
  private static final double ENOUGH = 0.75;

  private static final double TOO_MUCH = 1.5;

  /** Consecutive splits, and the workers whose machines hold them all. */
  record Lot(int from, int to, long bytes, int[] holders) {}

  private final List<Lot> lots = new ArrayList<>();
  private final int[] lotOfWorker;

  /** The holders are, for each split, the workers on the machines where it lies. */
  Lots(List<Reading> readings, int[][] holders, int workers) {
    double share = readings.stream().mapToDouble(Reading::cost).sum() / workers;
    for (int from = 0; from < holders.length; from = lots.getLast().to) {
      lots.add(lotFrom(from, readings, holders, share));
    }
    lotOfWorker = new int[workers];
    Arrays.fill(lotOfWorker, NONE);
    for (int lot = 0; lot < lots.size(); lot++) {
      if (lots.get(lot).bytes >= share / 2) {
        pair(lot, new BitSet());
      }
    }
  }

  List<Lot> all() {
    return lots;
  }

  /** For each lot, the worker that it was paired with. */
  int[] workers() {
    int[] workers = new int[lots.size()];
    Arrays.fill(workers, NONE);
    for (int worker = 0; worker < lotOfWorker.length; worker++) {
      if (lotOfWorker[worker] != NONE) {
        workers[lotOfWorker[worker]] = worker;
      }
    }
    return workers;
  }

  private static Lot lotFrom(int from, List<Reading> readings, int[][] holders, double share) {
    int[] common = holders[from];
    long bytes = readings.get(from).cost();
    int to = from + 1;
    for (; to < holders.length; to++) {
      int[] next = holders[to];
      int[] both = Arrays.stream(common).filter(w -> Arrays.binarySearch(next, w) >= 0).toArray();
      boolean sameFile =
          readings.get(to).split().location().equals(readings.get(to - 1).split().location());
      if (both.length == 0 || bytes >= share * (sameFile ? TOO_MUCH : ENOUGH)) {
        break;
      }
      common = both;
      bytes += readings.get(to).cost();
    }
    return new Lot(from, to, bytes, common);
  }

  /** Finds the lot a holder that is free, or whose own lot can go to another. */
  private boolean pair(int lot, BitSet asked) {
    int[] holders = lots.get(lot).holders;
    for (int worker : holders) {
      if (lotOfWorker[worker] == NONE) {
        lotOfWorker[worker] = lot;
        return true;
      }
    }
    for (int worker : holders) {
      if (!asked.get(worker)) {
        asked.set(worker);
        if (pair(lotOfWorker[worker], asked)) {
          lotOfWorker[worker] = lot;
          return true;
        }
      }
    }
    return false;
  }
}
