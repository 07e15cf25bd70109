package tessera.testkit.world;

import static tessera.testkit.world.EventQueue.MICROSECOND;
import static tessera.testkit.world.EventQueue.MILLISECOND;

/** How long things usually take, in nanoseconds. Which races can happen depends on the ratios. */
public record Latencies(long loop, long task, long kernel, long network, long disk, long metadata) {
  /** A healthy cluster on one network. */
  public static final Latencies USUAL =
      new Latencies(
          10 * MICROSECOND,
          50 * MICROSECOND,
          5 * MILLISECOND,
          200 * MICROSECOND,
          MILLISECOND,
          2 * MILLISECOND);

  public static Latencies random(SeededRandom random) {
    return new Latencies(
        random.span(MICROSECOND, 300 * MICROSECOND),
        random.span(5 * MICROSECOND, 2 * MILLISECOND),
        random.span(50 * MICROSECOND, 40 * MILLISECOND),
        random.span(20 * MICROSECOND, 5 * MILLISECOND),
        random.span(20 * MICROSECOND, 10 * MILLISECOND),
        random.span(200 * MICROSECOND, 30 * MILLISECOND));
  }
}
