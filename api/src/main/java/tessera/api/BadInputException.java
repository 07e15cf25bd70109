package tessera.api;

/**
 * The user's options or data are wrong, so trying again cannot help. The job stops, the message is
 * shown without a stack trace, and the command exits with 2.
 */
public final class BadInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The message names one cause, its place, and the next step if that is not plain. */
  public BadInputException(String message) {
    super(message);
  }
}
