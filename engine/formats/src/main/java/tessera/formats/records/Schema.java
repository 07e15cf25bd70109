package tessera.formats.records;

import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * The columns of one file.
 *
 * @param fields empty for text and CSV without a header
 * @param nested the fields of structs, and then what the file does not store, numbered after the
 *     columns
 */
public record Schema(String location, Format format, List<Field> fields, List<Field> nested) {
  /** The names of columns that only count the rows. */
  public static final Pattern ROW_COUNTER =
      Pattern.compile("(?i)|#|unnamed.*|index|idx|n[or]\\.?|seq|line|row.?(id|num.*)");

  public enum Format {
    /** Lines of fields with spaces or tabs between them. */
    TEXT,
    CSV,
    PARQUET,
    JSON
  }

  /** Where a column's values come from. */
  public enum Origin {
    FILE,
    /** An index of pandas that counts the rows from 0 or 1, and has a name. */
    ROW_NUMBER,
    /** A directory above the file, named {@code column=value}. */
    DIRECTORY,
    /** The log of the file's table, which gives all its rows one value or null. */
    TABLE,
    /** Nowhere: they are null. In JSON they may still turn up, after the first lines. */
    ABSENT
  }

  /**
   * A column, or a field of a struct.
   *
   * @param element the type of its values; in a list, that of each element
   * @param list the name of the list that it is, or lies within; empty if there is none
   */
  public record Field(String name, ValueType element, String list, Origin origin) {
    public Field(String name, ValueType element, String list) {
      this(name, element, list, Origin.FILE);
    }

    /** Whether a name is this field's, or that of a field within it. */
    public boolean encloses(String column) {
      return isWithin(column, name);
    }

    /** Whether it is a list itself, and no field of a list's structs. */
    public boolean isWholeList() {
      return list.equalsIgnoreCase(name);
    }

    public ValueType type() {
      if (list.isEmpty()
          || element == ValueType.NESTED
          || element == ValueType.OTHER
          || element == ValueType.TIME) {
        return element;
      }
      return element.isNumber() ? ValueType.NUMBER_LIST : ValueType.LIST;
    }
  }

  /** Whether a name is the other, or that of a field within it. */
  public static boolean isWithin(String column, String outer) {
    return (column + ".").regionMatches(true, 0, outer + ".", 0, outer.length() + 1);
  }

  /** In the order of their numbers. */
  public Stream<Field> all() {
    return Stream.concat(fields.stream(), nested.stream());
  }

  /** By its number. */
  public Field field(int column) {
    if (!hasNames()) {
      return new Field(Integer.toString(column), ValueType.TEXT, "");
    }
    return column < fields.size() ? fields.get(column) : nested.get(column - fields.size());
  }

  /** Whether the format has lists and types of its own, and its columns no fixed order. */
  public boolean isTyped() {
    return format == Format.PARQUET || format == Format.JSON;
  }

  /** Whether the file itself has such a column. */
  public boolean stores(String name) {
    return find(name).stream()
        .anyMatch(column -> field(column).origin != Origin.DIRECTORY && !isAbsent(column));
  }

  public boolean isAbsent(int column) {
    return field(column).origin == Origin.ABSENT;
  }

  public boolean hasNames() {
    return !fields.isEmpty() || isTyped();
  }

  /** The position of the column with this name, or else of the first that differs only in case. */
  public OptionalInt find(String name) {
    int count = fields.size() + nested.size();
    return IntStream.concat(
            IntStream.range(0, count).filter(i -> field(i).name.equals(name)),
            IntStream.range(0, count).filter(i -> field(i).name.equalsIgnoreCase(name)))
        .findFirst();
  }

  /** The positions of the columns that the user gave, each as a name or a position. */
  public List<Integer> resolve(List<String> columns) {
    List<Integer> positions = columns.stream().map(column -> resolve("--columns", column)).toList();
    if (positions.stream().distinct().count() < positions.size()) {
      throw new BadInputException(location + ": --columns gives one column twice");
    }
    return positions;
  }

  /** The position of a column that an option gives. */
  public int resolve(String option, String column) {
    OptionalInt named = find(column);
    if (named.isPresent()) {
      return named.getAsInt();
    }
    if (column.matches("[0-9]{1,6}") && (!hasNames() || Integer.parseInt(column) < fields.size())) {
      return Integer.parseInt(column);
    }
    throw new BadInputException(
        hasNames()
            ? "%s: %s names \"%s\", but the file has %s".formatted(location, option, column, this)
            : ("%s: %s names \"%s\"; add --header if the first line holds the names,"
                    + " or give positions from 0")
                .formatted(location, option, column));
  }

  public ValueType typeOf(int column) {
    return field(column).type();
  }

  /** Whether the column holds the row numbers that pandas adds. */
  public boolean isPandasIndex(int column) {
    return field(column).name.startsWith("__index_level_");
  }

  /** A column's name, safe to print. */
  public String nameOf(int column) {
    return Printable.of(field(column).name);
  }

  /** For an error about the columns: why the header may be the wrong line. It may be empty. */
  public String doubtAboutHeader() {
    String first = isTyped() || fields.isEmpty() ? "" : fields.getFirst().name;
    if (first.matches("(?s)[#%].*")) {
      return "; if its first line is a comment, add --comment '%s' --header-line after-comments"
          .formatted(first.charAt(0));
    }
    boolean oneName =
        !first.isEmpty() && fields.stream().skip(1).allMatch(field -> field.name.isEmpty());
    return oneName ? "; if its first line is a title, remove it" : "";
  }

  /** Lists the columns for a user. */
  @Override
  public String toString() {
    return Printable.of(
        all()
            .filter(field -> field.origin != Origin.ABSENT)
            .map(field -> field.name + (format == Format.PARQUET ? " (" + field.type() + ")" : ""))
            .collect(Collectors.joining(", ", "the columns ", "")));
  }
}
