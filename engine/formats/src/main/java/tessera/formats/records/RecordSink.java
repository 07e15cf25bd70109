package tessera.formats.records;

import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.spi.InputRules;

/** Takes the records of one split. An exception that it throws ends the read, and is passed on. */
public interface RecordSink {
  /** How a line of text is cut into fields. */
  enum TextLayout {
    /** At spaces and tabs; in a tab-separated file, as {@link Separators} says. */
    WORDS,
    /** The same, but a tab-separated file is never split at spaces. */
    PHRASES,
    /** Not at all, even if the file is named as CSV or JSON. */
    LINES,
    /** At spaces and tabs, into a key and its values, which are read as a list is. */
    ROWS
  }

  /** What is between the fields of one file of text. */
  enum Separators {
    /** Runs of spaces and tabs. */
    BLANKS,
    /** Single tabs, so that a field may be empty or have spaces in it. */
    TABS,
    /** Single tabs in a line that has any, and otherwise spaces. */
    TABS_IF_ANY,
    /** As in release 0.1.0: single tabs in a line that has enough, and otherwise blanks. */
    TABS_IF_ENOUGH
  }

  /** Rows of a file, numbered from 0, up to but not including the end. */
  record RowRange(long first, long end) {}

  /** Thrown by a sink that has seen enough; see {@link RecordFiles#sample}. */
  final class EndOfSample extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  default TextLayout textLayout() {
    return TextLayout.WORDS;
  }

  /** Whether a line of words cannot be a record, and so may be taken for a header. */
  default boolean hasNumericIds() {
    return false;
  }

  /** Whether a first line of these words is a header, in a file that need not have one. */
  default boolean mayBeHeader(List<String> words) {
    return true;
  }

  /** Whether a first line of these names is a header there, even if they are not plain words. */
  default boolean knowsHeader(List<String> names) {
    return false;
  }

  /** Called first. */
  default void useRules(InputRules rules) {}

  /** Whether any words make a record, so that a line which is meant as none may pass for one. */
  default boolean hasTextIds() {
    return false;
  }

  /** Whether the user chose the columns, so that a line may have others. */
  default boolean skipsColumns() {
    return false;
  }

  /** Whether a line that is one field cannot be a record. */
  default boolean needsSeveralFields() {
    return false;
  }

  /** Whether {@code \N} without quotes is a null, as in the exports of Hive and databases. */
  default boolean readsNullMarker() {
    return false;
  }

  /**
   * Whether a line without names is read as source, target and weight, with no option saying so.
   */
  default boolean takesFirstFieldsAsEdge() {
    return false;
  }

  /** Whether the job has no use for an edge's weight, so that nothing speaks for a third field. */
  default boolean ignoresWeights() {
    return false;
  }

  /** As {@link #takesFirstFieldsAsEdge}, for a line that is read as one vector. */
  default boolean takesAllFieldsAsVector() {
    return false;
  }

  /** Whether any line may start with a byte-order mark, as when files were joined. */
  default boolean skipsInnerByteOrderMarks() {
    return false;
  }

  /** Whether a field of CSV that has spaces at its ends, and no quotes, is a bad record. */
  default boolean refusesBareSpaces() {
    return false;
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
   * Whether {@code --header} and {@code --max-bad-records} apply to such a file, and so are worth
   * advising.
   */
  default boolean takesHeaderOption() {
    return true;
  }

  /** Whether the file goes with another, whose options it has but whose header it may lack. */
  default boolean mayLackHeader() {
    return false;
  }

  /** Whether a file with tabs is tab-separated even if neither its name nor its header says so. */
  default boolean expectsTabs() {
    return false;
  }

  /** Whether fields hold whole texts, so that spaces cannot separate them. */
  default boolean hasProse() {
    return false;
  }

  /** Whether a quote in TSV is always a character like any other. */
  default boolean keepsQuotes() {
    return false;
  }

  /** Whether spaces next to a tab belong to the field, as in what a job wrote. */
  default boolean keepsSpaces() {
    return false;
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
   * TextLayout#ROWS}, the sink sees only the first field.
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
   */
  default LineParser inFrontOf(LineParser general, Separators separators, int comment) {
    return general;
  }

  /** After {@link #select}, for text: a parser of the sink's own, to use in place of batches. */
  default Optional<LineParser> lineParser(Separators separators, int comment, BadRecordLog log) {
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
