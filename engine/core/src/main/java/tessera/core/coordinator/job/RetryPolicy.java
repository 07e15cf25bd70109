package tessera.core.coordinator.job;

import tessera.protocol.Failure;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

/**
 * Whether a job runs again after its driver or one of its executors has ended. A process that
 * called exit or ran out of memory would do so again. A crash or a kill may have an outside cause,
 * so those fail the job only if several happen with no progress in between.
 */
public final class RetryPolicy {
  private static final int MAX_CRASHES = 3;
  private static final int MAX_KILLS = 6;

  private final boolean serves;
  private long furthestRound = -1;
  private int crashes;
  private int kills;

  /** A serving job may be idle for days, so no number of kills fails it. */
  public RetryPolicy(boolean serves) {
    this.serves = serves;
  }

  /** Counts an attempt that ended after this round. */
  public boolean mayRetry(Cause cause, long round) {
    if (round > furthestRound) {
      furthestRound = round;
      crashes = 0;
      kills = 0;
    }
    return switch (cause) {
      case EXITED, OUT_OF_MEMORY -> false;
      case CRASHED -> ++crashes < MAX_CRASHES;
      case KILLED -> serves || ++kills < MAX_KILLS;
    };
  }

  /**
   * Says what ended, where and how.
   *
   * @param place where the job was, as far as the leader knows
   * @param process such as "the executor on worker-3"
   */
  public static String describe(String place, String process, ProcessExit exit) {
    return (exit.place().isEmpty() ? place : exit.place())
        + ": "
        + process
        + " "
        + exit.description();
  }

  /** How a job fails that may not run again. */
  public static Failure failure(String description, ProcessExit exit) {
    return switch (exit.cause()) {
      case OUT_OF_MEMORY -> new Failure(Failure.Kind.MEMORY, description, exit.stack());
      case EXITED -> new Failure(Failure.Kind.ERROR, description, exit.stack());
      case CRASHED, KILLED ->
          new Failure(
              Failure.Kind.ERROR,
              description + "; the job got no further in several attempts",
              exit.stack());
    };
  }
}
