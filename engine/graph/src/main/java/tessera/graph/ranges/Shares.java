package tessera.graph.ranges;

import java.util.Arrays;
import java.util.List;
import tessera.graph.ranges.RowSummary.Held;

/**
 * Each worker's part of the graph. Every round waits for the slowest worker, so one that claimed
 * less of the input keeps less. That holds only among workers that were reading throughout a long
 * scan: one that started late or ran out of splits has shown nothing, and gets an even share.
 */
final class Shares {
  /** A shorter scan shows mostly how soon each JVM was warm. */
  private static final long MIN_SCAN_NANOS = 5_000_000_000L;

  /** The part of the longest scan for which a worker must have been reading. */
  private static final double MIN_BUSY = 0.8;

  /** A worker that is slower still is for the job to leave out. */
  private static final double MIN_WEIGHT = 0.4;

  /** Reading predicts rounds only roughly, so no worker is trusted to be faster than this. */
  private static final double MAX_WEIGHT = 1.2;

  private Shares() {}

  /**
   * Shares that add up to 1.
   *
   * @param partitions how many each worker has, which sets its even share
   * @param maxShare the most that memory allows a worker, in even shares; at least 1
   */
  static double[] of(List<Held> workers, int[] partitions, double maxShare) {
    long longest = workers.stream().mapToLong(Held::busyNanos).max().orElse(0);
    List<Held> busy =
        workers.stream()
            .filter(each -> each.busyNanos() >= MIN_BUSY * longest && partitions[each.worker()] > 0)
            .toList();
    double[] weights = new double[partitions.length];
    Arrays.fill(weights, 1);
    if (longest >= MIN_SCAN_NANOS && 2 * busy.size() > workers.size()) {
      double claimedByEach =
          busy.stream().mapToDouble(Held::size).sum()
              / busy.stream().mapToInt(each -> partitions[each.worker()]).sum();
      for (Held each : busy) {
        double claimed = each.size() / (claimedByEach * partitions[each.worker()]);
        weights[each.worker()] = Math.clamp(claimed, MIN_WEIGHT, MAX_WEIGHT);
      }
    }
    // Water-filling: the weights are scaled up until the capped shares cover the graph.
    double all = Arrays.stream(partitions).sum();
    double[] shares = new double[partitions.length];
    for (double low = 0, high = 1 / MIN_WEIGHT; high - low > 1e-9; ) {
      double scale = (low + high) / 2;
      Arrays.setAll(shares, w -> partitions[w] / all * Math.min(maxShare, scale * weights[w]));
      if (Arrays.stream(shares).sum() < 1) {
        low = scale;
      } else {
        high = scale;
      }
    }
    return shares;
  }
}
