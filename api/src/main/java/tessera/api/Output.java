package tessera.api;

/**
 * A job's output directory. Made by {@link Tables#output}. Nothing appears in it until the program
 * has returned; then it gets every file, and {@code _SUCCESS} last.
 */
public record Output(String location, boolean overwrite, Format format) {
  /** What the part files hold, from {@code --output-format}. A job writes both the same way. */
  public enum Format {
    /** A line's fields with a space between them. */
    TEXT,
    /**
     * A row for each line, in columns named {@code id}, {@code value}, {@code value2} and so on.
     * Every line must then have fields of the same types.
     */
    PARQUET;

    /** Reads {@code --output-format}. */
    public static Format from(Options options) {
      String name = options.optionalText("--output-format").orElse("text");
      return switch (name) {
        case "text" -> TEXT;
        case "parquet" -> PARQUET;
        default ->
            throw new BadInputException(
                "--output-format: expected text or parquet, found \"" + name + "\"");
      };
    }

    /** How the names of part files end. */
    public String extension() {
      return this == PARQUET ? ".parquet" : "";
    }
  }

  /** One partition's file for one round: lines of fields. */
  public interface Lines {
    /** Adds a field in signed decimal. */
    Lines add(long value);

    /** Adds a field in unsigned decimal, as page ids are written. */
    Lines addUnsigned(long value);

    /** Adds a field that reads back as exactly this double. */
    Lines add(double value);

    /** Adds a field as it is: in a text file, a space or a line break in it is not escaped. */
    Lines add(String text);

    /** Ends the line. The next field starts another. */
    void endLine();
  }
}
