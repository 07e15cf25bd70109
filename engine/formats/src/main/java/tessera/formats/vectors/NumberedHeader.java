package tessera.formats.vectors;

import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;

/** Tells {@code 0,1,2}, as pandas calls columns that have no names, from a first vector. */
final class NumberedHeader {
  static final int SAMPLED_LINES = 64;

  private static final int LONGEST_SHORT_VECTOR = 4;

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
        && IntStream.range(0, numbered.size())
            .allMatch(at -> first.get(numbered.get(at)).equals(Integer.toString(at)))
        && numbered.contains(chosen.elements().getFirst())
        && standsOut(numbered, rest)) {
      throw new BadInputException(
          location
              + ": its first line counts the columns; add --header if it names them, as from pandas, or write its 1 as 1.0 if it is a vector");
    }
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
