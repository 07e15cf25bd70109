package tessera.core.health;

import java.util.Locale;

/**
 * What can be slow on a machine. Each has a <em>cost</em>, the time that a unit of work takes, so a
 * worker with more work than the others does not look slow. If several are slow, the first is
 * blamed, because it would make the others look slow.
 */
public enum Resource {
  /** The cost is the time that tasks are ready to run, for each unit of processor time. */
  PROCESSOR(2.8, 2.8),
  /** The cost is the seconds of waiting for each MiB. */
  DISK(1.0 / 24, 8),
  /** The cost is the seconds of a round trip. */
  LINK(0.1, 5);

  private final double leastSlowCost;
  private final double leastTimesMedian;

  /** Healthy machines differ by up to 2.5 times. The noisier a measure, the wider its margin. */
  Resource(double leastSlowCost, double leastTimesMedian) {
    this.leastSlowCost = leastSlowCost;
    this.leastTimesMedian = leastTimesMedian;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The cost from which a sample is an outlier. */
  double slowCost(double median) {
    return Math.max(leastSlowCost, leastTimesMedian * median);
  }

  String describe(double cost, double median) {
    return switch (this) {
      case PROCESSOR ->
          "its threads get %d%% of the time that they ask for, against a median of %d%%"
              .formatted(Math.round(100 / cost), Math.round(100 / Math.max(1, median)));
      case DISK ->
          String.format(Locale.ROOT, "it moves %.1f MiB/s while threads wait for it", 1 / cost);
      case LINK ->
          "a round trip takes %d ms, against a median of %d ms"
              .formatted(Math.round(1000 * cost), Math.round(1000 * median));
    };
  }
}
