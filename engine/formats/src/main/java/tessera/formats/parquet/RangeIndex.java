package tessera.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;

/**
 * A named index of evenly spaced integers, which pandas saves in the footer and not as a column.
 */
record RangeIndex(String name, long start, long stop, long step) {
  /** Only this is parsed, since the rest may have Python's NaN, which is not JSON. */
  private static final Pattern NAMED =
      Pattern.compile("\\{\\s*\"kind\":\\s*\"range\",\\s*\"name\":\\s*\"");

  private static final Pattern ROW_NUMBERS =
      Pattern.compile(
          Schema.ROW_COUNTER.pattern() + "|(row|edge|link|record).?(id|idx|index|no|num.*)?");

  static Optional<RangeIndex> in(Map<String, String> metadata) throws IOException {
    String pandas = Objects.requireNonNullElse(metadata.get("pandas"), "");
    Matcher found = NAMED.matcher(pandas);
    if (!found.find()) {
      return Optional.empty();
    }
    JsonNode index = new ObjectMapper().readTree(pandas.substring(found.start()));
    return Optional.of(
        new RangeIndex(
            index.path("name").asText(),
            index.path("start").asLong(),
            index.path("stop").asLong(),
            index.path("step").asLong()));
  }

  /** A writer that filters or divides a frame leaves the index of the whole in each footer. */
  boolean fits(long rows) {
    return step != 0 && Math.ceilDiv(stop - start, step) == rows;
  }

  /** Whether it only numbers the rows, and so is a column only if it is asked for. */
  boolean countsRows() {
    return field().origin() == Schema.Origin.ROW_NUMBER && ROW_NUMBERS.matcher(name).matches();
  }

  Schema.Field field() {
    boolean counts = step == 1 && (start == 0 || start == 1);
    return new Schema.Field(
        name, ValueType.INT64, "", counts ? Schema.Origin.ROW_NUMBER : Schema.Origin.FILE);
  }

  void fill(RecordBatch batch, RecordBatch.Column into, int record) {
    long value = start + step * (batch.position(record) - 1);
    if (into.type == ValueType.TEXT) {
      batch.setText(into, record, US_ASCII.encode(Long.toString(value)));
    } else {
      into.integers[record] = value;
    }
  }
}
