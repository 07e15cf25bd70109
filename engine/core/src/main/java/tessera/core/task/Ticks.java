package tessera.core.task;

import java.time.Duration;
import tessera.protocol.spi.Scheduler;

/**
 * Timeouts are counted in ticks of the node's own loop, not read from a clock. A node that was
 * paused has had no ticks, so it does not take its own pause for a peer's silence.
 */
public final class Ticks {
  public static final int PER_SECOND = 10;
  public static final Duration LENGTH = Duration.ofMillis(1000 / PER_SECOND);

  private Ticks() {}

  /** Runs the action on the event loop at every tick from now on. */
  public static void every(Scheduler scheduler, Runnable action) {
    scheduler.schedule(
        LENGTH,
        () -> {
          every(scheduler, action);
          action.run();
        });
  }
}
