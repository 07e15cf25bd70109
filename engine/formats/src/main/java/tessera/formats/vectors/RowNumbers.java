package tessera.formats.vectors;

import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;

/** Refuses vectors without a header whose first number counts the rows. */
final class RowNumbers {
  private static final int FEWEST_LINES = 20;
  private static final int FEWEST_WITH_FRACTIONS = 4;

  private RowNumbers() {}

  /** In a few lines, the other numbers must have fractions. */
  static void refuse(String location, List<List<String>> rows) {
    if (rows.size() < 2
        || rows.getFirst().size() < 2
        || !rows.getFirst().stream().allMatch(field -> field.matches("[-+.0-9eE]+"))
        || !(countsFrom(0, rows) || countsFrom(1, rows))) {
      return;
    }
    int last = rows.getFirst().size() - 1;
    boolean fractions =
        rows.stream().flatMap(row -> row.stream().skip(1)).allMatch(field -> field.contains("."));
    // The start of a file holds few long vectors.
    if (rows.size() >= (fractions ? FEWEST_WITH_FRACTIONS : FEWEST_LINES)
        || (fractions && last > 2)) {
      throw new BadInputException(
          "%s: its first column counts the rows; add --columns 0,1..%d if it holds ids, or --columns 0..%2$d if it is a dimension"
              .formatted(location, last));
    }
  }

  private static boolean countsFrom(int first, List<List<String>> rows) {
    return IntStream.range(0, rows.size())
        .allMatch(at -> rows.get(at).getFirst().equals(Integer.toString(first + at)));
  }
}
