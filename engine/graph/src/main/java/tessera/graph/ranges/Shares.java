package tessera.graph.ranges;

import java.util.Arrays;
import java.util.List;
import tessera.graph.ranges.RowSummary.Held;

/**
 * Each worker's part of the graph. Every step waits for the slowest worker, so one that read its
 * splits slowly keeps less. How much it claimed says too little: a split can be stolen only by a
 * few workers, and one that started late claims less without being slow.
 */
final class Shares {
  /** A shorter scan shows mostly how soon a JVM was warm, and gives its worker an even share. */
  private static final long MIN_SCAN_NANOS = 5_000_000_000L;

  /** Speeds within this factor of the median count as the median: the measure is that noisy. */
  private static final double NOISE = 1.1;

  /** A worker that is slower still is for the job to leave out. */
  private static final double MIN_WEIGHT = 0.4;

  /** Reading predicts rounds only roughly, so no worker is trusted to be faster than this. */
  private static final double MAX_WEIGHT = 1.1;

  private Shares() {}

  /**
   * Shares that add up to 1.
   *
   * @param partitions how many each worker has, which sets its even share
   * @param maxShare the most that memory allows a worker, in even shares; at least 1
   */
  static double[] of(List<Held> workers, int[] partitions, double maxShare) {
    List<Held> measured =
        workers.stream()
            .filter(each -> each.busyNanos() >= MIN_SCAN_NANOS && partitions[each.worker()] > 0)
            .toList();
    double[] speeds =
        measured.stream()
            .mapToDouble(
                each -> (double) each.size() / each.busyNanos() / partitions[each.worker()])
            .toArray();
    double median = Arrays.stream(speeds).sorted().skip(speeds.length / 2).findFirst().orElse(0);
    double[] weights = new double[partitions.length];
    Arrays.fill(weights, 1);
    for (int i = 0; i < speeds.length && median > 0; i++) {
      double speed = speeds[i] / median;
      double beyondNoise = speed / Math.clamp(speed, 1 / NOISE, NOISE);
      weights[measured.get(i).worker()] = Math.clamp(beyondNoise, MIN_WEIGHT, MAX_WEIGHT);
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
