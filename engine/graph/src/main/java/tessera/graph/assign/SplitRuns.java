package tessera.graph.assign;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds long intervals of splits that one machine holds whole, such as the file that it wrote, and
 * pairs as many of them as it can with a worker each.
 */
final class SplitRuns {
  /** No run, or no worker. */
  static final int NONE = -1;

  /** In usual shares: a run this large ends with its file, and one that large ends anywhere. */
  private static final double ENOUGH = 0.75;

  private static final double TOO_MUCH = 1.5;

  /** Consecutive splits, and the workers whose machines hold them all. */
  record Run(int from, int to, long bytes, int[] holders) {}

  private final List<Run> runs = new ArrayList<>();
  private final int[] runOfWorker;

  /** The holders are, for each split, the workers on the machines where it lies. */
  SplitRuns(List<SplitLocation> splits, int[][] holders, int workers) {
    double share = splits.stream().mapToDouble(SplitLocation::cost).sum() / workers;
    for (int from = 0; from < holders.length; from = runs.getLast().to) {
      runs.add(runFrom(from, splits, holders, share));
    }
    runOfWorker = new int[workers];
    Arrays.fill(runOfWorker, NONE);
    for (int run = 0; run < runs.size(); run++) {
      if (runs.get(run).bytes >= share / 2) {
        pair(run, new BitSet());
      }
    }
  }

  List<Run> all() {
    return runs;
  }

  /** For each run, the worker that it was paired with. */
  int[] workers() {
    int[] workers = new int[runs.size()];
    Arrays.fill(workers, NONE);
    for (int worker = 0; worker < runOfWorker.length; worker++) {
      if (runOfWorker[worker] != NONE) {
        workers[runOfWorker[worker]] = worker;
      }
    }
    return workers;
  }

  private static Run runFrom(int from, List<SplitLocation> splits, int[][] holders, double share) {
    int[] common = holders[from];
    long bytes = splits.get(from).cost();
    int to = from + 1;
    for (; to < holders.length; to++) {
      int[] next = holders[to];
      int[] both = Arrays.stream(common).filter(w -> Arrays.binarySearch(next, w) >= 0).toArray();
      boolean sameFile = splits.get(to).file().equals(splits.get(to - 1).file());
      if (both.length == 0 || bytes >= share * (sameFile ? TOO_MUCH : ENOUGH)) {
        break;
      }
      common = both;
      bytes += splits.get(to).cost();
    }
    return new Run(from, to, bytes, common);
  }

  /** Finds the run a holder that is free, or whose own run can go to another. */
  private boolean pair(int run, BitSet asked) {
    int[] holders = runs.get(run).holders;
    for (int worker : holders) {
      if (runOfWorker[worker] == NONE) {
        runOfWorker[worker] = run;
        return true;
      }
    }
    for (int worker : holders) {
      if (!asked.get(worker)) {
        asked.set(worker);
        if (pair(runOfWorker[worker], asked)) {
          runOfWorker[worker] = run;
          return true;
        }
      }
    }
    return false;
  }
}
