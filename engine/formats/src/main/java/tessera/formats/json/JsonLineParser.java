package tessera.formats.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.formats.expressions.Values.asInteger;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /**
   * A name on the way to a wanted column. It matches in any case, unless its object has it exactly,
   * or the file has two such columns.
   */
  private static final class Member {
    final Map<String, Member> members = new HashMap<>();
    final Map<String, Member> inAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    @Nullable Values values;
  }

  /** What one line has of one column: for each element of its list, a range of {@link #text}. */
  private static final class Values {
    int[] ranges = new int[16];
    boolean[] literal = new boolean[8];
    int count;
    boolean inList;

    /** Unlike {@link #inList}, false for a null in place of the list. */
    boolean hasList;

    boolean isTextId;

    /** Whether no line so far has shown if it is a list. */
    boolean isOpen;

    void set(int element, int start, int end, boolean isLiteral) {
      if (2 * element >= ranges.length) {
        ranges = Arrays.copyOf(ranges, 4 * element);
        literal = Arrays.copyOf(literal, 2 * element);
      }
      for (; count <= element; count++) {
        ranges[2 * count] = ABSENT;
      }
      ranges[2 * element] = start;
      ranges[2 * element + 1] = end;
      literal[element] = isLiteral;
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
  private final RecordSink sink;
  private final List<ValueType> types = new ArrayList<>();
  private RecordBatch batch;
  private final Member root = new Member();
  private final Values[] columns;

  // The line that is being read.
  private byte[] source = {};
  private int lineStart;
  private int lineEnd;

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
    this.sink = sink;
    for (int at = 0; at < columns.length; at++) {
      Schema.Field field = table.schema().field(selected.get(at));
      columns[at] = new Values();
      columns[at].isTextId = at < selection.textColumns();
      columns[at].isOpen = !explodes && field.list().isEmpty() && !isScalar(at);
      types.add(!explodes && field.type().isList() ? field.type() : ValueType.TEXT);
      if (field.origin() != Schema.Origin.DIRECTORY) {
        addMember(field.name()).values = columns[at];
      }
    }
    batch = new RecordBatch(types, log, sink);
  }

  /** Each dot in the name may be a member's own, or lead into an object. */
  private Member addMember(String column) {
    List<String> names = List.of(column.split("\\.", -1));
    List<Member> path = new ArrayList<>(List.of(root));
    for (int end = 1; end <= names.size(); end++) {
      String whole = String.join(".", names.subList(0, end));
      boolean anyCase =
          table
                  .schema()
                  .all()
                  .filter(field -> field.name().equalsIgnoreCase(whole))
                  .map(Schema.Field::name)
                  .distinct()
                  .count()
              < 2;
      Member member =
          (anyCase ? path.getLast().inAnyCase : path.getLast().members)
              .getOrDefault(names.get(end - 1), new Member());
      for (int start = 0; start < end; start++) {
        String name = String.join(".", names.subList(start, end));
        path.get(start).members.put(name, member);
        if (anyCase) {
          path.get(start).inAnyCase.put(name, member);
        }
      }
      path.add(member);
    }
    return path.getLast();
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
    source = lines;
    lineStart = start;
    lineEnd = end;
    textBytes = 0;
    list = null;
    elements = 0;
    for (Values column : columns) {
      column.count = 0;
      column.inList = false;
      column.hasList = false;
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
      readObject(json, member, element);
    } else if (token == JsonToken.START_OBJECT) {
      throw new BadRecordException(
          "a value, and not an object (name its member, as in outlinks.url)");
    } else if (member.values != null) {
      int start = token == JsonToken.VALUE_NULL ? NULL : append(json, member.values.isTextId);
      member.values.inList = element >= 0;
      member.values.set(Math.max(element, 0), start, textBytes, token != JsonToken.VALUE_STRING);
    } else if (token != JsonToken.VALUE_NULL) {
      throw new BadRecordException("an object");
    } else if (element < 0) {
      // A null in place of a list of objects.
      forEachColumn(member, values -> values.inList = true);
    }
  }

  private void readObject(JsonParser json, Member member, int element) throws IOException {
    int start = lineStart + (int) Math.max(0, json.currentTokenLocation().getByteOffset());
    Map<Member, String> spellings = null;
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String name = json.currentName();
      Member inner = member.members.get(name);
      Member alike = inner == null ? member.inAnyCase.get(name) : null;
      if (alike != null) {
        spellings = spellings == null ? spellingsIn(start, member) : spellings;
        inner = name.equals(spellings.get(alike)) ? alike : null;
      }
      json.nextToken();
      if (inner == null) {
        json.skipChildren();
      } else {
        readValue(json, inner, element);
      }
    }
  }

  /**
   * Looks ahead in an object for the name that each member has: the exact one, or else the first.
   */
  private Map<Member, String> spellingsIn(int start, Member object) throws IOException {
    Map<Member, String> spellings = new HashMap<>();
    try (JsonParser json = factory.createParser(source, start, lineEnd - start)) {
      json.nextToken();
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        String name = json.currentName();
        Member inner = object.inAnyCase.get(name);
        if (inner != null && (object.members.containsKey(name) || !spellings.containsKey(inner))) {
          spellings.put(inner, name);
        }
        json.nextToken();
        json.skipChildren();
      }
    }
    return spellings;
  }

  private void readList(JsonParser json, Member member, int element) throws IOException {
    if (element >= 0 || (explodes && list != null)) {
      throw new BadRecordException("one list among the columns that are read");
    }
    list = member;
    for (elements = 0; json.nextToken() != JsonToken.END_ARRAY; elements++) {
      readValue(json, member, elements);
    }
    forEachColumn(
        member,
        values -> {
          values.inList = true;
          values.hasList = true;
          if (!explodes && values.count < elements) {
            values.set(elements - 1, ABSENT, 0, /* isLiteral= */ false);
          }
        });
  }

  private static void forEachColumn(Member member, Consumer<Values> action) {
    if (member.values != null) {
      action.accept(member.values);
    }
    member.members.values().forEach(inner -> forEachColumn(inner, action));
  }

  /** A column that the first lines lack is a list if its first value is. */
  private void settleLists() {
    for (int at = 0; at < columns.length; at++) {
      if (columns[at].isOpen && columns[at].hasList) {
        batch.flush();
        types.set(at, ValueType.LIST);
        batch = new RecordBatch(types, log, sink);
      }
      columns[at].isOpen &= !columns[at].hasList && columns[at].start(0) < 0;
    }
  }

  /** Returns where the value starts. */
  private int append(JsonParser json, boolean isTextId) throws IOException {
    // As in Parquet, a whole number is the same id whatever its type.
    boolean respelt = isTextId && isWholeFloat(json);
    char[] characters =
        respelt
            ? Long.toString((long) json.getDoubleValue()).toCharArray()
            : json.getTextCharacters();
    int offset = respelt ? 0 : json.getTextOffset();
    int length = respelt ? characters.length : json.getTextLength();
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

  /** A larger float may have lost digits. */
  private static boolean isWholeFloat(JsonParser json) throws IOException {
    return json.currentToken() == JsonToken.VALUE_NUMBER_FLOAT
        && asInteger(json.getText(), 0x1p53).isPresent();
  }

  private void addRecords(byte[] lines, int start, int end, long position) {
    settleLists();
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
      batch.markElement(element > 0, isRow && elements == 0, list == null);
      batch.addLine(position, copy + textBytes, copy + textBytes + shown);
    }
  }

  /** Whether the first lines had single values there. */
  private boolean isScalar(int at) {
    Schema.Field field = table.schema().field(selected.get(at));
    return field.list().isEmpty()
        && field.element() != ValueType.ONLY_NULLS
        && field.origin() != Schema.Origin.ABSENT;
  }

  /** As in text, a value that is left out lies at the end of its record, and a null does not. */
  private static void fill(
      Values values, int element, RecordBatch.Column into, int index, int copy, int recordEnd) {
    int start = values.start(element);
    into.missing[index] = start < 0;
    into.literal[index] = start >= 0 && values.literal[element];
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
