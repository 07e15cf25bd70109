package tessera.api;

/**
 * Thrown by a kernel that finds one of Tessera's promises broken. The job fails for good with a
 * {@code violation} event, even if the round is rolled back.
 */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(String message) {
    super(message);
  }
}
