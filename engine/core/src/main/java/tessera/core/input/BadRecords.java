package tessera.core.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * The malformed records that were skipped. Whether a record is malformed never depends on how its
 * file was split, so the count and the examples are the same on any cluster and after any fault.
 *
 * @param examples the first few, by file name and position
 */
public record BadRecords(long count, List<Example> examples) {
  public static final BadRecords NONE = new BadRecords(0, List.of());

  public static final int MOST_EXAMPLES = 20;

  /**
   * One record.
   *
   * @param position a byte offset in the uncompressed text, or the number of a Parquet row
   * @param description the file, the position and what is wrong, for a user
   */
  public record Example(String location, long position, String description) {}

  /** These and those of other splits. */
  public BadRecords with(BadRecords other) {
    return new BadRecords(
        count + other.count,
        Stream.concat(examples.stream(), other.examples.stream())
            .sorted(Comparator.comparing(Example::location).thenComparingLong(Example::position))
            .limit(MOST_EXAMPLES)
            .toList());
  }

  /** Throws if the whole input has more than the limit, which no single split may have had. */
  public void check(long limit) {
    if (count > limit) {
      throw new BadInputException(
          "the input has %d bad records, and --max-bad-records allows %d. The first is %s"
              .formatted(count, limit, examples.getFirst().description()));
    }
  }

  /** What to tell the user, a line each; nothing if no record was skipped. */
  public List<String> report() {
    List<String> lines = new ArrayList<>();
    if (count > 0) {
      String which = count > examples.size() ? "; the first " + examples.size() : "";
      lines.add("Skipped %d bad record%s%s:".formatted(count, count == 1 ? "" : "s", which));
      examples.forEach(example -> lines.add("  " + example.description()));
    }
    return lines;
  }
}
