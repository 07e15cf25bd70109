package tessera.simulation.cluster;

import tessera.engine.exchange.Tuning;
import tessera.simulation.world.Chance;
import tessera.simulation.world.Timeline;

/**
 * What a cluster starts as.
 *
 * @param racks how many, or 0 if workers have no label
 * @param sessionNanos how long a leader may be silent before another is elected
 */
public record Shape(
    int controllers, int workers, int mostLanes, int racks, long sessionNanos, Tuning tuning) {
  /** One controller and workers of one lane, as a user would start them. */
  public static Shape plain(int workers) {
    return new Shape(1, workers, 1, 0, 2 * Timeline.SECOND, Tuning.DEFAULT);
  }

  public static Shape random(Chance chance) {
    return new Shape(
        chance.oneIn(2) ? 1 : 3,
        chance.oneIn(4) ? chance.between(1, 11) : chance.between(3, 6),
        chance.between(1, 3),
        chance.oneIn(3) ? chance.between(1, 4) : 0,
        chance.span(Timeline.SECOND, 6 * Timeline.SECOND),
        chance.oneIn(4) ? Tuning.DEFAULT : cramped(chance));
  }

  /** The same, but that no worker is slower than another for want of lanes. */
  public Shape withEqualWorkers() {
    return new Shape(controllers, workers, 1, racks, sessionNanos, tuning);
  }

  /**
   * Sends a few workers down the paths that a thousand take: relays, deep trees, go-betweens, full
   * windows.
   */
  private static Tuning cramped(Chance chance) {
    return new Tuning(
        chance.between(1, 3),
        chance.oneIn(3) ? Tuning.DEFAULT.mostDirect() : chance.between(1, 3),
        2,
        (int) chance.span(1, 1 << 20),
        new Tuning.Costs(64, -1));
  }
}
