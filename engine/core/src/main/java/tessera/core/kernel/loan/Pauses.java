package tessera.core.kernel.loan;

import java.time.Duration;
import tessera.core.step.TaskThread;

/** Between polls. A pass ends a pause later, so each is a fraction of the time waited so far. */
final class Pauses {
  private static final int PER_WAIT = 8;
  private static final long LEAST_NANOS = 1_000_000;
  private static final long MOST_NANOS = 100_000_000;

  private final TaskThread thread;
  private long waitedNanos;

  Pauses(TaskThread thread) {
    this.thread = thread;
  }

  void pause() {
    long nanos = Math.clamp(waitedNanos / PER_WAIT, LEAST_NANOS, MOST_NANOS);
    thread.checkAborted();
    thread.sleep(Duration.ofNanos(nanos));
    waitedNanos += nanos;
  }

  long waitedNanos() {
    return waitedNanos;
  }
}
