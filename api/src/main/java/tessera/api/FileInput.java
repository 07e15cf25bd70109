package tessera.api;

import java.util.List;
import java.util.Optional;
import tessera.internal.AddedOptions;

/**
 * Files of records, and how to read them.
 *
 * @param locations files, directories or globs, which are read as one input
 * @param columns the columns to read, by name or by position from 0; if empty, the usual ones
 * @param csv whether text is CSV even in files that are not named {@code *.csv}
 * @param backslashEscapes whether a backslash escapes a quote in CSV, as Spark writes by default
 * @param maxBadRecords how many malformed records may be skipped before the job fails
 * @param syntax that of text and CSV
 */
public record FileInput(
    List<String> locations,
    List<String> columns,
    Header header,
    boolean csv,
    boolean backslashEscapes,
    long maxBadRecords,
    Syntax syntax) {

  /**
   * How text differs from the usual. Each part is empty if it does not.
   *
   * @param separator the character between fields
   * @param comment the character that starts a comment
   * @param headerLine the line of column names, if the files keep that in a file of its own
   * @param listSeparator what joins the targets in one field of a graph's links, or {@link
   *     #NO_LISTS}
   */
  public record Syntax(String separator, String comment, String headerLine, String listSeparator) {
    public static final Syntax USUAL = new Syntax("", "", "");

    /** States that each field holds one target, whatever it looks like. */
    public static final String NO_LISTS = "none";

    /** With nothing said about lists. */
    public Syntax(String separator, String comment, String headerLine) {
      this(separator, comment, headerLine, "");
    }

    /** What joins the targets in one field, if they are joined. */
    public Optional<String> lists() {
      return Optional.of(listSeparator).filter(sign -> !sign.isEmpty() && !sign.equals(NO_LISTS));
    }

    /** The same, with any {@code --list-separator}. */
    public Syntax withListsFrom(Options options) {
      options.describe(
          "--list-separator", "What joins the targets within one field, such as , or @@; or none.");
      Optional<String> given = options.optionalText("--list-separator");
      if (given.filter(sign -> !sign.matches("[^\"\\r\\n]+")).isPresent()) {
        throw new BadInputException(
            "--list-separator: expected text without quotes or line breaks, or \\n");
      }
      String sign = given.map(text -> spelt(text).replace("\\n", "\n")).orElse("");
      return new Syntax(separator, comment, headerLine, sign);
    }

    private static String spelt(String text) {
      return switch (text) {
        case "tab", "\\t" -> "\t";
        case "space" -> " ";
        case "\\001", "\\x01", "\\" + "u0001" -> "\001";
        case "\\002", "\\x02", "\\" + "u0002" -> "\002";
        default -> text;
      };
    }

    private static Syntax from(Options options) {
      options.describe("--separator", "The character between fields, or tab, space or \\001.");
      options.describe("--comment", "The character that starts a comment; in text # by default.");
      Syntax syntax =
          new Syntax(character(options, "--separator"), character(options, "--comment"), "");
      if (syntax.comment.matches("\\s")
          || (!syntax.comment.isEmpty() && syntax.comment.equals(syntax.separator))) {
        throw new BadInputException(
            "--comment: expected a character that does not separate fields");
      }
      return syntax;
    }

    private static String character(Options options, String name) {
      Optional<String> given = options.optionalText(name);
      String text = given.orElse("");
      String meant = spelt(text);
      if (given.isPresent() && !meant.matches("[\\p{ASCII}&&[^\\p{Alnum}\"\\r\\n\\x00]]")) {
        throw new BadInputException(
            "%s: expected one ASCII character that is no letter, digit, quote or line break, found \"%s\""
                .formatted(name, text));
      }
      return meant;
    }
  }

  /** Whether a text or CSV file starts with a line of column names. */
  public enum Header {
    /** Nothing is stated. It has none, but a first line that may be one is refused. */
    ABSENT,
    /** A text file that starts with comments is refused, unless its ids are numbers. */
    PRESENT,
    /** The first line that is not a comment. */
    AFTER_COMMENTS,
    /** The last of the comments before the first record, as in SNAP's files. */
    LAST_COMMENT,
    /** Present if the first line is made of words such as {@code id} or {@code page_url}. */
    DETECTED,
    /** The first line is a record, whatever it looks like. */
    NONE,
    /** Present only if the first line has the very names of the columns that are looked for. */
    NAMED;

    /** Whether the first line is read as a record. */
    public boolean isAbsent() {
      return this == ABSENT || this == NONE;
    }

    private static Header from(Options options) {
      options.describe("--header", "Each text or CSV file starts with a line of column names.");
      options.describe(
          "--header-line", "Where that line is, in text files that start with comments.");
      Header unplaced = options.flag("--header") ? PRESENT : ABSENT;
      Header given =
          options
              .choice("--header-line", "after-comments", "last-comment")
              .map(line -> line.equals("after-comments") ? AFTER_COMMENTS : LAST_COMMENT)
              .orElse(unplaced);
      options.describe("--no-header", "The first line is data, whatever it looks like.");
      if (!AddedOptions.among(options).flag("--no-header")) {
        return given;
      } else if (given != ABSENT) {
        throw new BadInputException("--no-header contradicts --header and --header-line; give one");
      }
      return NONE;
    }
  }

  public FileInput {
    locations = List.copyOf(locations);
    columns = List.copyOf(columns);
  }

  /** With the usual syntax. */
  public FileInput(
      List<String> locations,
      List<String> columns,
      Header header,
      boolean csv,
      boolean backslashEscapes,
      long maxBadRecords) {
    this(locations, columns, header, csv, backslashEscapes, maxBadRecords, Syntax.USUAL);
  }

  /** One file, directory or glob, with the usual columns and no header. */
  public static FileInput of(String location) {
    return new FileInput(List.of(location), List.of(), Header.ABSENT, false, false, 0);
  }

  /**
   * Reads {@code --input}, which may be repeated, {@code --columns}, {@code --header}, {@code
   * --no-header}, {@code --header-line}, {@code --csv}, {@code --csv-escape}, {@code --separator},
   * {@code --comment} and {@code --max-bad-records}.
   */
  public static FileInput from(Options options) {
    options.describe("--input", "A file, directory or glob. It may be repeated.");
    return from(options, options.locations("--input"));
  }

  /** Reads all of those but {@code --input}, in whose place it takes these locations. */
  public static FileInput from(Options options, List<String> locations) {
    options.describe("--columns", "The columns to read, as A,B: names, or positions from 0.");
    options.describe("--csv", "Reads text as CSV even in files not named *.csv.");
    options.describe("--csv-escape", "What escapes a quote in CSV. Spark writes a backslash.");
    options.describe("--max-bad-records", "Skips and reports this many malformed records.");
    List<String> columns =
        options
            .optionalText("--columns")
            .map(list -> List.of(list.split(",", -1)))
            .orElse(List.of());
    if (columns.contains("")) {
      throw new BadInputException(
          "--columns: expected names or positions with commas between them, found \"%s\""
              .formatted(String.join(",", columns)));
    }
    return new FileInput(
        locations,
        columns,
        Header.from(options),
        options.flag("--csv"),
        options.choice("--csv-escape", "quote", "backslash").equals(Optional.of("backslash")),
        options.integer("--max-bad-records", 0, Long.MAX_VALUE, 0),
        Syntax.from(AddedOptions.among(options)));
  }

  /** Other files, to be read in the same way. */
  public FileInput withLocations(List<String> others) {
    return new FileInput(others, columns, header, csv, backslashEscapes, maxBadRecords, syntax);
  }

  /** The same files, with other columns. */
  public FileInput withColumns(List<String> others) {
    return new FileInput(locations, others, header, csv, backslashEscapes, maxBadRecords, syntax);
  }

  /** The same, but each file has a header. */
  public FileInput withHeader() {
    return withHeader(header.isAbsent() ? Header.PRESENT : header);
  }

  /** The same files, with another statement about their header. */
  public FileInput withHeader(Header other) {
    return new FileInput(locations, columns, other, csv, backslashEscapes, maxBadRecords, syntax);
  }

  /** The same files, in another syntax. */
  public FileInput withSyntax(Syntax other) {
    return new FileInput(locations, columns, header, csv, backslashEscapes, maxBadRecords, other);
  }

  /**
   * The same files and columns, with fields that are delimited and quoted as another input's are.
   * If nothing is stated of their header, they have none if the other has none, and otherwise one
   * that is {@link Header#NAMED}.
   */
  public FileInput withSyntaxOf(FileInput other) {
    Header alike = other.header.isAbsent() ? other.header : Header.NAMED;
    return new FileInput(
        locations,
        columns,
        header == Header.ABSENT ? alike : header,
        other.csv,
        other.backslashEscapes,
        maxBadRecords,
        new Syntax(other.syntax.separator, other.syntax.comment, syntax.headerLine));
  }

  /** How to read a second input that goes with this one, such as a graph's list of vertices. */
  public FileInput auxiliary(String location) {
    Header its = header == Header.PRESENT ? Header.DETECTED : header;
    Syntax shared = new Syntax(syntax.separator, syntax.comment, "");
    return new FileInput(
        List.of(location), List.of(), its, false, backslashEscapes, maxBadRecords, shared);
  }

  /** The locations, for messages. */
  public String name() {
    return String.join(", ", locations);
  }
}
