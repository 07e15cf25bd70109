package tessera.api;

/**
 * A job's output directory. Made by {@link Tables#output}. Nothing appears in it until the program
 * has returned; then it gets every file, and {@code _SUCCESS} last.
 */
public record Output(String location, boolean overwrite) {
  /** One partition's text file for one round: lines of fields with a space between them. */
  public interface Lines {
    /** Adds a field in signed decimal. */
    Lines add(long value);

    /** Adds a field in unsigned decimal, as page ids are written. */
    Lines addUnsigned(long value);

    /** Adds a field that reads back as exactly this double. */
    Lines add(double value);

    Lines add(String text);

    void endLine();
  }
}
