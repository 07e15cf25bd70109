package tessera.formats.vectors;

import java.math.BigDecimal;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.formats.records.Printable;

/**
 * Refuses vectors without a header whose first lines have a second reading, and names the option
 * that settles it. These checks choose nothing.
 *
 * @param lines the fields of the first lines, which have equally many
 */
record VectorDoubts(String location, List<List<String>> lines) {
  /** Fewer lines of whole numbers often ascend by chance. */
  private static final int ASCENDING_ROWS = 20;

  private static final Predicate<String> IS_POSITION =
      Pattern.compile("0|[1-9][0-9]{0,17}").asMatchPredicate();
  private static final Pattern ENDS_IN_NUMBER =
      Pattern.compile(
          "(.+)(?:[\\s,;|\001]|(?<!:\\d\\d):(?=.*\\.))([-+]?[0-9]*\\.?[0-9]+([eE][-+]?[0-9]+)?)");
  private static final Predicate<String> IS_WHOLE =
      Pattern.compile("[-+]?[0-9]+").asMatchPredicate();

  /**
   * Throws if the first line may be the numbers that pandas gives columns without names. They
   * ascend, and have gaps where columns were dropped.
   *
   * @param delimited whether it is CSV or TSV, to which pandas adds a header unless told not to
   */
  void refuseNumberedHeader(VectorColumns chosen, boolean delimited) {
    List<String> first = lines.getFirst();
    List<Integer> numbered =
        IntStream.range(0, first.size())
            .filter(column -> VectorColumns.isNumber(first.get(column)))
            .boxed()
            .toList();
    List<String> names = numbered.stream().map(first::get).toList();
    if (!numbered.containsAll(chosen.elements()) || !ascend(names)) {
      return;
    }
    boolean countsFromZero = names.getLast().equals(Integer.toString(names.size() - 1));
    boolean unlikeTheRest =
        lines.size() > 1 && haveNoWholeNumbers(lines.subList(1, lines.size()), chosen.elements());
    if (names.size() == 1
        ? countsFromZero && (delimited || unlikeTheRest)
        : delimited || countsFromZero || unlikeTheRest) {
      throw refusal(
          "its first line counts the columns; add --header if it names them, as from pandas, or --no-header if it is a vector, or write its %s as %<s.0"
              .formatted(names.getLast()));
    }
  }

  /** Throws if the first column may hold ids, or may be a dimension, and no option says which. */
  void refuseFirstColumn(VectorColumns chosen) {
    int last = lines.getFirst().size() - 1;
    if (chosen.shape() != VectorColumns.Shape.WIDE || last == 0 || lines.size() < 2) {
      return;
    }
    List<String> keys = lines.stream().map(List::getFirst).toList();
    String doubt;
    if (chosen.id().isPresent()) {
      boolean onlyFirstIsText = keys.stream().skip(1).allMatch(VectorColumns::isNumber);
      doubt = onlyFirstIsText ? "has a word above numbers" : "";
    } else {
      doubt =
          mayBeKeys(keys, chosen.elements().subList(1, last + 1))
              ? "may be a key that counts the rows"
              : "";
    }
    if (!doubt.isEmpty()) {
      throw refusal(
          "its first column %s; add --columns 0,1..%d if it holds ids, or --columns 0..%2$d if it is a dimension"
              .formatted(doubt, last));
    }
  }

  /**
   * Whether they are whole numbers that hardly repeat, and either ascend or stand beside fractions.
   * A few lines may be so by chance, unless only these are spelt without a point.
   */
  private boolean mayBeKeys(List<String> keys, List<Integer> others) {
    if (!keys.stream().allMatch(VectorDoubts::isWhole)) {
      return false;
    }
    // Doubles would merge consecutive ids of 18 digits.
    List<BigDecimal> values = keys.stream().map(key -> new BigDecimal(key.strip())).toList();
    int distinct = new TreeSet<>(values).size();
    if (values.size() < ASCENDING_ROWS) {
      return distinct == values.size()
          && keys.stream().allMatch(IS_WHOLE)
          && haveNoWholeNumbers(lines, others);
    }
    List<BigDecimal> first = values.subList(0, ASCENDING_ROWS);
    boolean ascend =
        first.equals(first.stream().sorted().toList())
            && 2 * new TreeSet<>(first).size() >= first.size();
    boolean fractions =
        !lines.stream()
            .flatMap(row -> others.stream().map(row::get))
            .allMatch(VectorDoubts::isWhole);
    return ascend || (fractions && 8 * distinct > 7 * values.size());
  }

  private static boolean isWhole(String field) {
    return field.matches("\\s*[-+]?[0-9.]+([eE][-+]?[0-9]{1,3})?\\s*")
        && VectorColumns.isNumber(field)
        && Double.parseDouble(field) % 1 == 0;
  }

  /**
   * Throws if the ids may end in the first dimension, after another sign than the others have
   * between them. Whole numbers there belong to ids such as {@code item 7}, which need them to
   * differ.
   */
  void refuseNumberInIds(VectorColumns chosen) {
    List<Matcher> ids =
        lines.stream()
            .map(line -> ENDS_IN_NUMBER.matcher(line.getFirst()))
            .filter(Matcher::matches)
            .toList();
    if (chosen.id().orElse(-1) == 0
        && chosen.shape() == VectorColumns.Shape.WIDE
        && 2 * ids.size() > lines.size()
        && (2 * ids.stream().map(id -> id.group(1)).distinct().count() > ids.size()
            || !ids.stream().allMatch(id -> isWhole(id.group(2))))) {
      throw refusal(
          "the id %s may end in the first dimension; add --separator with the sign before that number if it does, or else with the sign after it"
              .formatted(Printable.of(ids.getFirst().group())));
    }
  }

  /** Whether they are whole numbers, each greater than the last. */
  private static boolean ascend(List<String> fields) {
    return fields.stream().allMatch(IS_POSITION)
        && IntStream.range(1, fields.size())
            .allMatch(at -> Long.parseLong(fields.get(at - 1)) < Long.parseLong(fields.get(at)));
  }

  /** As when a program writes floats, which get a point or an exponent even if they are whole. */
  private static boolean haveNoWholeNumbers(List<List<String>> rows, List<Integer> columns) {
    return rows.stream().flatMap(row -> columns.stream().map(row::get)).noneMatch(IS_WHOLE);
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(location + ": " + reason);
  }
}
