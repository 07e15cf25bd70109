package tessera.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.JsonLines;
import tessera.formats.records.LineParser;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableColumns;
import tessera.formats.records.ValueType;

/**
 * Finds the columns of JSON lines. Members of objects have names such as {@code outlinks.url}, as
 * in Parquet. A value that is a number in all the first lines is a number to a job's parser; ids
 * are always read from their digits, so that none is lost to a double.
 */
public final class JsonRecords implements JsonLines {

  /** Objects that are keyed by URLs would otherwise give a column for each. */
  private static final int MOST_COLUMNS = 1000;

  /** Names are not interned, since they too may be URLs. */
  private final JsonFactory factory =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  @Override
  public Schema schemaOf(String location, List<byte[]> lines) {
    Map<String, Schema.Field> top = new LinkedHashMap<>();
    Map<String, Schema.Field> nested = new LinkedHashMap<>();
    boolean hasObject = false;
    for (byte[] line : lines) {
      Map<String, Schema.Field> ownTop = new LinkedHashMap<>();
      Map<String, Schema.Field> ownNested = new LinkedHashMap<>();
      hasObject |= noteLine(line, 0, line.length, ownTop, ownNested);
      merge(ownTop, top);
      merge(ownNested, nested);
    }
    if (!hasObject && lines.stream().anyMatch(line -> !new String(line, UTF_8).isBlank())) {
      throw new BadInputException(
          location
              + ": expected JSON lines, with one whole object on each; jq -c '.[]' makes them of an array");
    }
    return new Schema(
        location,
        Schema.Format.JSON,
        settled(top, ValueType.TEXT),
        settled(nested, ValueType.TEXT));
  }

  @Override
  public List<Schema.Field> fieldsIn(byte[] text, int start, int end) {
    Map<String, Schema.Field> fields = new LinkedHashMap<>();
    var _ = noteLine(text, start, end, fields, fields);
    return settled(fields, ValueType.ONLY_NULLS);
  }

  @Override
  public LineParser parser(
      TableColumns table, Selection selection, RecordSink sink, BadRecordLog log) {
    return new JsonLineParser(factory, table, selection, sink, log);
  }

  /** Returns whether the line is one whole object. If not, the split that has it reports that. */
  private boolean noteLine(
      byte[] text,
      int start,
      int end,
      Map<String, Schema.Field> top,
      Map<String, Schema.Field> nested) {
    try (JsonParser json = factory.createParser(text, start, end - start)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        return false;
      }
      noteMembers(json, "", "", top, nested);
      return json.nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Names that differ only in case are one column, unless a line has both. */
  private static void merge(Map<String, Schema.Field> line, Map<String, Schema.Field> into) {
    Map<String, String> others = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    into.keySet().stream()
        .filter(name -> !line.containsKey(name))
        .forEach(name -> others.putIfAbsent(name, name));
    for (Schema.Field field : line.values()) {
      String known = into.containsKey(field.name()) ? field.name() : others.remove(field.name());
      if (known != null) {
        note(into, new Schema.Field(known, field.element(), field.list()));
      } else if (into.size() < MOST_COLUMNS) {
        note(into, field);
      }
    }
  }

  private static void noteMembers(
      JsonParser json,
      String prefix,
      String list,
      Map<String, Schema.Field> into,
      Map<String, Schema.Field> nested)
      throws IOException {
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String name = prefix + json.currentName();
      if (json.nextToken() == JsonToken.START_ARRAY && list.isEmpty()) {
        note(into, new Schema.Field(name, ValueType.OTHER, name));
        while (json.nextToken() != JsonToken.END_ARRAY) {
          noteValue(json, name, name, into, nested);
        }
      } else {
        noteValue(json, name, list, into, nested);
      }
    }
  }

  /** {@link ValueType#OTHER} stands for a type that is not yet known. */
  private static void noteValue(
      JsonParser json,
      String name,
      String list,
      Map<String, Schema.Field> into,
      Map<String, Schema.Field> nested)
      throws IOException {
    JsonToken value = json.currentToken();
    ValueType type =
        value.isStructStart()
            ? ValueType.NESTED
            : value.isNumeric()
                ? ValueType.REAL
                : value == JsonToken.VALUE_NULL ? ValueType.OTHER : ValueType.TEXT;
    note(into, new Schema.Field(name, type, list));
    if (value == JsonToken.START_OBJECT) {
      noteMembers(json, name + ".", list, nested, nested);
    } else {
      json.skipChildren();
    }
  }

  private static void note(Map<String, Schema.Field> fields, Schema.Field field) {
    fields.merge(field.name(), field, JsonRecords::widened);
  }

  private static Schema.Field widened(Schema.Field one, Schema.Field other) {
    if (one.element() == ValueType.OTHER) {
      return new Schema.Field(
          one.name(), other.element(), one.list().isEmpty() ? other.list() : one.list());
    }
    // A line that differs in more than this is a bad record.
    boolean mixed =
        one.element() == ValueType.REAL
            && other.element() == ValueType.TEXT
            && one.list().equals(other.list());
    return mixed ? other : one;
  }

  private static List<Schema.Field> settled(
      Map<String, Schema.Field> fields, ValueType ofEmptyLists) {
    return fields.values().stream()
        .map(
            field ->
                field.element() == ValueType.OTHER
                    ? new Schema.Field(
                        field.name(),
                        field.list().isEmpty() ? ValueType.ONLY_NULLS : ofEmptyLists,
                        field.list())
                    : field)
        .toList();
  }
}
