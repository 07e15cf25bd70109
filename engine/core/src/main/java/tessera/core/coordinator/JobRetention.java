package tessera.core.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.protocol.Event;
import tessera.protocol.Reply;

/**
 * Bounds the jobs that the metadata store keeps. Runs on the event loop.
 *
 * @param isReserved tells the names whose jobs must be left alone for now
 */
record JobRetention(Jobs jobs, Predicate<String> isReserved) {
  private static final int MAX_STOPPED = 50;

  /** Of jobs that cannot be forgotten: those under way, and failed ones that hold updates. */
  private static final int MAX_KEPT = 200;

  /** With more metadata than this, or half its budget, stopped jobs lose their older events. */
  private static final long TRIM_EVENTS_BYTES = 16 << 20;

  /** One write can change only so many keys. */
  private static final int MAX_FORGOTTEN_AT_ONCE = 10;

  void trimEvents() {
    if (jobs.budget.usedBytes() > Math.min(TRIM_EVENTS_BYTES, jobs.budget.limitBytes() / 2)) {
      jobs.all().stream()
          .filter(job -> job.hasStopped() && !isReserved.test(job.name()))
          .forEach(job -> job.metadata().events.trim());
    }
  }

  /** The refusal of a new job, if there is no room for it beside so many open submissions. */
  Optional<Reply> checkRoom(int open) {
    long kept = jobs.all().stream().filter(job -> !isDisposable(job)).count() + open;
    long bytes = jobs.budget.usedBytes();
    long limit = jobs.budget.limitBytes();
    if (kept >= MAX_KEPT || bytes > limit) {
      return Optional.of(
          Reply.badInput(
              ("the controllers have no room for another job: they keep %d that have not ended, of"
                      + " at most %d, and %d MiB of metadata, of at most %d; cancel waiting or failed"
                      + " jobs, drop tables, or give the controllers more memory")
                  .formatted(kept, MAX_KEPT, bytes >> 20, limit >> 20)));
    }
    return Optional.empty();
  }

  /** The stopped jobs that are too many, and the one that had the name. */
  List<JobRun> displacedBy(String name) {
    List<JobRun> disposable =
        jobs.all().stream()
            .filter(job -> isDisposable(job) && !isReserved.test(job.name()))
            .sorted(Comparator.comparingLong(JobRetention::stopStamp))
            .toList();
    return Stream.concat(
            disposable.stream()
                .limit(Math.clamp(disposable.size() - MAX_STOPPED, 0, MAX_FORGOTTEN_AT_ONCE)),
            jobs.named(name).stream())
        .toList();
  }

  /** A stopped job's last event is its end, and serials are stamps. */
  private static long stopStamp(JobRun job) {
    return job.metadata().events.last(_ -> true).map(Event::serial).orElse(0L);
  }

  /** A failed job that holds outside updates is kept until somebody cancels it. */
  static boolean isDisposable(JobRun job) {
    boolean irreplaceable =
        job.metadata().isIrreplaceable() && job.metadata().checkpoint.get().isPresent();
    return job.hasStopped() && !irreplaceable;
  }
}
