package tessera.formats.records;

import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.input.Dialect.Splitting;
import tessera.core.spi.InputRules;

/** Takes the records of one split. An exception that it throws ends the read, and is passed on. */
public interface RecordSink {
  /** What a file's first line says of itself, by its names. */
  enum Naming {
    UNKNOWN,
    /** It is words, of which some but not all are the names of columns. */
    PARTIAL,
    /** It may be a record, but would be harmful as one if it is a header. */
    DOUBTFUL,
    /** It has the very names of the columns that the sink looks for. */
    KNOWN
  }

  /** Rows of a file, numbered from 0, up to but not including the end. */
  record RowRange(long first, long end) {}

  /** Thrown by a sink that has seen enough; see {@link RecordFiles#sample}. */
  final class EndOfSample extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Called first. */
  default void useRules(InputRules rules) {}

  /** What it takes lines of text for. */
  default Content content() {
    return Content.of(Content.Kind.RECORDS, 1);
  }

  /** Of a first line of text with these fields. */
  default Naming naming(List<String> fields) {
    return Naming.UNKNOWN;
  }

  /** Columns that are null where a file of Parquet or JSON lacks them. */
  default List<String> optionalColumns(Schema.Format format) {
    return List.of();
  }

  /** Called first, if the records are the entries of such a matrix. */
  default void beginMatrix(MatrixMarket matrix, String location) {
    throw new BadInputException(
        location
            + ": this is Matrix Market, which is read only as a graph's edges, with numbers as ids and without --rows");
  }

  /**
   * Whether a row with a list gives a record for each element, as SQL's {@code explode_outer} does.
   * All the lists that are selected must then be fields of one.
   */
  default boolean explodesLists() {
    return false;
  }

  /**
   * Whether to skip a line of text that begins with the comment sign. Of a line of {@link
   * Content.Kind#ROWS}, the sink sees only the first field.
   */
  default boolean isComment(byte[] text, int start, int end) {
    return true;
  }

  /** Whether {@link #requireComment} is to be called. */
  default boolean checksComments() {
    return false;
  }

  /**
   * Throws if a comment may be a record. It starts as {@code #1041} does and has a record's fields,
   * which are at index 0 of this empty batch.
   */
  default void requireComment(RecordBatch batch) {}

  /** Whether a format may give lists of numbers as {@link RecordBatch.Column#floats}. */
  default boolean takesFloats() {
    return false;
  }

  /** For Parquet: the rows that are wanted, of those in the split. */
  default RowRange rows() {
    return new RowRange(0, Long.MAX_VALUE);
  }

  /** Chooses columns, before any record is read. */
  Selection select(Schema schema);

  /**
   * For CSV: takes the plainest of the whole lines that begin before the limit, up to the first
   * other one. Returns where that begins.
   */
  default int takePlainCsv(byte[] text, int start, int limit, byte delimiter, BadRecordLog log) {
    return start;
  }

  /** Takes the next records. The batch is valid only during the call. */
  void accept(RecordBatch batch);

  /**
   * After {@link #select}, for rows or fields between blanks: a parser that may take the plainest
   * lines itself, and that leaves the others to the general one.
   *
   * @param headerBytes the length of a line that may be a copy of the header, and so must be left
   *     to the general parser; or 0
   */
  default LineParser inFrontOf(
      LineParser general, Splitting splitting, int comment, int headerBytes) {
    return general;
  }

  /** After {@link #select}, for text: a parser of the sink's own, to use in place of batches. */
  default Optional<LineParser> lineParser(Splitting splitting, int comment, BadRecordLog log) {
    return Optional.empty();
  }

  /** The same for JSON lines. */
  default Optional<LineParser> jsonParser(JsonLines json) {
    return Optional.empty();
  }

  /**
   * Options of the sink's own that might get a bad line accepted, given the line as it is shown.
   */
  default List<String> adviceFor(String line) {
    return List.of();
  }
}
