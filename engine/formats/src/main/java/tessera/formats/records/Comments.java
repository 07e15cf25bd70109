package tessera.formats.records;

/** What is said of a line that starts as the id {@code #top} does, and has a link's fields. */
public final class Comments {
  private Comments() {}

  /** The reason for refusing it, given the line as it is shown. */
  public static String doubtAbout(String line) {
    return "the line %s may be a comment or a record; add --comment '#' if such lines are comments, or else --comment with a character that starts no line"
        .formatted(line);
  }
}
