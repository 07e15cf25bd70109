package tessera.core.health;

import java.util.Arrays;
import tessera.core.task.Ticks;

/**
 * How late a heartbeat may be before its worker is taken for dead. As in an accrual failure
 * detector (Hayashibara et al., 2004), the limit follows how late heartbeats have recently been.
 *
 * <p>It is three seconds, unless the silence stands out: a large and settled cluster, in which
 * every other worker is on time. Then it is twice the worst recent lateness of any worker plus half
 * a second, and at least a second. A mistake costs a recovery, but never a wrong answer.
 */
final class SilenceLimit {
  static final int MAX_TICKS = 3 * Ticks.PER_SECOND;
  static final int MIN_TICKS = Ticks.PER_SECOND;

  private static final int MARGIN_TICKS = Ticks.PER_SECOND / 2;

  /** Fewer workers give too few heartbeats to judge by, and cannot easily spare one. */
  private static final int MIN_WORKERS = 16;

  /** If more are late at once, the cause may be their heartbeat relays or this controller. */
  private static final int MAX_LATE_WORKERS = 2;

  /** When workers come or go, heartbeats change their paths. */
  private static final int SETTLING_TICKS = 10 * Ticks.PER_SECOND;

  /** A late heartbeat is remembered for between one and two of these. */
  private static final int PERIOD_TICKS = 30 * Ticks.PER_SECOND;

  private long tick;
  private long changedTick;
  private long worstInThisPeriod;
  private long worstInLastPeriod;

  void tick() {
    if (++tick % PERIOD_TICKS == 0) {
      worstInLastPeriod = worstInThisPeriod;
      worstInThisPeriod = 0;
    }
  }

  /** A heartbeat has arrived, this many ticks after it was due. */
  void heard(long lateTicks) {
    worstInThisPeriod = Math.max(worstInThisPeriod, lateTicks);
  }

  void membershipChanged() {
    changedTick = tick;
  }

  /** The limit now, given how late each live worker's next heartbeat is. */
  int ticks(long[] lateTicks) {
    if (lateTicks.length < MIN_WORKERS || tick - changedTick < SETTLING_TICKS) {
      return MAX_TICKS;
    }
    long worst = Math.max(worstInThisPeriod, worstInLastPeriod);
    int limit = Math.clamp(2 * worst + MARGIN_TICKS, MIN_TICKS, MAX_TICKS);
    long late = Arrays.stream(lateTicks).filter(ticks -> ticks > limit / 2).count();
    return late > MAX_LATE_WORKERS ? MAX_TICKS : limit;
  }
}
