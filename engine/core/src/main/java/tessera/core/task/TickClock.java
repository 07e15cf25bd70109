package tessera.core.task;

/** The {@link Ticks} since a node started, in which its timeouts are counted. */
public final class TickClock {
  private long now;

  public void advance() {
    now++;
  }

  public long now() {
    return now;
  }
}
