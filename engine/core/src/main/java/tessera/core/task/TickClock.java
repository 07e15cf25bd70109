package tessera.core.task;

/**
 * The {@link Ticks} since a node started, in which its timeouts are counted. How late they come
 * tells whether the node itself has been paused or starved.
 */
public final class TickClock {
  /** A tick that takes this many times its length is a pause. */
  private static final double PAUSE = 10;

  private long now;
  private long lastNanos;
  private long pauseTick;
  private double slowdown = 1;

  public void advance(long nowNanos) {
    double length = now++ == 0 ? 1 : (double) (nowNanos - lastNanos) / Ticks.LENGTH.toNanos();
    lastNanos = nowNanos;
    pauseTick = length > PAUSE ? now : pauseTick;
    slowdown += (Math.clamp(length, 1, PAUSE) - slowdown) / Ticks.PER_SECOND;
  }

  public long now() {
    return now;
  }

  /** The tick that ended the latest pause, or 0. */
  public long pauseTick() {
    return pauseTick;
  }

  /** How many times their length the last ten ticks or so have taken. */
  public double slowdown() {
    return slowdown;
  }
}
