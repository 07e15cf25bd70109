package tessera.formats.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.ByteSearch;
import tessera.formats.records.LineParser;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableColumns;
import tessera.formats.records.ValueType;
import tessera.internal.Wtf8;

/**
 * Turns lines of JSON into batches. Each line is parsed alone, so a bad one costs only itself.
 * Values are handed over as text, but for the lists of numbers that a job's parser or a vector
 * takes.
 */
final class JsonLineParser implements LineParser {
  private static final int BATCH_BYTES = 1 << 17;

  /** In place of the start of a value. */
  private static final int ABSENT = -1;

  private static final int NULL = -2;

  /** A name on the way to a wanted column. Names match in any case. */
  private static final class Member {
    final Map<String, Member> members = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    @Nullable Values values;
  }

  /** What one line has of one column: for each element of its list, a range of {@link #text}. */
  private static final class Values {
    int[] ranges = new int[16];
    int count;
    boolean inList;

    void set(int element, int start, int end) {
      if (2 * element >= ranges.length) {
        ranges = Arrays.copyOf(ranges, 4 * element);
      }
      for (; count <= element; count++) {
        ranges[2 * count] = ABSENT;
      }
      ranges[2 * element] = start;
      ranges[2 * element + 1] = end;
    }

    int start(int element) {
      return element < count ? ranges[2 * element] : ABSENT;
    }
  }

  private final JsonFactory factory;
  private final TableColumns table;
  private final List<Integer> selected;
  private final boolean explodes;
  private final BadRecordLog log;
  private final RecordBatch batch;
  private final Member root = new Member();
  private final Values[] columns;

  /** The wanted values of the line, without quotes or escapes. */
  private byte[] text = new byte[256];

  private int textBytes;

  /** The wanted list of the line, if rows are exploded, and its length. */
  private @Nullable Member list;

  private int elements;

  JsonLineParser(
      JsonFactory factory,
      TableColumns table,
      Selection selection,
      RecordSink sink,
      BadRecordLog log) {
    this.factory = factory;
    this.table = table;
    this.log = log;
    selected = selection.columns();
    explodes = sink.explodesLists();
    columns = new Values[selected.size()];
    List<ValueType> types = new ArrayList<>();
    for (int at = 0; at < columns.length; at++) {
      Schema.Field field = table.schema().field(selected.get(at));
      columns[at] = new Values();
      types.add(!explodes && field.type().isList() ? field.type() : ValueType.TEXT);
      if (field.origin() != Schema.Origin.DIRECTORY) {
        // A dot in a name may be the member's own, or lead into an object.
        root.members.computeIfAbsent(field.name(), _ -> new Member()).values = columns[at];
        Member member = root;
        for (String name : field.name().split("\\.", -1)) {
          member = member.members.computeIfAbsent(name, _ -> new Member());
        }
        member.values = columns[at];
      }
    }
    batch = new RecordBatch(types, log, sink);
  }

  @Override
  public void parse(byte[] lines, int start, int limit, long base) {
    for (int line = start, next; line < limit; line = next) {
      next = ByteSearch.indexOf(lines, line, (byte) '\n') + 1;
      try {
        if (readLine(lines, line, next)) {
          addRecords(lines, line, next, base + line);
        }
      } catch (BadRecordException e) {
        // The sink may reject earlier records, which must be logged first.
        batch.flush();
        log.addText(base + line, String.valueOf(e.getMessage()), lines, line, next);
      }
    }
  }

  @Override
  public void finish() {
    batch.flush();
  }

  /** Returns false for a blank line. */
  private boolean readLine(byte[] lines, int start, int end) {
    textBytes = 0;
    list = null;
    elements = 0;
    for (Values column : columns) {
      column.count = 0;
      column.inList = false;
    }
    try (JsonParser json = factory.createParser(lines, start, end - start)) {
      JsonToken first = json.nextToken();
      if (first == JsonToken.START_OBJECT) {
        readValue(json, root, -1);
      }
      if (first != null && (first != JsonToken.START_OBJECT || json.nextToken() != null)) {
        throw new BadRecordException("one JSON object");
      }
      return first != null;
    } catch (JsonProcessingException e) {
      throw new BadRecordException(
          "JSON (" + Printable.of(e.getOriginalMessage().replaceFirst("(?s) ?[:(].*", "")) + ")");
    } catch (IOException _) {
      throw new BadRecordException("JSON in UTF-8");
    }
  }

  /** The element is -1 outside any list. */
  private void readValue(JsonParser json, Member member, int element) throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.START_ARRAY) {
      readList(json, member, element);
    } else if (token == JsonToken.START_OBJECT && member.values == null) {
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        Member inner = member.members.get(json.currentName());
        json.nextToken();
        if (inner == null) {
          json.skipChildren();
        } else {
          readValue(json, inner, element);
        }
      }
    } else if (token == JsonToken.START_OBJECT) {
      throw new BadRecordException(
          "a value, and not an object (name its member, as in outlinks.url)");
    } else if (member.values != null) {
      int start = token == JsonToken.VALUE_NULL ? NULL : append(json);
      member.values.inList = element >= 0;
      member.values.set(Math.max(element, 0), start, textBytes);
    } else if (token != JsonToken.VALUE_NULL) {
      throw new BadRecordException("an object");
    } else if (element < 0) {
      // A null in place of a list of objects.
      markEmpty(member);
    }
  }

  private void readList(JsonParser json, Member member, int element) throws IOException {
    if (element >= 0 || (explodes && list != null)) {
      throw new BadRecordException("one list among the columns that are read");
    }
    list = member;
    markEmpty(member);
    for (elements = 0; json.nextToken() != JsonToken.END_ARRAY; elements++) {
      readValue(json, member, elements);
    }
  }

  private static void markEmpty(Member member) {
    if (member.values != null) {
      member.values.inList = true;
    }
    member.members.values().forEach(JsonLineParser::markEmpty);
  }

  /** Returns where the value starts. */
  private int append(JsonParser json) throws IOException {
    char[] characters = json.getTextCharacters();
    int offset = json.getTextOffset();
    int length = json.getTextLength();
    int start = textBytes;
    if (start + 3 * length > text.length) {
      text = Arrays.copyOf(text, 2 * (start + 3 * length));
    }
    int allBits = 0;
    for (int at = 0; at < length; at++) {
      allBits |= characters[offset + at];
      text[start + at] = (byte) characters[offset + at];
    }
    textBytes += length;
    if (allBits >= 0x80) {
      byte[] encoded = Wtf8.encode(json.getText());
      System.arraycopy(encoded, 0, text, start, encoded.length);
      textBytes = start + encoded.length;
    }
    return start;
  }

  private void addRecords(byte[] lines, int start, int end, long position) {
    // Only the targets, which are the second column, make a row. No targets are an empty list.
    boolean isRow =
        explodes
            && columns.length > 1
            && (columns[1].inList || (columns[1].start(0) < 0 && !isScalar(1)));
    for (int at = 0; at < columns.length; at++) {
      boolean mayBeList = explodes ? at > 0 && isRow : batch.column(at).type.isList();
      if (columns[at].inList
          ? !mayBeList && columns[at].count > 0
          : !explodes && mayBeList && columns[at].start(0) >= 0) {
        throw new BadRecordException(
            (mayBeList ? "a list in " : "one value in ") + table.schema().nameOf(selected.get(at)));
      }
    }
    if (batch.exploded != isRow || batch.usedBytes() > BATCH_BYTES) {
      batch.flush();
      batch.exploded = isRow;
    }
    int shown = Math.min(end - start, Printable.RECORD_BYTES + 2);
    int copy = 0;
    for (int element = 0; element < (isRow ? Math.max(elements, 1) : 1); element++) {
      if (element == 0 || batch.count() == 0) {
        copy = batch.allocate(textBytes + shown);
        System.arraycopy(text, 0, batch.bytes(), copy, textBytes);
        System.arraycopy(lines, start, batch.bytes(), copy + textBytes, shown);
      }
      int record = batch.count();
      for (int at = 0; at < columns.length; at++) {
        RecordBatch.Column into = batch.column(at);
        if (table.schema().field(selected.get(at)).origin() == Schema.Origin.DIRECTORY) {
          table.fill(selected.get(at), batch, into, record);
        } else if (into.type.isList()) {
          fillList(columns[at], into, record, copy);
        } else {
          fill(
              columns[at],
              columns[at].inList ? element : 0,
              into,
              record,
              copy,
              copy + textBytes + shown);
        }
      }
      batch.markElement(element > 0, isRow && elements == 0);
      batch.addLine(position, copy + textBytes, copy + textBytes + shown);
    }
  }

  /** Whether the first lines had single values there. */
  private boolean isScalar(int at) {
    Schema.Field field = table.schema().field(selected.get(at));
    return field.list().isEmpty()
        && field.element() != JsonRecords.ONLY_NULLS
        && field.origin() != Schema.Origin.ABSENT;
  }

  /** As in text, a value that is left out lies at the end of its record, and a null does not. */
  private static void fill(
      Values values, int element, RecordBatch.Column into, int index, int copy, int recordEnd) {
    int start = values.start(element);
    into.missing[index] = start < 0;
    into.starts[index] = start == ABSENT ? recordEnd : copy + Math.max(start, 0);
    into.ends[index] = start < 0 ? into.starts[index] : copy + values.ranges[2 * element + 1];
  }

  private void fillList(Values values, RecordBatch.Column into, int record, int copy) {
    RecordBatch.Column all =
        into.elementsOfType(into.type == ValueType.NUMBER_LIST ? ValueType.REAL : ValueType.TEXT);
    int count = values.inList ? values.count : 0;
    into.missing[record] = !values.inList;
    into.starts[record] = record == 0 ? 0 : into.ends[record - 1];
    into.ends[record] = into.starts[record] + count;
    all.reserve(into.ends[record]);
    for (int element = 0, index = into.starts[record]; element < count; element++, index++) {
      int start = values.start(element);
      if (all.type == ValueType.TEXT) {
        fill(values, element, all, index, copy, copy);
      } else {
        all.missing[index] = start < 0;
        if (start >= 0) {
          all.setDecimal(index, number(start, values.ranges[2 * element + 1]));
        }
      }
    }
  }

  private BigDecimal number(int start, int end) {
    try {
      return new BigDecimal(new String(text, start, end - start, ISO_8859_1));
    } catch (NumberFormatException _) {
      throw new BadRecordException("a list of numbers");
    }
  }
}
