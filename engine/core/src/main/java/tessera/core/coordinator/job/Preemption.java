package tessera.core.coordinator.job;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;

/**
 * When one job gives way to another of a higher priority. Runs on the event loop.
 *
 * <pre>
 * runs --a higher job claims the cluster--> saving --saved, or after 5 s--> preempted
 *   ^------------------------------no higher job claims it----------------------'
 * </pre>
 *
 * <p>Saving is the first half of a move. A preempted job is between two epochs and has no
 * executors, so it goes on as after a restart of every worker. Meanwhile the leader's store repairs
 * and moves its checkpoint. The higher job asks for its own executors only then, and so gets the
 * heaps that it would have alone.
 *
 * <p>Nothing is recorded: all follows from the jobs' priorities, so a new leader decides the same.
 * Among equal priorities nothing here applies. See journal/decisions/priorities.md.
 */
final class Preemption {
  /** After this long, a job gives up the work since its last checkpoint. */
  private static final int SAVING_TICKS = 5 * Ticks.PER_SECOND;

  private static final long NOT_SAVING = -1;

  private final TickClock clock;
  private final JobMetadata metadata;
  private final Collection<JobRun> jobs;
  private long savingSinceTick = NOT_SAVING;

  /** {@code jobs} is a view of all that the leader has. */
  Preemption(TickClock clock, JobMetadata metadata, Collection<JobRun> jobs) {
    this.clock = clock;
    this.metadata = metadata;
    this.jobs = jobs;
  }

  /** Why the job must give way, if it must. */
  Optional<String> cause() {
    return jobs.stream()
        .filter(other -> outranks(other.metadata(), metadata) && other.claimsCluster())
        .map(other -> other.metadata().spec())
        .max(Comparator.comparingInt(spec -> spec.priority()))
        .map(spec -> "giving way to %s, of priority %d".formatted(spec.name(), spec.priority()));
  }

  /** At each tick of an epoch. Returns the cause if the epoch must end without its checkpoint. */
  Optional<String> tick(Epoch epoch) {
    Optional<String> cause = cause();
    if (cause.isEmpty()) {
      savingSinceTick = NOT_SAVING;
    } else if (savingSinceTick == NOT_SAVING) {
      savingSinceTick = clock.now();
    }
    cause.ifPresent(epoch.rebalancing::endAtCheckpoint);
    return cause.filter(_ -> clock.now() - savingSinceTick >= SAVING_TICKS);
  }

  void epochBegan() {
    savingSinceTick = NOT_SAVING;
  }

  /** Whether a job that is to give way to this one still has executors. */
  boolean awaitsLowerJobs() {
    return jobs.stream()
        .anyMatch(
            other -> outranks(metadata, other.metadata()) && other.executorRequest().isPresent());
  }

  /** A job with outside updates never gives way: its executors may hold their last copy. */
  private static boolean outranks(JobMetadata higher, JobMetadata lower) {
    return higher.spec().priority() > lower.spec().priority() && !lower.isIrreplaceable();
  }
}
