package tessera.formats.records;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.BadInputException;

/**
 * The columns of one file.
 *
 * @param fields empty for text and CSV without a header
 */
public record Schema(String location, Format format, List<Field> fields) {
  public enum Format {
    /** Lines of fields with spaces or tabs between them. */
    TEXT,
    CSV,
    PARQUET
  }

  public record Field(String name, ValueType type) {}

  public boolean hasNames() {
    return !fields.isEmpty();
  }

  /** The position of the column with this name, or else of the first that differs only in case. */
  public OptionalInt find(String name) {
    return IntStream.concat(
            IntStream.range(0, fields.size()).filter(i -> fields.get(i).name.equals(name)),
            IntStream.range(0, fields.size())
                .filter(i -> fields.get(i).name.equalsIgnoreCase(name)))
        .findFirst();
  }

  /** The positions of the columns that the user gave, each as a name or a position. */
  public List<Integer> resolve(List<String> columns) {
    List<Integer> positions = columns.stream().map(this::resolve).toList();
    if (positions.stream().distinct().count() < positions.size()) {
      throw new BadInputException(location + ": --columns gives one column twice");
    }
    return positions;
  }

  private int resolve(String column) {
    OptionalInt named = find(column);
    if (named.isPresent()) {
      return named.getAsInt();
    }
    if (column.matches("[0-9]{1,6}") && (!hasNames() || Integer.parseInt(column) < fields.size())) {
      return Integer.parseInt(column);
    }
    throw new BadInputException(
        hasNames()
            ? "%s: --columns names \"%s\", but the file has %s".formatted(location, column, this)
            : ("%s: --columns names \"%s\"; add --header if the first line holds the names,"
                    + " or give positions from 0")
                .formatted(location, column));
  }

  public ValueType typeOf(int column) {
    return hasNames() ? fields.get(column).type : ValueType.TEXT;
  }

  /** A column's name, safe to print. */
  public String nameOf(int column) {
    return hasNames() ? Printable.of(fields.get(column).name) : Integer.toString(column);
  }

  /** Lists the columns for a user. */
  @Override
  public String toString() {
    return Printable.of(
        fields.stream()
            .map(field -> field.name + (format == Format.PARQUET ? " (" + field.type + ")" : ""))
            .collect(Collectors.joining(", ", "the columns ", "")));
  }
}
