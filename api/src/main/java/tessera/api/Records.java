package tessera.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * An input table of records from text, CSV or Parquet files, each parsed by the job's own function.
 * Every record is in exactly one partition. Which one depends on the cluster, so that files are
 * read where they are stored, but it does not change once the table is loaded.
 *
 * <pre>{@code
 * Records<String> lines = Records.declare(tables, "lines", Records.lines(files, line -> line.getString(0)));
 * Records.Source<Rating> rows =
 *     Records.columns(files, List.of("user", "stars"), r -> new Rating(r.getLong(0), r.getDouble(1)));
 * Records<Rating> ratings = Records.declare(tables, "ratings", rows.cached(Codec.ofRecord(Rating.class)));
 * }</pre>
 */
public record Records<T>(int index, String name, Source<T> source)
    implements Input<Records.View<T>> {
  /**
   * Adds records to a job's tables. Unless the source is {@link Source#cached cached} they take no
   * memory: each visit reads and parses the files, and the parser's result goes straight to the
   * visitor, so it may refer to the {@link Fields}.
   */
  public static <T> Records<T> declare(Tables tables, String name, Source<T> source) {
    return tables.input(index -> new Records<>(index, name, source));
  }

  /**
   * A record for each line, blank or not, without its line ending, in column 0. If the user gives
   * {@code --columns}, or the file is Parquet, the "line" is one text column of each row.
   */
  public static <T> Source<T> lines(FileInput files, Function<Fields, T> parser) {
    if (files.columns().size() > 1) {
      throw new BadInputException("--columns: expected the one column that holds the text");
    }
    return new Source<>(files, List.of(), parser, Optional.empty());
  }

  /**
   * A record for each row of delimited text, CSV or Parquet.
   *
   * @param names the columns to read, unless the user gives as many others with {@code --columns}.
   *     A file without a header must start with them, in this order
   */
  public static <T> Source<T> columns(
      FileInput files, List<String> names, Function<Fields, T> parser) {
    if (names.isEmpty()) {
      throw new IllegalArgumentException("records need at least one column");
    }
    if (!files.columns().isEmpty() && files.columns().size() != names.size()) {
      throw new BadInputException(
          "--columns: expected %d columns, for %s"
              .formatted(names.size(), String.join(",", names)));
    }
    return new Source<>(files, List.copyOf(names), parser, Optional.empty());
  }

  /** How many records there are, if they are cached. */
  public long count(Controller controller) {
    return controller.count(this, Count.RECORDS);
  }

  @Override
  public List<String> locations() {
    return source.files().locations();
  }

  /**
   * Files and their parser.
   *
   * @param columns empty for whole lines
   * @param parser is called on several threads, and perhaps several times for a record, so its
   *     result must depend on the record alone. It rejects one by throwing {@link
   *     BadRecordException} or {@link NumberFormatException}
   * @param codec how records are kept; empty if each visit reads the files
   * @param prose see {@link #asProse}
   * @param optionalLast see {@link #withOptionalLastColumn}
   */
  public record Source<T>(
      FileInput files,
      List<String> columns,
      Function<Fields, T> parser,
      Optional<Codec<T>> codec,
      Optional<Quotes> prose,
      boolean optionalLast) {
    /** One that needs all its columns. */
    public Source(
        FileInput files,
        List<String> columns,
        Function<Fields, T> parser,
        Optional<Codec<T>> codec,
        Optional<Quotes> prose) {
      this(files, columns, parser, codec, prose, false);
    }

    /** One that is not prose. */
    public Source(
        FileInput files,
        List<String> columns,
        Function<Fields, T> parser,
        Optional<Codec<T>> codec) {
      this(files, columns, parser, codec, Optional.empty());
    }

    /**
     * The same, for records that hold whole texts. Spaces then never separate fields, and a file
     * that lacks a column is refused. A record of JSON that leaves out the last of several has a
     * smaller {@link Fields#size}.
     */
    public Source<T> asProse(Quotes quotes) {
      return new Source<>(files, columns, parser, codec, Optional.of(quotes), optionalLast);
    }

    /**
     * The same, but a file that names its columns may leave out the last, if it has no others. Such
     * a record has a smaller {@link Fields#size}.
     */
    public Source<T> withOptionalLastColumn() {
      return new Source<>(files, columns, parser, codec, prose, true);
    }

    /** The same, parsed before the program starts and kept encoded, in memory or in local files. */
    public Source<T> cached(Codec<T> codec) {
      return new Source<>(files, columns, parser, Optional.of(codec), prose, optionalLast);
    }
  }

  /** What a quote means in tab-separated text that is not read as CSV. */
  public enum Quotes {
    /** It is a character like any other. */
    LITERAL,

    /**
     * It may hide a tab or a line break, as pandas writes them. So a field that opens a quote and
     * never closes it fails the job, with the advice to add {@code --csv} or {@code
     * --literal-quotes}.
     */
    UNKNOWN;

    /** Reads {@code --literal-quotes}. */
    public static Quotes from(Options options) {
      options.describe("--literal-quotes", "In TSV, a quote is a character like any other.");
      return options.flag("--literal-quotes") ? LITERAL : UNKNOWN;
    }
  }

  /** Reads records in one process, for {@link Options#inferredTexts}. */
  public interface Reader {
    /** Visits them in the order of the files, or throws {@link BadInputException}. */
    <T> void forEach(Source<T> source, Consumer<? super T> visitor);
  }

  /** One partition's records, as a kernel sees them. */
  public interface View<T> {
    /** Visits them, in the same order every time. */
    void forEach(Consumer<? super T> visitor);
  }
}
