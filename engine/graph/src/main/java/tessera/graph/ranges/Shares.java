package tessera.graph.ranges;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/**
 * What part of a graph's work each worker should get. Every step waits for the last worker, so too
 * large a share costs all of its excess, and too small a one only what the others take over. The
 * reasons for the limits are in journal/decisions/shares-by-speed.md.
 */
public final class Shares {
  /** A worker that is at least this fast counts as usual, so that like machines are cut alike. */
  private static final double USUAL_SPEED = 0.8;

  /** A machine that is slower still is for the job to leave out. */
  private static final double MIN_SPEED = 0.25;

  /** If the quartiles of the speeds differ by this factor, the machines are not of one kind. */
  private static final double MIXED_SPREAD = 1.5;

  /** The heap that an edge takes, with its part of the tables and of a round's buffers. */
  private static final int HEAP_BYTES_PER_EDGE = 12;

  private Shares() {}

  /**
   * The geometric mean of the speeds in those of some stages that were timed. A shared host is slow
   * for minutes at a time, so a long stage is soon out of date, and a short one is noisy.
   */
  public static double[] mean(List<double[]> byStage) {
    long timed =
        byStage.stream().filter(all -> Arrays.stream(all).anyMatch(each -> each != 1)).count();
    return IntStream.range(0, byStage.getFirst().length)
        .mapToDouble(
            worker -> byStage.stream().mapToDouble(all -> all[worker]).reduce(1, (a, b) -> a * b))
        .map(product -> Math.pow(product, 1.0 / Math.max(1, timed)))
        .toArray();
  }

  /** Measured speeds, where 1 is the median, without the differences that may be chance. */
  public static double[] trusted(double[] speeds) {
    if (speeds.length == 0) {
      return speeds;
    }
    double[] sorted = Arrays.stream(speeds).sorted().toArray();
    int quarter = Math.min(Math.ceilDiv(sorted.length, 4), (sorted.length - 1) / 2);
    double upper = sorted[sorted.length - 1 - quarter];
    boolean mixed = upper >= MIXED_SPREAD * sorted[quarter];
    return Arrays.stream(speeds)
        .map(each -> mixed ? Math.min(each, upper) : each < USUAL_SPEED ? each : 1)
        .toArray();
  }

  /** In proportion to the workers' partitions. */
  static double[] even(Placement placement) {
    return normalised(Arrays.stream(placement.partitionCounts()).asDoubleStream().toArray());
  }

  /** By the {@link #trusted} speeds, if there are any, for a graph with so many edges. */
  static double[] fair(Placement placement, double[] speeds, long edges) {
    double[] shares = bySpeed(placement, speeds, Double.MAX_VALUE);
    boolean fit =
        IntStream.range(0, shares.length)
            .allMatch(
                each ->
                    shares[each] * HEAP_BYTES_PER_EDGE * (double) edges
                        <= (double) placement.machines().get(each).heapBytes());
    // A fast machine is fast no more once it reads its edges from the disk.
    return fit ? shares : bySpeed(placement, speeds, 1);
  }

  private static double[] bySpeed(Placement placement, double[] speeds, double maxSpeed) {
    // If the partitions do not divide evenly, the odd ones bring their owners no more work.
    int usual = Math.max(1, placement.partitions() / placement.workers());
    double[] weights =
        Arrays.stream(placement.partitionCounts())
            .mapToDouble(count -> count == usual + 1 ? usual : count)
            .toArray();
    for (int worker = 0; worker < speeds.length; worker++) {
      weights[worker] *= Math.clamp(speeds[worker], MIN_SPEED, maxSpeed);
    }
    return normalised(weights);
  }

  private static double[] normalised(double[] weights) {
    double all = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / all).toArray();
  }
}
