package tessera.engine.round;

import java.util.Arrays;
import tessera.engine.task.Ticks;

/**
 * How long this process has lately stood still, by how late its ticks come. Timings of steps miss
 * that when rounds are shorter than the stalls: most rounds then look well. Lives on the loop.
 */
final class Stalls {
  private static final int TICKS_KEPT = 30;

  /** A few pauses do not make a slow machine, however long they are. */
  private static final int WORST_LEFT_OUT = 4;

  private final long[] lateNanos = new long[TICKS_KEPT];
  private long ticks;
  private long lastNanos;

  void tick(long nowNanos) {
    if (ticks > 0) {
      lateNanos[(int) (ticks % TICKS_KEPT)] =
          Math.max(0, nowNanos - lastNanos - Ticks.LENGTH.toNanos());
    }
    ticks++;
    lastNanos = nowNanos;
  }

  /** For how many of every hundred moments. */
  int percent() {
    long[] sorted = lateNanos.clone();
    Arrays.sort(sorted);
    int counted = TICKS_KEPT - WORST_LEFT_OUT;
    long late = Arrays.stream(sorted, 0, counted).sum();
    return (int) (100 * late / (late + counted * Ticks.LENGTH.toNanos()));
  }
}
