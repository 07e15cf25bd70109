package tessera.simulation.world;

import static tessera.simulation.world.Timeline.MICROSECOND;
import static tessera.simulation.world.Timeline.MILLISECOND;

/** How long things usually take, in nanoseconds. Which races can happen depends on the ratios. */
public record Pace(long loop, long task, long kernel, long network, long disk, long record) {
  /** A healthy cluster on one network. */
  public static final Pace USUAL =
      new Pace(
          10 * MICROSECOND,
          50 * MICROSECOND,
          5 * MILLISECOND,
          200 * MICROSECOND,
          MILLISECOND,
          2 * MILLISECOND);

  public static Pace random(Chance chance) {
    return new Pace(
        chance.span(MICROSECOND, 300 * MICROSECOND),
        chance.span(5 * MICROSECOND, 2 * MILLISECOND),
        chance.span(50 * MICROSECOND, 40 * MILLISECOND),
        chance.span(20 * MICROSECOND, 5 * MILLISECOND),
        chance.span(20 * MICROSECOND, 10 * MILLISECOND),
        chance.span(200 * MICROSECOND, 30 * MILLISECOND));
  }
}
