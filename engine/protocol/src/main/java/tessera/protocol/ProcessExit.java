package tessera.protocol;

/**
 * How a process ended.
 *
 * @param description follows the process's name, as in "called System.exit"
 * @param place the round and partition that it was at, or empty if that is not known
 * @param stack of the thread that ended it, or empty
 */
public record ProcessExit(Cause cause, String description, String place, String stack) {
  public ProcessExit(Cause cause, String description) {
    this(cause, description, "", "");
  }

  /**
   * Says what ended, where and how.
   *
   * @param knownPlace where the job was, as far as the leader knows
   * @param process such as "the executor on worker-3"
   */
  public String describe(String knownPlace, String process) {
    return "%s: %s %s".formatted(place.isEmpty() ? knownPlace : place, process, description);
  }

  /** How a job fails that may not run again after this. */
  public Failure toFailure(String message) {
    return switch (cause) {
      case FULL_HEAP, OUT_OF_MEMORY -> new Failure(Failure.Kind.MEMORY, message, stack);
      case EXITED -> new Failure(Failure.Kind.ERROR, message, stack);
      case CRASHED, KILLED, RESIZED ->
          new Failure(
              Failure.Kind.ERROR, message + "; the job got no further in several attempts", stack);
    };
  }

  /** Why a process ended, in rising order of how surely its job is to blame. */
  public enum Cause {
    /** By its worker, to start it again with another heap. Nothing is to blame. */
    RESIZED,
    /** By a signal from outside, or by its node because it had stopped answering. */
    KILLED,
    /** The JVM crashed, which bad hardware can cause too. */
    CRASHED,
    /** Its node ended it, because it was silent with its whole heap in use. */
    FULL_HEAP,
    /** The job's code called {@code System.exit} or {@code Runtime.halt}. */
    EXITED,
    OUT_OF_MEMORY
  }
}
