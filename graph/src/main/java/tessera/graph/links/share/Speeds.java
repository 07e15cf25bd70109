package tessera.graph.links.share;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.engine.step.Placement;

/**
 * How fast each worker's lanes are, where 1 is usual, and the shares of the work that follow. Every
 * step waits for the slowest machine, so all should take equally long.
 */
public final class Speeds {
  /** Machines that are all within this ratio are taken as equal: noise explains as much. */
  private static final double ALIKE = 1.4;

  private static final double SLOWEST = 0.2;

  /** The fastest keep some slack, for a dead worker's partitions and for being less lucky later. */
  private static final double FASTEST = 1.25;

  /** A second measure that is this much below the first says that the machine has changed. */
  private static final double SLOWED_DOWN = 2;

  /** Of a difference between machines that the gauge finds, this power shows in their parsing. */
  private static final double CARRIED_INTO_PARSING = 0.6;

  /** Neighbours on a host seldom make a machine slower than this, so all of it is believed. */
  private static final double SURELY_SLOW = 0.5;

  /** One lane's speed, in any unit that all workers share; 0 if it was not measured. */
  public record Speed(int worker, double speed) {}

  private final Placement placement;

  /** By worker; 0 if unknown. */
  private final double[] relative;

  private Speeds(Placement placement, double[] relative) {
    this.placement = placement;
    this.relative = relative;
  }

  public static Speeds of(Placement placement, List<Speed> measured) {
    double[] known =
        measured.stream().mapToDouble(Speed::speed).filter(each -> each > 0).sorted().toArray();
    double[] relative = new double[placement.workers()];
    for (Speed each : measured) {
      relative[each.worker] = each.speed > 0 ? each.speed / known[known.length / 2] : 0;
    }
    return new Speeds(placement, relative);
  }

  /** Either measure alone foretells a round poorly, and their mean better than both. */
  public Speeds refinedBy(List<Speed> measured) {
    double[] later = of(placement, measured).relative;
    double[] both = relative.clone();
    for (int worker = 0; worker < both.length; worker++) {
      if (both[worker] > 0 && later[worker] > 0) {
        both[worker] =
            later[worker] * SLOWED_DOWN < Math.min(1, both[worker])
                ? later[worker]
                : Math.sqrt(both[worker] * later[worker]);
      }
    }
    return new Speeds(placement, both);
  }

  /** Each worker's part of the reading. The parts add up to 1. */
  public double[] readingShares(double[] mostShares) {
    double[] foreseen =
        Arrays.stream(relative)
            .map(each -> each < SURELY_SLOW ? each : Math.pow(each, CARRIED_INTO_PARSING))
            .toArray();
    return new Speeds(placement, foreseen).shares(normalised(lanes()), mostShares);
  }

  /** Each worker's part of the links and pages; none for a worker without partitions. */
  public double[] owningShares(double[] mostShares) {
    double[] partitions = Arrays.stream(placement.partitionCounts()).asDoubleStream().toArray();
    return shares(normalised(partitions), mostShares);
  }

  /** Goes from the even shares towards those that speed suggests, as far as memory allows. */
  private double[] shares(double[] even, double[] mostShares) {
    double[] speeds =
        Arrays.stream(relative)
            .map(each -> each > 0 ? Math.clamp(each, SLOWEST, FASTEST) : 1)
            .toArray();
    if (Arrays.stream(speeds).max().orElseThrow()
        < ALIKE * Arrays.stream(speeds).min().orElseThrow()) {
      return even;
    }
    double[] lanes = lanes();
    Arrays.setAll(speeds, worker -> even[worker] > 0 ? speeds[worker] * lanes[worker] : 0);
    double[] wished = normalised(speeds);
    double part =
        IntStream.range(0, even.length)
            .filter(worker -> wished[worker] > Math.max(even[worker], mostShares[worker]))
            .mapToDouble(
                worker ->
                    Math.max(0, mostShares[worker] - even[worker])
                        / (wished[worker] - even[worker]))
            .min()
            .orElse(1);
    return IntStream.range(0, even.length)
        .mapToDouble(worker -> even[worker] + part * (wished[worker] - even[worker]))
        .toArray();
  }

  private double[] lanes() {
    return placement.machines().stream().mapToDouble(Placement.Machine::lanes).toArray();
  }

  private static double[] normalised(double[] weights) {
    double total = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / total).toArray();
  }
}
