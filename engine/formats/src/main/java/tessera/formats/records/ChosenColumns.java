package tessera.formats.records;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * The names of the columns that positions chose in one file. Files may call a column differently,
 * but one that has the names chosen in another must have them in the same places.
 *
 * @param chosen in lower case, as {@code all} is
 * @param all the file's columns, or the first of very many
 */
public record ChosenColumns(String location, List<String> chosen, List<String> all) {
  /** Each file is reported to the driver, so this bounds what a load sends. */
  private static final int MOST_NAMES = 64;

  private static final int MOST_CHOICES = 32;

  public static ChosenColumns of(Schema schema, List<Integer> columns) {
    return new ChosenColumns(
        schema.location(),
        namesOf(columns.stream().map(schema::field)),
        namesOf(schema.fields().stream().limit(MOST_NAMES)));
  }

  /** Whether an option gives a column by its position. */
  public static boolean isPosition(String column) {
    return column.matches("[0-9]+");
  }

  /** The first file with each choice, whatever the order of those given. */
  public static List<ChosenColumns> distinct(Stream<ChosenColumns> files) {
    Map<String, ChosenColumns> byChoice = new TreeMap<>();
    BinaryOperator<ChosenColumns> first =
        BinaryOperator.minBy(Comparator.comparing(ChosenColumns::location));
    files.forEach(file -> byChoice.merge(String.join("\n", file.chosen), file, first));
    return byChoice.values().stream().limit(MOST_CHOICES).toList();
  }

  /** Takes {@link #distinct} files, and throws if one has another's choice elsewhere. */
  public static void requireSameOrder(List<ChosenColumns> files) {
    for (ChosenColumns one : files) {
      for (ChosenColumns other : files) {
        if (!one.chosen.equals(other.chosen) && other.all.containsAll(one.chosen)) {
          throw new BadInputException(
              "%s has its columns in another order than %s, so %s would be read in place of %s; choose them by name, as with --columns"
                  .formatted(other.location, one.location, other.shown(), one.shown()));
        }
      }
    }
  }

  private String shown() {
    return Printable.of(String.join(",", chosen));
  }

  private static List<String> namesOf(Stream<Schema.Field> fields) {
    return fields.map(field -> field.name().toLowerCase(Locale.ROOT)).toList();
  }
}
