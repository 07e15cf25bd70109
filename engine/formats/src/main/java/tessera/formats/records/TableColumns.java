package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
  private static final Pattern ESCAPE = Pattern.compile("%([0-7]\\p{XDigit})");

  private final Schema schema;

  /** By the numbers of the columns that directories supply, unless they are null. */
  private final Map<Integer, String> values = new HashMap<>();

  public TableColumns(Schema stored, OpenSplit input, RecordSink sink) {
    Schema all = stored;
    Optional<TablePart> part = input.split.part();
    for (TablePart.Column column : part.map(TablePart::columns).orElse(List.of())) {
      column
          .constant()
          .ifPresent(value -> values.put(stored.find(column.name()).orElseThrow(), value));
    }
    // The innermost directory wins.
    for (MatchResult directory :
        PARTITION.matcher("/" + stored.location()).results().toList().reversed()) {
      String name = unescape(directory.group(1));
      String value = unescape(directory.group(2));
      if (all.find(name).isEmpty() && !input.rules.isEarlier() && part.isEmpty()) {
        all = with(all, new Schema.Field(name, typeOf(value), "", Schema.Origin.DIRECTORY));
        if (!value.equals(NULL)) {
          values.put(all.find(name).orElseThrow(), value);
        }
      }
    }
    for (String name : sink.optionalColumns(stored.format())) {
      if (all.find(name).isEmpty() && !name.matches("[0-9]+")) {
        all =
            with(
                all,
                new Schema.Field(
                    name,
                    stored.format() == Schema.Format.JSON ? ValueType.TEXT : ValueType.INT64,
                    "",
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
      into.times[record] = Values.time(value);
    } else if (into.type == ValueType.REAL) {
      into.reals[record] = Double.parseDouble(value);
    } else {
      into.integers[record] =
          into.type == ValueType.BOOLEAN
              ? (Boolean.parseBoolean(value) ? 1 : 0)
              : Long.parseLong(value);
    }
  }

  private static ValueType typeOf(String value) {
    if (value.matches("(?i)true|false")) {
      return ValueType.BOOLEAN;
    }
    boolean integer =
        value.matches("0|-?[1-9][0-9]*") && new BigInteger(value).bitLength() < Long.SIZE;
    return integer || value.equals(NULL) ? ValueType.INT64 : ValueType.TEXT;
  }

  private static String unescape(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
  }

  private static Schema with(Schema schema, Schema.Field field) {
    return new Schema(
        schema.location(),
        schema.format(),
        schema.fields(),
        Stream.concat(schema.nested().stream(), Stream.of(field)).toList());
  }
}
