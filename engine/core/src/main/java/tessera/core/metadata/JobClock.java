package tessera.core.metadata;

import tessera.protocol.spi.Scheduler;

/**
 * A job's age, without the time from a failure until its resume. One leader counts it by its own
 * steady clock. The date at which the age was zero is recorded, so the next leader loses neither
 * the time without a leader nor that since the job's last event. It errs by as much as the two
 * controllers' dates differ.
 */
final class JobClock {
  private record Origin(long unixMillis) {}

  private final Scheduler scheduler;
  private final MetadataEntry<Origin> origin;
  private long originNanos;
  private boolean unwritten;

  /** Goes on from the recorded date, but never from less than the age of the job's last event. */
  JobClock(Term term, Scheduler scheduler, String key, long leastNanos) {
    this.scheduler = scheduler;
    origin = new MetadataEntry<>(term, key, Origin.class);
    long datedNanos =
        origin.get().map(it -> (scheduler.unixMillis() - it.unixMillis()) * 1_000_000).orElse(0L);
    set(Math.max(leastNanos, datedNanos));
    unwritten = origin.get().isEmpty() || datedNanos < leastNanos;
  }

  long nanos() {
    return scheduler.nowNanos() - originNanos;
  }

  void set(long nanos) {
    originNanos = scheduler.nowNanos() - nanos;
    unwritten = true;
  }

  /** Adds the date to a write, unless it is recorded. */
  void flush(Term.Changes changes) {
    if (unwritten) {
      unwritten = false;
      origin.set(new Origin(scheduler.unixMillis() - nanos() / 1_000_000), changes);
    }
  }

  void erase(Term.Changes changes) {
    unwritten = false;
    origin.clear(changes);
  }
}
