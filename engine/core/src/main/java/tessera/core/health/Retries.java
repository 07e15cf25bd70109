package tessera.core.health;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.protocol.Failure;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

/**
 * Whether a job runs again after a failure. A process that called exit or ran out of memory would
 * do so again. Other failures may be a machine's, and are the job's only if they repeat while it
 * gets no further.
 */
public final class Retries {
  private static final int MAX_ATTEMPTS = 6;
  private static final int MAX_CRASHES = 3;

  private final boolean serves;
  private final Map<Cause, Integer> exits = new HashMap<>();
  private final Map<String, Member> firstToCrash = new HashMap<>();
  private final Set<Member> excused = new HashSet<>();
  private int storageFailures;
  private long furthestRound = -1;

  /** A serving job may be idle for days, so no number of kills fails it. */
  public Retries(boolean serves) {
    this.serves = serves;
  }

  /** Counts an attempt that ended after this round, by the exit of a process. */
  public boolean mayRetry(Cause cause, long round) {
    reached(round);
    int attempts = exits.merge(cause, 1, Integer::sum);
    return switch (cause) {
      case EXITED, OUT_OF_MEMORY -> false;
      case FULL_HEAP -> attempts == 1;
      case CRASHED -> attempts < MAX_CRASHES;
      case KILLED -> serves || attempts < MAX_ATTEMPTS;
    };
  }

  /** Notes an executor's crash, and returns whether another machine's crashed in the same way. */
  public boolean isSecondMachine(Member worker, String symptom) {
    return !firstToCrash.computeIfAbsent(symptom, _ -> worker).equals(worker);
  }

  /**
   * Counts an attempt that ended after this round, because its storage failed.
   *
   * @param damaged the workers that could not read their temporary files. The next attempt makes
   *     those again, so the first time on a machine does not count
   */
  public boolean mayRetryStorage(long round, List<Member> damaged) {
    reached(round);
    if (excused.size() < MAX_ATTEMPTS && excused.addAll(damaged)) {
      return true;
    }
    return ++storageFailures < MAX_ATTEMPTS;
  }

  /** How long storage is given to recover before that retry. */
  public long storagePauseTicks() {
    return 2L << storageFailures;
  }

  /**
   * Says what ended, where and how.
   *
   * @param place where the job was, as far as the leader knows
   * @param process such as "the executor on worker-3"
   */
  public static String describe(String place, String process, ProcessExit exit) {
    return "%s: %s %s"
        .formatted(exit.place().isEmpty() ? place : exit.place(), process, exit.description());
  }

  /** How a job fails that may not run again. */
  public static Failure failure(String description, ProcessExit exit) {
    return switch (exit.cause()) {
      case FULL_HEAP, OUT_OF_MEMORY -> new Failure(Failure.Kind.MEMORY, description, exit.stack());
      case EXITED -> new Failure(Failure.Kind.ERROR, description, exit.stack());
      case CRASHED, KILLED ->
          new Failure(
              Failure.Kind.ERROR,
              description + "; the job got no further in several attempts",
              exit.stack());
    };
  }

  private void reached(long round) {
    if (round > furthestRound) {
      furthestRound = round;
      exits.clear();
      firstToCrash.clear();
      excused.clear();
      storageFailures = 0;
    }
  }
}
