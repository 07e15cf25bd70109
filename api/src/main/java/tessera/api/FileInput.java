package tessera.api;

import java.util.List;

/**
 * Files of records, and how to read them.
 *
 * @param locations files, directories or globs, which are read as one input
 * @param columns the columns to read, by name or by position from 0; if empty, the usual ones
 * @param csv whether text is CSV even in files that are not named {@code *.csv}
 * @param maxBadRecords how many malformed records may be skipped before the job fails
 */
public record FileInput(
    List<String> locations, List<String> columns, Header header, boolean csv, long maxBadRecords) {
  /** Whether a text or CSV file starts with a line of column names. */
  public enum Header {
    ABSENT,
    PRESENT,
    /** Present if the first line is made of words such as {@code id} or {@code page_url}. */
    DETECTED
  }

  public FileInput {
    locations = List.copyOf(locations);
    columns = List.copyOf(columns);
  }

  /** One file, directory or glob, with the usual columns and no header. */
  public static FileInput of(String location) {
    return new FileInput(List.of(location), List.of(), Header.ABSENT, false, 0);
  }

  /**
   * Reads {@code --input}, which may be repeated, {@code --columns}, {@code --header}, {@code
   * --csv} and {@code --max-bad-records}.
   */
  public static FileInput from(Options options) {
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
        options.locations("--input"),
        columns,
        options.flag("--header") ? Header.PRESENT : Header.ABSENT,
        options.flag("--csv"),
        options.integer("--max-bad-records", 0, Long.MAX_VALUE, 0));
  }

  /** Other files, to be read in the same way. */
  public FileInput withLocations(List<String> others) {
    return new FileInput(others, columns, header, csv, maxBadRecords);
  }

  /** How to read a second input that goes with this one, such as a graph's list of vertices. */
  public FileInput auxiliary(String location) {
    Header its = header == Header.ABSENT ? Header.ABSENT : Header.DETECTED;
    return new FileInput(List.of(location), List.of(), its, false, maxBadRecords);
  }

  /** The locations, for messages. */
  public String name() {
    return String.join(", ", locations);
  }
}
