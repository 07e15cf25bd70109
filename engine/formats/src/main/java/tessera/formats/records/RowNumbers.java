package tessera.formats.records;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * Tells {@code row source target}, as pandas writes it without a header, from {@code source target
 * weight}. A weighted chain or tree also counts up in its first column, so that alone shows
 * nothing.
 */
final class RowNumbers {
  private static final int FEWEST_LINES = 20;

  /** A column with fewer values may well hold ratings or small counts. */
  private static final int FEWEST_IDS = 10;

  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,18}");

  private RowNumbers() {}

  /** Throws if the first lines of a file count up before two columns that look alike. */
  static void refuseBeforeIds(String location, List<String> lines, char separator) {
    Pattern between = Pattern.compile("(?:\\s|" + Pattern.quote(String.valueOf(separator)) + ")++");
    List<long[]> rows =
        lines.stream()
            .map(line -> between.split(line.strip(), 4))
            .takeWhile(
                row -> row.length == 3 && Stream.of(row).allMatch(INTEGER.asMatchPredicate()))
            .map(row -> Stream.of(row).mapToLong(Long::parseLong).toArray())
            .toList();
    if (rows.size() >= Math.max(FEWEST_LINES, lines.size()) && countUp(rows) && endInIds(rows)) {
      throw new BadInputException(
          location
              + ": its first column counts the rows; add --columns 1,2 if the other two are source and target, or --columns 0,1,2 if they are target and weight");
    }
  }

  private static boolean countUp(List<long[]> rows) {
    long first = rows.getFirst()[0];
    return first <= 1
        && IntStream.range(0, rows.size()).allMatch(at -> rows.get(at)[0] == first + at);
  }

  private static boolean endInIds(List<long[]> rows) {
    boolean isChain = 2 * distinct(rows, row -> row[1] - row[0]) < rows.size();
    long second = rows.stream().mapToLong(row -> row[1]).max().orElseThrow();
    long third = rows.stream().mapToLong(row -> row[2]).max().orElseThrow();
    // Sorted sources begin far below their targets, so only a small third column speaks for
    // weights.
    return !isChain
        && distinct(rows, row -> row[1]) > 1
        && distinct(rows, row -> row[2]) >= FEWEST_IDS
        && 2 * third >= second;
  }

  private static long distinct(List<long[]> rows, ToLongFunction<long[]> value) {
    return rows.stream().mapToLong(value).distinct().count();
  }
}
