package tessera.client;

/** A request got no answer, or was refused. The reason says whether it may still have counted. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What became of a request. */
  public enum Reason {
    /** It was malformed, or named something that does not exist. It changed nothing. */
    BAD_REQUEST,
    /** The cluster cannot do it, for example because the job has stopped. It changed nothing. */
    REFUSED,
    /** No leader was found in time, so it was never sent. It changed nothing. */
    UNREACHABLE,
    /** It may or may not have taken effect. Send it again with the same id to settle that. */
    OUTCOME_UNKNOWN;

    /** Whether the cluster said no, so that asking again cannot help. */
    public boolean refused() {
      return this == BAD_REQUEST || this == REFUSED;
    }
  }

  private final Reason reason;

  RequestException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
