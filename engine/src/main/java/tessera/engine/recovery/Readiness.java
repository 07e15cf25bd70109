package tessera.engine.recovery;

import java.util.Optional;
import tessera.engine.checkpoint.Holders;
import tessera.engine.membership.Roster;
import tessera.engine.record.JobRecord;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Member;

/** Whether a job's next epoch can begin with the workers that there are. */
final class Readiness {
  /** After a restart of everything, workers get this long to find the controller again. */
  private static final int GATHERING_TICKS = 8 * Ticks.PER_SECOND;

  private Readiness() {}

  /**
   * A job that takes outside updates never confirms them on one disk alone, if it once had enough
   * workers for all its copies.
   */
  static int leastWorkers(JobRecord record) {
    boolean hadCopies =
        record.owners.get().filter(owners -> owners.mostWorkers() >= Holders.COPIES).isPresent();
    return record.job().serves() && record.spec().checkpoints().isEmpty() && hadCopies ? 2 : 1;
  }

  /** How many workers its next epoch needs. */
  static int neededWorkers(JobRecord record) {
    return record.owners.get().isEmpty()
        ? Math.max(1, record.spec().minWorkers())
        : leastWorkers(record);
  }

  /**
   * What the job is waiting for, if anything.
   *
   * @param inherited whether its last epoch was under another leader
   */
  static Optional<String> lack(JobRecord record, Roster roster, int eligible, boolean inherited) {
    Optional<JobRecord.Owners> before = record.owners.get();
    int least = neededWorkers(record);
    if (eligible < least) {
      return Optional.of("waiting for workers: it needs " + least + " and has " + eligible);
    }
    boolean gathering = roster.now() < GATHERING_TICKS && before.isPresent() && inherited;
    if (gathering
        && !before.get().members().stream().map(Member::name).allMatch(roster.names()::contains)) {
      return Optional.of("waiting for its workers to return");
    }
    return Optional.empty();
  }
}
