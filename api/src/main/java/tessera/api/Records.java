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
 * Records<String> lines = Records.lines(files, line -> line.getString(0)).scan(tables, "lines");
 * Records<Rating> ratings =
 *     Records.columns(files, List.of("user", "stars"), r -> new Rating(r.getLong(0), r.getDouble(1)))
 *         .cache(tables, "ratings", Codec.ofRecord(Rating.class));
 * }</pre>
 *
 * @param cached how records are kept; empty if each visit reads the files
 */
public record Records<T>(int index, String name, Source<T> source, Optional<Codec<T>> cached)
    implements Input<Records.View<T>> {
  /**
   * A record for each line, blank or not, without its line ending, in column 0. If the user gives
   * {@code --columns}, or the file is Parquet, the "line" is one text column of each row.
   */
  public static <T> Source<T> lines(FileInput files, Function<Fields, T> parser) {
    if (files.columns().size() > 1) {
      throw new BadInputException("--columns: expected the one column that holds the text");
    }
    return new Source<>(files, List.of(), parser);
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
    return new Source<>(files, List.copyOf(names), parser);
  }

  @Override
  public List<String> locations() {
    return source.files().locations();
  }

  /**
   * Files and their parser, which become a table through {@link #scan} or {@link #cache}.
   *
   * @param columns empty for whole lines
   * @param parser is called on several threads, and perhaps several times for a record, so its
   *     result must depend on the record alone. It rejects one by throwing {@link
   *     BadRecordException} or {@link NumberFormatException}
   */
  public record Source<T>(FileInput files, List<String> columns, Function<Fields, T> parser) {
    /**
     * Declares a table that takes no memory: each visit reads and parses the files. The parser's
     * result goes straight to the visitor, so it may refer to the {@link Fields}.
     */
    public Records<T> scan(Tables tables, String name) {
      return tables.input(index -> new Records<>(index, name, this, Optional.empty()));
    }

    /**
     * Declares a table that is parsed before the program starts and kept encoded, in memory or in
     * local files. {@link Controller#count} gives its size under the name {@code records}.
     */
    public Records<T> cache(Tables tables, String name, Codec<T> codec) {
      return tables.input(index -> new Records<>(index, name, this, Optional.of(codec)));
    }
  }

  /** One partition's records, as a kernel sees them. */
  public interface View<T> {
    /** Visits them, in the same order every time. */
    void forEach(Consumer<? super T> visitor);
  }
}
