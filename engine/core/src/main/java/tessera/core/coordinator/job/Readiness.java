package tessera.core.coordinator.job;

import java.util.Optional;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.ReplicaSet;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/** Whether a job's next epoch can begin with the workers that there are. */
final class Readiness {
  /** After a restart of everything, workers get this long to find the controller again. */
  private static final int STARTUP_GRACE_TICKS = 8 * Ticks.PER_SECOND;

  private Readiness() {}

  /**
   * A job that takes outside updates never confirms them on one disk alone, if it once had enough
   * workers for all its copies.
   */
  static int leastWorkers(JobMetadata metadata) {
    boolean hadCopies =
        metadata
            .owners
            .get()
            .filter(owners -> owners.mostWorkers() >= ReplicaSet.COPIES)
            .isPresent();
    return metadata.job().serves() && metadata.spec().checkpoints().isEmpty() && hadCopies ? 2 : 1;
  }

  /** How many workers its next epoch needs. */
  static int neededWorkers(JobMetadata metadata) {
    return metadata.owners.get().isEmpty()
        ? Math.max(1, metadata.spec().minWorkers())
        : leastWorkers(metadata);
  }

  /**
   * What the job is waiting for, if anything.
   *
   * @param inherited whether its last epoch was under another leader
   */
  static Optional<String> waitReason(
      JobMetadata metadata,
      FailureDetector failureDetector,
      long nowTick,
      int eligible,
      boolean inherited) {
    Optional<JobMetadata.Owners> before = metadata.owners.get();
    int least = neededWorkers(metadata);
    if (eligible < least) {
      return Optional.of("waiting for workers: it needs " + least + " and has " + eligible);
    }
    boolean inStartupGrace = nowTick < STARTUP_GRACE_TICKS && before.isPresent() && inherited;
    if (inStartupGrace
        && !before.get().members().stream()
            .map(Member::name)
            .allMatch(failureDetector.names()::contains)) {
      return Optional.of("waiting for its workers to return");
    }
    return Optional.empty();
  }
}
