package tessera.graph.assign;

import java.util.Arrays;

/**
 * Divides a graph among workers by their speeds, within the memory that they have. Every round
 * waits for the slowest worker, so most of the gain is in giving the few slow ones less. That costs
 * each of the others only a little memory.
 */
public final class Shares {
  /** Speeds within this factor of the median count as the median: the measure is that noisy. */
  private static final double NOISE = 1.1;

  /** A worker that is slower still is for the slow-machine detector to leave out. */
  private static final double MIN_WEIGHT = 0.4;

  /** Reading predicts rounds only roughly, so no worker is trusted to be faster than this. */
  private static final double MAX_WEIGHT = 1.1;

  /** The most that a worker gets, in even shares. */
  private static final double MAX_SHARE = 1.2;

  /** The rest of a tight heap is for taking over a lost partition. */
  private static final double MAX_TIGHT_SHARE = 1.025;

  private Shares() {}

  /**
   * Each worker's part of the graph. They add up to 1.
   *
   * @param partitions how many each worker has, which sets its even share
   * @param speeds relative to the median
   * @param tight whether memory is too short for any worker to get much more than an even share
   */
  public static double[] of(int[] partitions, double[] speeds, boolean tight) {
    double maxShare = tight ? MAX_TIGHT_SHARE : MAX_SHARE;
    double[] weights = Arrays.stream(speeds).map(Shares::weightOf).toArray();
    double all = Arrays.stream(partitions).sum();
    // Water-filling: the weights are scaled up until the capped shares cover the graph.
    double[] shares = new double[partitions.length];
    double low = 0;
    double high = 1 / MIN_WEIGHT;
    for (int bisection = 0; bisection < 50; bisection++) {
      double scale = (low + high) / 2;
      Arrays.setAll(shares, each -> partitions[each] * Math.min(maxShare, scale * weights[each]));
      if (Arrays.stream(shares).sum() < all) {
        low = scale;
      } else {
        high = scale;
      }
    }
    boolean even = Arrays.stream(weights).allMatch(weight -> weight == weights[0]);
    double sum = Arrays.stream(shares).sum();
    Arrays.setAll(shares, each -> even ? partitions[each] / all : shares[each] / sum);
    return shares;
  }

  private static double weightOf(double speed) {
    double beyondNoise = speed / Math.clamp(speed, 1 / NOISE, NOISE);
    return Math.clamp(beyondNoise, MIN_WEIGHT, MAX_WEIGHT);
  }
}
