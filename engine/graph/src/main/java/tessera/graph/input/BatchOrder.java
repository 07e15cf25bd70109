package tessera.graph.input;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.formats.expressions.Values;

/** The order of the values of a key in {@code --batch-by}. */
final class BatchOrder {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private BatchOrder() {}

  /**
   * Times go by time, and words by their characters. Other values must be alike but for their
   * numbers, and go by those, if just one differs or the first is a year. Otherwise it is empty.
   */
  static Optional<Comparator<String>> of(Collection<String> values) {
    if (values.stream().allMatch(value -> Values.Type.spelledBy(value) == Values.Type.TIME)) {
      return Optional.of(Comparator.comparing(Values::time));
    } else if (values.stream().noneMatch(NUMBER.asPredicate())) {
      return values.size() > 1
              && values.stream().allMatch(BatchDoubts.MONTH_OR_WEEKDAY.asPredicate())
          ? Optional.empty()
          : Optional.of(Comparator.naturalOrder());
    } else if (values.stream().map(BatchOrder::shapeOf).distinct().count() > 1) {
      return Optional.empty();
    }
    List<BigInteger[]> numbers = values.stream().map(BatchOrder::valuesIn).toList();
    long differing =
        IntStream.range(0, numbers.getFirst().length)
            .filter(at -> numbers.stream().map(each -> each[at]).distinct().count() > 1)
            .count();
    return differing < 2 || values.stream().allMatch(value -> value.matches("\\D*(19|20)\\d\\d.*"))
        ? Optional.of(Comparator.comparing(BatchOrder::valuesIn, Arrays::compare))
        : Optional.empty();
  }

  /** The same for names that are alike but for their numbers. */
  static String shapeOf(String name) {
    return NUMBER.matcher(name).replaceAll("0");
  }

  static List<String> numbersIn(String name) {
    return NUMBER.matcher(name).results().map(MatchResult::group).toList();
  }

  private static BigInteger[] valuesIn(String name) {
    return numbersIn(name).stream().map(BigInteger::new).toArray(BigInteger[]::new);
  }
}
