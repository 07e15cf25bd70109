package tessera.formats.vectors;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.spi.InputRules;
import tessera.formats.records.Printable;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;

/**
 * Where the records of one file have their vectors.
 *
 * @param id the column of the ids, if there is one
 * @param elements the columns of the vector, as its shape says
 */
record VectorColumns(OptionalInt id, Shape shape, List<Integer> elements) {
  enum Shape {
    /** One list of numbers. */
    LIST,
    /**
     * One field of text that spells such a list, as pandas, pgvector and Hadoop's jobs write it.
     */
    SPELT_LIST,
    /** A column for each dimension. */
    WIDE,
    /** Values, indices and size, as Spark ML stores a vector. A dense one has only values. */
    SPARSE
  }

  private static final String RANGE = "..";
  private static final Pattern NUMBER =
      Pattern.compile("(?i)\\s*[-+]?([0-9]*\\.?[0-9]+\\.?(e[-+]?[0-9]+)?|nan|inf(inity)?)\\s*");
  private static final Pattern FRACTION = Pattern.compile("\\s*[-+]?[0-9]*\\.[0-9]+\\s*");

  /** Without brackets. {@code 0,5} may be one number. */
  private static final Pattern BARE_LIST =
      Pattern.compile("(?![-+]?[0-9]+,[0-9]+$)[-+.0-9eE]++[, ][-+.0-9eE, ]++");

  /** The names of dimensions are alike but for a number, or are single letters. */
  private static final Pattern DIMENSION = Pattern.compile("(.*?)[0-9]+|\\p{L}");

  private static final Pattern NUMBERED = Pattern.compile("(.*?)([0-9]{1,9})");

  static boolean isNumber(String field) {
    return NUMBER.matcher(field).matches();
  }

  /** The id, if there is one, and then the elements. */
  List<Integer> all() {
    return Stream.concat(id.stream().boxed(), elements.stream()).toList();
  }

  /** As {@link PointFile#columns} has them. */
  static VectorColumns ofList(List<Integer> columns) {
    return new VectorColumns(
        columns.size() == 2 ? OptionalInt.of(columns.getFirst()) : OptionalInt.empty(),
        Shape.LIST,
        List.of(columns.getLast()));
  }

  /**
   * Of several requested columns the first is the id. {@code A..B} stands for the columns from A to
   * B. Without any, all columns are read, and the id is the one that cannot be a dimension.
   *
   * @param firstRecord in text, its fields, since text has no types
   */
  static VectorColumns choose(
      Schema schema, List<String> requested, List<String> firstRecord, InputRules rules) {
    List<Integer> columns = new ArrayList<>();
    for (String item : requested) {
      int range = schema.find(item).isPresent() ? -1 : item.indexOf(RANGE);
      int first = schema.resolve("--columns", range < 0 ? item : item.substring(0, range));
      int last =
          range < 0 ? first : schema.resolve("--columns", item.substring(range + RANGE.length()));
      columns.addAll(between(schema, first, last));
    }
    boolean hasId = requested.size() > 1;
    if (requested.isEmpty()) {
      int width = schema.hasNames() ? schema.fields().size() : firstRecord.size();
      IntStream.range(0, width)
          .filter(
              column ->
                  !schema.isPandasIndex(column)
                      && !isAfterLastSeparator(schema, column, firstRecord))
          .boxed()
          .sorted(
              Comparator.<Integer, Boolean>comparing(
                      column ->
                          shapeOf(schema, column, firstRecord)
                              .filter(shape -> shape != Shape.WIDE)
                              .isPresent())
                  .thenComparing(column -> !isNamedId(schema, column)))
          .forEach(columns::add);
      hasId = columns.size() > 1 && startsWithId(schema, columns, firstRecord, rules);
    }
    List<Integer> elements = columns.subList(hasId ? 1 : 0, columns.size());
    Set<Optional<Shape>> shapes =
        elements.stream()
            .map(column -> shapeOf(schema, column, firstRecord))
            .collect(Collectors.toSet());
    Optional<Shape> shape = shapes.size() == 1 ? shapes.iterator().next() : Optional.empty();
    boolean wide = shape.equals(Optional.of(Shape.WIDE));
    if (shape.isEmpty()
        || columns.stream().distinct().count() < columns.size()
        || (wide ? !areDimensions(schema, requested, elements, hasId) : elements.size() > 1)
        || (hasId
            && !mayBeId(schema, columns.getFirst(), firstRecord, !requested.isEmpty() && !wide))) {
      throw new BadInputException(
          ("%s has %s; give --columns ID,VECTOR, where ID is an integer or a string and VECTOR a list of numbers or"
                  + " the columns FIRST..LAST, or --columns VECTOR%s")
              .formatted(
                  schema.location(),
                  schema.hasNames()
                      ? schema
                      : "lines of "
                          + firstRecord.size()
                          + " fields (add --header if the first names them)",
                  schema.doubtAboutHeader()));
    }
    OptionalInt id = hasId ? OptionalInt.of(columns.getFirst()) : OptionalInt.empty();
    return new VectorColumns(
        id,
        shape.get(),
        shape.get() == Shape.SPARSE ? partsOf(schema, elements.getFirst()) : List.copyOf(elements));
  }

  /** By position, unless that leaves out some of {@code d0..d11}, as when the names are sorted. */
  private static List<Integer> between(Schema schema, int first, int last) {
    List<Integer> placed = IntStream.rangeClosed(first, last).boxed().toList();
    Matcher from = NUMBERED.matcher(schema.field(first).name());
    Matcher to = NUMBERED.matcher(schema.field(last).name());
    if (!from.matches() || !to.matches() || !from.group(1).equals(to.group(1))) {
      return placed;
    }
    Map<Integer, Integer> numbered = new TreeMap<>();
    for (int column = 0; column < schema.fields().size() + schema.nested().size(); column++) {
      Matcher name = NUMBERED.matcher(schema.field(column).name());
      if (name.matches() && name.group(1).equals(from.group(1))) {
        numbered.put(Integer.parseInt(name.group(2)), column);
      }
    }
    numbered
        .keySet()
        .removeIf(
            number ->
                number < Integer.parseInt(from.group(2)) || number > Integer.parseInt(to.group(2)));
    return numbered.values().stream().allMatch(column -> column >= first && column <= last)
        ? placed
        : List.copyOf(numbered.values());
  }

  /**
   * The columns of the dimensions by their names, in lower case. It is empty unless each has its
   * own.
   */
  Map<String, Integer> dimensionsIn(Schema schema) {
    Map<String, Integer> named = new LinkedHashMap<>();
    elements.forEach(
        column -> named.put(schema.field(column).name().toLowerCase(Locale.ROOT), column));
    return shape == Shape.WIDE && schema.hasNames() && named.size() == elements.size()
        ? named
        : Map.of();
  }

  /** Tells a user which columns are read as what. */
  String describe(Schema schema) {
    IntFunction<String> name =
        column -> schema.hasNames() ? '"' + schema.nameOf(column) + '"' : "column " + column;
    String vector =
        name.apply(elements.getFirst())
            + (shape == Shape.WIDE ? " to " + name.apply(elements.getLast()) : "");
    return (id.isPresent() ? "id " + name.apply(id.getAsInt()) : "no id") + ", vector " + vector;
  }

  private static boolean isAfterLastSeparator(Schema schema, int column, List<String> firstRecord) {
    return schema.hasNames()
        && column == firstRecord.size() - 1
        && schema.field(column).name().isEmpty()
        && firstRecord.getLast().isEmpty();
  }

  /** What a column could be a part of. */
  private static Optional<Shape> shapeOf(Schema schema, int column, List<String> firstRecord) {
    if (!schema.isTyped()) {
      String field = column < firstRecord.size() ? firstRecord.get(column) : "";
      boolean bare = column > 0 && BARE_LIST.matcher(field).matches();
      return (bare || field.matches("(?s)\\s*[\\[{].*"))
          ? Optional.of(Shape.SPELT_LIST)
          : Optional.of(Shape.WIDE)
              .filter(_ -> field.isEmpty() || (schema.hasNames() && column > 0) || isNumber(field));
    } else if (schema.find(structOf(schema, column) + ".indices").isPresent()) {
      return Optional.of(Shape.SPARSE);
    }
    ValueType type = schema.typeOf(column);
    return type == ValueType.NUMBER_LIST
        ? Optional.of(Shape.LIST)
        : Optional.of(Shape.WIDE).filter(_ -> type.isNumber());
  }

  /** Without their indices, the values of sparse vectors would pass for shorter dense ones. */
  private static String structOf(Schema schema, int column) {
    return schema.field(column).name().replaceFirst("\\.values$", "");
  }

  private static List<Integer> partsOf(Schema schema, int column) {
    String struct = structOf(schema, column);
    List<Integer> parts =
        Stream.of(".values", ".indices", ".size")
            .flatMap(part -> schema.find(struct + part).stream().boxed())
            .toList();
    // The first lines of JSON need not show the types of the indices and the size.
    if (parts.size() < 3
        || schema.typeOf(parts.get(0)) != ValueType.NUMBER_LIST
        || (schema.format() != Schema.Format.JSON
            && (schema.typeOf(parts.get(1)) != ValueType.NUMBER_LIST
                || !schema.typeOf(parts.get(2)).isNumber()))) {
      throw new BadInputException(
          "%s: \"%s\" holds sparse vectors, which need the fields size, indices and values; found %s"
              .formatted(schema.location(), Printable.of(struct), schema));
    }
    return parts;
  }

  /**
   * It does beside a list, if it is text, or if it is called {@code id} or, as pandas' index is,
   * nothing. Throws if it may as well be a dimension.
   */
  private static boolean startsWithId(
      Schema schema, List<Integer> columns, List<String> firstRecord, InputRules rules) {
    int first = columns.getFirst();
    boolean isText = shapeOf(schema, first, firstRecord).isEmpty();
    if (!shapeOf(schema, columns.getLast(), firstRecord).equals(Optional.of(Shape.WIDE))
        || (isText && (schema.isTyped() || !schema.hasNames()))) {
      return true;
    } else if (!schema.hasNames()) {
      return false;
    } else if (isNamedId(schema, first) || schema.field(first).name().isEmpty()) {
      return true;
    }
    boolean isNamedApart = !stemOf(schema, first).equals(stemOf(schema, columns.get(1)));
    List<Integer> rest = columns.subList(1, columns.size());
    if (isText != isNamedApart
        && !rules.isEarlier()
        && areDimensions(schema, List.of(), rest, true)) {
      throw new BadInputException(
          "%s: \"%s\" may be an id or a dimension; add --columns %2$s,%s..%s or --columns %2$s..%4$s"
              .formatted(
                  schema.location(),
                  schema.nameOf(first),
                  schema.nameOf(rest.getFirst()),
                  schema.nameOf(rest.getLast())));
    }
    return isText || isNamedApart;
  }

  /**
   * A label or a date among the columns must not pass for a dimension, nor one of two dimensions
   * for an id.
   */
  private static boolean areDimensions(
      Schema schema, List<String> requested, List<Integer> elements, boolean hasId) {
    if (hasId && elements.size() == 1) {
      return !requested.isEmpty() && requested.getLast().contains(RANGE);
    }
    Set<Optional<String>> stems =
        elements.stream().map(column -> stemOf(schema, column)).collect(Collectors.toSet());
    return !requested.isEmpty() || (stems.size() == 1 && !stems.contains(Optional.<String>empty()));
  }

  private static Optional<String> stemOf(Schema schema, int column) {
    Matcher name = DIMENSION.matcher(schema.field(column).name());
    return name.matches()
        ? Optional.of(name.group(1) == null ? "letter" : name.group(1) + "0")
        : Optional.empty();
  }

  private static boolean mayBeId(
      Schema schema, int column, List<String> firstRecord, boolean isChosenBesideList) {
    ValueType type = schema.typeOf(column);
    return schema.isTyped()
        ? type.isInteger()
            || type == ValueType.TEXT
            || (type == ValueType.REAL
                && (isChosenBesideList
                    || isNamedId(schema, column)
                    || schema.format() == Schema.Format.JSON))
        : column < firstRecord.size()
            && (isNamedId(schema, column) || !FRACTION.matcher(firstRecord.get(column)).matches());
  }

  private static boolean isNamedId(Schema schema, int column) {
    return schema.field(column).name().equalsIgnoreCase("id");
  }
}
