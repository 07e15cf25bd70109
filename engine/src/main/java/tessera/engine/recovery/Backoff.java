package tessera.engine.recovery;

import tessera.engine.membership.Roster;

/** Holds a job's next epoch back while it would probably fail as the last one did. */
final class Backoff {
  private static final int MOST_STORAGE_FAILURES = 6;

  private final Roster roster;
  private long notBeforeTick;
  private int storageFailures;
  private long storageFailureRound;

  Backoff(Roster roster) {
    this.roster = roster;
  }

  boolean isOver() {
    return roster.now() >= notBeforeTick;
  }

  void pause(long ticks) {
    notBeforeTick = roster.now() + ticks;
  }

  /**
   * Counts a failure of the job's storage, and returns whether to try again. The pause doubles each
   * time, until the job gets further than it did before.
   */
  boolean retryStorage(long round) {
    storageFailures = round > storageFailureRound ? 1 : storageFailures + 1;
    storageFailureRound = Math.max(storageFailureRound, round);
    if (storageFailures >= MOST_STORAGE_FAILURES) {
      return false;
    }
    pause(1L << (storageFailures + 1));
    return true;
  }
}
