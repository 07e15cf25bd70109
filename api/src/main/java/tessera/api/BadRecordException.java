package tessera.api;

/**
 * Thrown by a parser of {@link Records} for a malformed record. Tessera adds the file, the line and
 * the record's text, and counts it against {@code --max-bad-records}.
 */
public final class BadRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * Rejects the record that is being parsed.
   *
   * @param expected completes "expected ...", as in {@code "a rating from 1 to 5"}
   */
  public BadRecordException(String expected) {
    super(expected, null, false, false);
  }
}
