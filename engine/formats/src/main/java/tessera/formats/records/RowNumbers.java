package tessera.formats.records;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  private static final int FEWEST_VECTORS = 4;

  private static final Predicate<String> INTEGER =
      Pattern.compile("[0-9]{1,18}").asMatchPredicate();

  private static final Predicate<String> NUMBER = Pattern.compile("[-+.0-9eE]+").asMatchPredicate();

  private RowNumbers() {}

  /**
   * Throws if the first lines of a file count up before two columns that look alike, or before any
   * two of whole numbers if the job would ignore the last, unless that is one positive number
   * throughout.
   */
  static void refuseBeforeIds(
      String location, List<String> lines, char separator, boolean ignoresWeights) {
    List<long[]> rows =
        numbered(lines, separator).stream()
            .takeWhile(row -> row.size() == 3 && row.stream().allMatch(INTEGER))
            .map(row -> row.stream().mapToLong(Long::parseLong).toArray())
            .toList();
    boolean hasEqualWeights = values(rows, 2).size() == 1 && rows.getFirst()[2] > 0;
    if (rows.size() >= Math.max(2, lines.size())
        && ((ignoresWeights && !hasEqualWeights)
            || endInSimpleGraph(rows)
            || (rows.size() >= FEWEST_LINES && endInIds(rows)))) {
      throw new BadInputException(
          location
              + ": its first column counts the rows; add --columns 1,2 if the other two are source and target, or --columns 0,1,2 if they are target and weight");
    }
  }

  /** Throws if they count up before other numbers. In a few lines, those must have fractions. */
  static void refuseBeforeVector(String location, List<String> lines, char separator) {
    List<List<String>> rows = numbered(lines, separator);
    if (rows.size() < 2
        || rows.getFirst().size() < 2
        || !rows.getFirst().stream().allMatch(NUMBER)) {
      return;
    }
    int last = rows.getFirst().size() - 1;
    boolean fractions =
        rows.stream().flatMap(row -> row.stream().skip(1)).allMatch(field -> field.contains("."));
    // The start of a file holds few long vectors.
    if (rows.size() >= (fractions ? FEWEST_VECTORS : FEWEST_LINES) || (fractions && last > 2)) {
      throw new BadInputException(
          "%s: its first column counts the rows; add --columns 0,1..%d if it holds ids, or --columns 0..%2$d if it is a dimension"
              .formatted(location, last));
    }
  }

  /** The fields of the lines, if the first counts them from 0 or 1; otherwise none. */
  private static List<List<String>> numbered(List<String> lines, char separator) {
    Pattern between = Pattern.compile("(?:\\s|" + Pattern.quote(String.valueOf(separator)) + ")++");
    List<List<String>> rows =
        lines.stream().map(line -> List.of(between.split(line.strip(), -1))).toList();
    IntPredicate countsFrom =
        first ->
            IntStream.range(0, rows.size())
                .allMatch(at -> rows.get(at).getFirst().equals(Integer.toString(first + at)));
    return IntStream.of(0, 1).anyMatch(countsFrom) ? rows : List.of();
  }

  /**
   * Whether the last two columns make a graph without loops or repeats, which weights soon would,
   * and have more in common than the first two.
   */
  private static boolean endInSimpleGraph(List<long[]> rows) {
    if (rows.stream().anyMatch(row -> row[1] == row[2])
        || rows.stream().map(row -> List.of(row[1], row[2])).distinct().count() < rows.size()
        || values(rows, 2).size() == 1) {
      return false;
    }
    NavigableSet<Long> second = values(rows, 1);
    NavigableSet<Long> third = values(rows, 2);
    boolean shareIds =
        2 * second.stream().filter(third::contains).count() > second.size()
            && values(rows, 1, 2).size() < values(rows, 0, 1).size() + loops(rows);
    boolean farAboveFirst =
        Math.min(second.getFirst(), third.getFirst()) > 2L * rows.size()
            && 2 * third.getLast() >= second.getLast()
            && 2 * second.getLast() >= third.getLast();
    return shareIds || farAboveFirst || loops(rows) == rows.size();
  }

  /** The links that would lead from a page to itself, if the first column held the sources. */
  private static long loops(List<long[]> rows) {
    return rows.stream().filter(row -> row[0] == row[1]).count();
  }

  private static NavigableSet<Long> values(List<long[]> rows, int... columns) {
    return rows.stream()
        .flatMap(row -> IntStream.of(columns).mapToObj(column -> row[column]))
        .collect(Collectors.toCollection(TreeSet::new));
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
