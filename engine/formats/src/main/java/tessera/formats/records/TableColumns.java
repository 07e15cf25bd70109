package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.core.input.TablePart;
import tessera.formats.expressions.Values;

/**
 * The columns that a file has as a part of a table, besides its own, as Hive and Spark have it. A
 * directory named {@code column=value} supplies that column, and one that the file lacks is null.
 */
public final class TableColumns {
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern PARTITION = Pattern.compile("(?<=/)([^/=]+)=([^/]*)(?=/)");

  /** A frame that the Python client has staged is no part of a table, wherever it lies. */
  private static final Pattern FRAME = Pattern.compile("/tessera-frame-[0-9a-f]{32}\\.\\w+$");

  /** One character of UTF-8. */
  private static final Pattern ESCAPE = Pattern.compile("(?i)%[0-9a-f]{2}(?:%[89ab][0-9a-f]){0,3}");

  private final Schema schema;

  /** By the numbers of the columns that directories supply, unless they are null. */
  private final Map<Integer, String> values = new HashMap<>();

  /** By their numbers, the columns that a table's log gives constants. */
  private final Map<Integer, TablePart.Column> declared = new HashMap<>();

  public TableColumns(Schema stored, OpenSplit input, RecordSink sink) {
    Schema all = stored;
    Optional<TablePart> part = input.split.part();
    for (TablePart.Column column : part.map(TablePart::columns).orElse(List.of())) {
      if (column.constant().isPresent()) {
        int number = stored.find(column.name()).orElseThrow();
        values.put(number, column.constant().get());
        declared.put(number, column);
      }
    }
    boolean hasPartitions = !input.rules.isEarlier() && !FRAME.matcher(stored.location()).find();
    // Within a table only its log says what a file's partition is.
    String path = part.map(each -> each.table() + "/").orElse(stored.location());
    // The innermost directory wins.
    for (MatchResult directory : PARTITION.matcher("/" + path).results().toList().reversed()) {
      String name = unescape(directory.group(1));
      String value = unescape(directory.group(2));
      if (all.find(name).isEmpty() && hasPartitions) {
        all = with(all, new Schema.Field(name, typeOf(value), "", Schema.Origin.DIRECTORY));
        if (!value.equals(NULL)) {
          values.put(all.find(name).orElseThrow(), value);
        }
      }
    }
    List<String> wanted = sink.optionalColumns(stored.format());
    if (stored.format() == Schema.Format.JSON) {
      all =
          new Schema(
              all.location(),
              all.format(),
              speltAs(wanted, all.fields(), all),
              speltAs(wanted, all.nested(), all));
    }
    for (String name : wanted) {
      if (all.find(name).isEmpty() && !name.matches("[0-9]+")) {
        all =
            with(
                all,
                new Schema.Field(
                    name,
                    stored.format() == Schema.Format.JSON ? ValueType.TEXT : ValueType.INT64,
                    sink.explodesLists() ? listOf(name, stored, input.split.list()) : "",
                    Schema.Origin.ABSENT));
      }
    }
    schema = all;
  }

  public Schema schema() {
    return schema;
  }

  /** Gives a record the value of a column that the file does not store. */
  public void fill(int column, RecordBatch batch, RecordBatch.Column into, int record) {
    String value = values.get(column);
    into.missing[record] = value == null;
    if (value == null) {
      return;
    } else if (record > 0) {
      into.repeat(record);
    } else if (into.type == ValueType.TEXT) {
      batch.setText(into, record, ByteBuffer.wrap(value.getBytes(UTF_8)));
    } else if (into.type == ValueType.TIME) {
      into.times[record] = value.contains(":") ? Values.time(value) : Values.date(value);
    } else if (into.type == ValueType.REAL) {
      fillReal(Objects.requireNonNull(declared.get(column)), value, into, record);
    } else {
      into.integers[record] =
          into.type == ValueType.BOOLEAN
              ? (Boolean.parseBoolean(value) ? 1 : 0)
              : Long.parseLong(value);
    }
  }

  private static void fillReal(
      TablePart.Column column, String value, RecordBatch.Column into, int record) {
    switch (column.type()) {
      case TablePart.Column.DECIMAL -> {
        BigDecimal exact = new BigDecimal(value);
        into.setDecimal(record, exact.setScale(Math.max(exact.scale(), column.scale())));
      }
      case TablePart.Column.FLOAT -> {
        into.reals[record] = Float.parseFloat(value);
        into.exactBelow = 1L << Float.PRECISION;
      }
      default -> into.reals[record] = Double.parseDouble(value);
    }
  }

  /** The type that a table gives its column, or the elements of its list. */
  public static ValueType typeOf(TablePart.Column column) {
    return switch (column.type()) {
      case TablePart.Column.DECIMAL, TablePart.Column.FLOAT -> ValueType.REAL;
      default -> ValueType.valueOf(column.type());
    };
  }

  /** The list that a column would lie within, if the file had it. */
  private static String listOf(String column, Schema stored, String listOfInput) {
    boolean isStructHere =
        stored
            .all()
            .anyMatch(
                field ->
                    field.name().equalsIgnoreCase(listOfInput)
                        && field.element() == ValueType.NESTED);
    return stored
        .all()
        .map(Schema.Field::list)
        .filter(list -> Schema.isWithin(column, list))
        .findFirst()
        .orElse(Schema.isWithin(column, listOfInput) && !isStructHere ? listOfInput : "");
  }

  /**
   * A later line of JSON may have a member in exactly the case that was asked for, which then wins.
   */
  private static List<Schema.Field> speltAs(
      List<String> wanted, List<Schema.Field> fields, Schema schema) {
    Map<Schema.Field, String> names = new HashMap<>();
    wanted.forEach(
        name ->
            schema.find(name).ifPresent(column -> names.putIfAbsent(schema.field(column), name)));
    return fields.stream()
        .map(
            field ->
                new Schema.Field(
                    names.getOrDefault(field, field.name()),
                    field.element(),
                    field.list(),
                    field.origin()))
        .toList();
  }

  private static ValueType typeOf(String value) {
    if (value.matches("(?i)true|false")) {
      return ValueType.BOOLEAN;
    }
    boolean integer =
        value.matches("0|-?[1-9][0-9]*") && new BigInteger(value).bitLength() < Long.SIZE;
    return integer || value.equals(NULL) ? ValueType.INT64 : ValueType.TEXT;
  }

  /** A name of a directory without the escapes that Hive and Spark put in it. */
  public static String unescape(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            escape -> {
              String character = URLDecoder.decode(escape.group(), UTF_8);
              boolean valid = 3 * character.getBytes(UTF_8).length == escape.group().length();
              return Matcher.quoteReplacement(valid ? character : escape.group());
            });
  }

  private static Schema with(Schema schema, Schema.Field field) {
    return new Schema(
        schema.location(),
        schema.format(),
        schema.fields(),
        Stream.concat(schema.nested().stream(), Stream.of(field)).toList());
  }
}
