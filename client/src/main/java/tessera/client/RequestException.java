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
    /** No leader, or no copy of a published table, was found in time. It changed nothing. */
    UNREACHABLE,
    /** It may or may not have taken effect. Send it again with the same id to settle that. */
    OUTCOME_UNKNOWN;

    /** Whether the cluster said no, so that asking again cannot help. */
    public boolean refused() {
      return this == BAD_REQUEST || this == REFUSED;
    }
  }

  private final Reason reason;
  private final boolean versionGone;

  RequestException(Reason reason, String message) {
    this(reason, message, false);
  }

  private RequestException(Reason reason, String message, boolean versionGone) {
    super(message);
    this.versionGone = versionGone;
    this.reason = reason;
  }

  static RequestException versionGone(String table, long version) {
    String message =
        "version %s of the table %s is not kept: it may have been replaced or dropped; open the table again";
    return new RequestException(Reason.REFUSED, message.formatted(version, table), true);
  }

  /** Whether it was refused because a {@link TableSnapshot}'s version has been removed. */
  public boolean isVersionGone() {
    return versionGone;
  }

  public Reason reason() {
    return reason;
  }
}
