package tessera.formats.vectors;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.api.BadInputException;

/** Tells {@code 0,1,2}, as pandas calls columns that have no names, from a first vector. */
final class NumberedHeader {
  static final int SAMPLED_LINES = 64;

  private static final int LONGEST_SHORT_VECTOR = 4;
  private static final int MANY_LINES = 20;
  private static final Pattern POSITION = Pattern.compile("0|[1-9][0-9]{0,8}");

  private NumberedHeader() {}

  /**
   * Throws if the first of these lines, which have equally many fields, may well be that header.
   */
  static void refuse(String location, VectorColumns chosen, List<List<String>> lines) {
    List<String> first = lines.getFirst();
    List<List<String>> rest = lines.subList(1, lines.size());
    List<Integer> numbered = numbersIn(first);
    if (!rest.isEmpty()
        && numbered.size() > 1
        && numbered.contains(chosen.elements().getFirst())
        && ascends(first, numbered)
        && mayCountColumns(Integer.parseInt(first.get(numbered.getLast())), numbered, rest)) {
      throw new BadInputException(
          "%s: its first line counts the columns; add --header if it names them, as from pandas, or write its %s as %2$s.0 if it is a vector"
              .formatted(location, first.get(numbered.get(1))));
    }
  }

  /** Whether those columns hold whole numbers, each greater than the last. */
  private static boolean ascends(List<String> line, List<Integer> columns) {
    int last = -1;
    for (int column : columns) {
      String field = line.get(column);
      if (!POSITION.matcher(field).matches() || Integer.parseInt(field) <= last) {
        return false;
      }
      last = Integer.parseInt(field);
    }
    return true;
  }

  /** A frame keeps its numbers when some of its columns, such as a label, have been dropped. */
  private static boolean mayCountColumns(
      int last, List<Integer> numbered, List<List<String>> rest) {
    int dropped = last + 1 - numbered.size();
    return dropped == 0
        ? standsOut(numbered, rest)
        : 2 * dropped <= numbered.size() && standsOutClearly(numbered, rest);
  }

  /** Many a typed example begins with {@code 1,2} or {@code 1,2,3}, so that needs more evidence. */
  private static boolean standsOutClearly(List<Integer> numbered, List<List<String>> rest) {
    boolean isLong = numbered.size() > LONGEST_SHORT_VECTOR;
    boolean hasFractions =
        numbered.stream()
            .anyMatch(column -> rest.stream().allMatch(line -> line.get(column).contains(".")));
    return (isLong && !ascends(rest.getFirst(), numbered))
        || (hasFractions && rest.size() > 1)
        || (rest.size() >= MANY_LINES
            && rest.stream()
                .noneMatch(line -> hasSingleDigits(line, numbered) || ascends(line, numbered)));
  }

  /** Only among short vectors of small whole numbers is such a line nothing unusual. */
  private static boolean standsOut(List<Integer> numbered, List<List<String>> rest) {
    return numbered.size() > LONGEST_SHORT_VECTOR
        || numbered.stream().anyMatch(column -> rest.getFirst().get(column).contains("."))
        || (rest.size() > 1 && rest.stream().noneMatch(line -> hasSingleDigits(line, numbered)));
  }

  /** Whether those columns hold one digit each, and no other holds a number. */
  private static boolean hasSingleDigits(List<String> line, List<Integer> columns) {
    return numbersIn(line).equals(columns)
        && columns.stream().allMatch(column -> line.get(column).matches("-?[0-9]"));
  }

  private static List<Integer> numbersIn(List<String> line) {
    return IntStream.range(0, line.size())
        .filter(column -> VectorColumns.NUMBER.matcher(line.get(column)).matches())
        .boxed()
        .toList();
  }
}
