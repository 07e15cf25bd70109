package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.core.spi.InputRules;

/**
 * Reads CSV as RFC 4180 defines it, with LF or CRLF line ends and the separator of its {@link
 * Dialect}. Empty lines are skipped. In Spark's dialect a backslash within quotes also escapes a
 * quote or another backslash.
 *
 * <p>A quoted field may hold line breaks, so not every line starts a record. Two rules let a split
 * find its first record exactly, whatever is in the file, without reading it from the start:
 *
 * <ol>
 *   <li>A record of several lines is malformed if it is longer than {@link #MULTILINE_BYTES}.
 *   <li>A malformed record is only its first line, and the next line starts a record. So an
 *       unclosed quote costs one line, and where a record ends depends only on where it starts.
 * </ol>
 *
 * A line therefore starts a record if none of the lines in the {@code MULTILINE_BYTES} before it,
 * taken as a start, gives a record that reaches over it. From such a line, reading goes on as
 * usual.
 */
final class CsvReader {
  private static final int MULTILINE_BYTES = 1 << 20;
  private static final int SEARCH_MARGIN_BYTES = 1 << 14;
  private static final int BATCH_BYTES = 1 << 17;

  // What a scan returns in place of the record's end.
  private static final int MALFORMED = -1;
  private static final int INCOMPLETE = -2;

  private static final String WELL_FORMED =
      "RFC 4180 CSV (quotes around whole fields, doubled inside them, and closed within 1 MiB)";

  private static final String NO_BARE_SPACES =
      "an id with no space at either end, or in quotes if the space is part of it";
  static final String SPARK_DIALECT =
      "RFC 4180 CSV (if a backslash escapes quotes, as Spark writes them, add --csv-escape backslash)";

  private final TextWindow window;
  private final byte delimiter;
  private final long delimiters;
  private final boolean quotes;
  private final boolean padded;
  private final int comment;
  private final boolean commentIsGiven;
  private final boolean backslashEscapes;

  /** The last record's fields, with their quotes. */
  private final FieldRanges fields = new FieldRanges();

  CsvReader(TextWindow window, Dialect dialect, Split split) {
    delimiter = (byte) dialect.separator();
    delimiters = ByteSearch.eightTimes(delimiter);
    quotes = dialect.quotes();
    padded = dialect.padded();
    comment = dialect.comment();
    commentIsGiven = !split.settings().syntax().comment().isEmpty();
    backslashEscapes = split.settings().backslashEscapes();
    this.window = window;
  }

  /** The start of some record at or before a position. The first record is at {@code first}. */
  static long findRecordStart(OpenSplit input, Dialect dialect, long first, long position)
      throws IOException {
    for (long margin = SEARCH_MARGIN_BYTES; ; margin *= 8) {
      long from = position - margin - MULTILINE_BYTES;
      if (from <= first) {
        return first;
      }
      TextWindow window = new TextWindow(input.bytesFrom(from), from, position);
      window.skipLine(position);
      long found =
          new CsvReader(window, dialect, input.split)
              .lastCertainStart(from + MULTILINE_BYTES, position);
      if (found >= 0) {
        return found;
      }
    }
  }

  /** Tries every line as a start. Returns -1 if none from {@code least} to {@code most} is one. */
  private long lastCertainStart(long least, long most) throws IOException {
    long found = -1;
    long reach = 0;
    while (window.position() <= most && !window.atEnd()) {
      long start = window.position();
      if (start >= least && reach <= start) {
        found = start;
      }
      int end = window.hasWholeLine() ? scan() : MALFORMED;
      if (end != MALFORMED) {
        reach = Math.max(reach, start + end - window.cursor);
      }
      window.skipLine(most + 1);
    }
    return found;
  }

  /** The fields of the record at the cursor, which stays there; none if it is malformed. */
  List<String> peekNames() throws IOException {
    if (scan() == MALFORMED) {
      return List.of();
    }
    return fields.toStrings(window.buffer).stream()
        .map(name -> quotes && name.startsWith("\"") ? unquote(name) : name.strip())
        .toList();
  }

  private String unquote(String field) {
    byte[] text = field.getBytes(UTF_8);
    return new String(text, 0, unescape(text, 1, text.length - 1, text, 0), UTF_8);
  }

  void skipRecord() throws IOException {
    int end = window.hasWholeLine() ? scan() : MALFORMED;
    if (end == MALFORMED) {
      window.skipLine(Long.MAX_VALUE);
    } else {
      window.cursor = end;
    }
  }

  /** Hands over the records that begin from {@code start} and before {@code end}. */
  void read(
      long start,
      long end,
      Selection selection,
      InputRules rules,
      RecordSink sink,
      BadRecordLog log)
      throws IOException {
    while (window.position() < start && !window.atEnd()) {
      skipRecord();
    }
    int[] columns = selection.columns().stream().mapToInt(Integer::intValue).toArray();
    RecordBatch batch =
        new RecordBatch(Collections.nCopies(columns.length, ValueType.TEXT), log, sink);
    boolean refusesBareSpaces = sink.content().refusesBareSpaces();
    boolean readsNullMarker = sink.content().hasMarkers();
    while (window.position() < end && !window.atEnd()) {
      if (!window.hasWholeLine()) {
        batch.flush();
        window.rejectLongLine(log, TextWindow.LONGEST_LINE);
        continue;
      }
      if (window.skipRepeatedHeader()) {
        continue;
      }
      // Only between batches, which keeps the order, and costs other files nothing.
      int plain =
          batch.count() > 0
              ? window.cursor
              : sink.takePlainCsv(
                  window.buffer,
                  window.cursor,
                  window.cursor
                      + (int)
                          Math.min(
                              window.limitOfRecords() - window.cursor, end - window.position()),
                  delimiter,
                  log);
      if (plain > window.cursor) {
        window.cursor = plain;
        continue;
      }
      int scanned = scan();
      int next = scanned == MALFORMED ? window.endOfLine(window.cursor) : scanned;
      boolean empty =
          (window.buffer[window.cursor] == comment && !commentIsGiven && !rules.isEarlier())
              ? isComment(next, selection, columns, batch, sink)
              : (scanned != MALFORMED && isBlank(selection, readsNullMarker));
      boolean bareSpaces = refusesBareSpaces && !empty && scanned != MALFORMED && hasBareSpaces();
      if (!empty && scanned != MALFORMED && !bareSpaces && selection.accepts(fields.count)) {
        int copy = fill(batch, columns, next, readsNullMarker);
        batch.addLine(window.position(), copy, copy + next - window.cursor, fields);
      } else if (!empty) {
        // The sink may reject earlier records, which must be logged first.
        batch.flush();
        String expected =
            scanned == MALFORMED ? WELL_FORMED : bareSpaces ? NO_BARE_SPACES : selection.layout();
        expected = !backslashEscapes && hasBackslashAndQuote(next) ? SPARK_DIALECT : expected;
        log.addText(window.position(), expected, window.buffer, window.cursor, next);
      }
      window.cursor = next;
    }
    batch.flush();
  }

  /**
   * Whether the scanned line is no record: it is empty, or spaces where several fields are wanted.
   *
   * @param orSeparators whether nothing but separators, as a spreadsheet writes an empty row, is
   *     none either
   */
  private boolean isBlank(Selection selection, boolean orSeparators) {
    int first = fields.starts[0];
    int last = fields.ends[fields.count - 1];
    if (first == last || (window.buffer[first] != ' ' && window.buffer[first] != delimiter)) {
      return first == last;
    }
    String line = new String(window.buffer, first, last - first, ISO_8859_1);
    return (selection.fewestFields() > 1 && fields.count == 1 && line.isBlank())
        || (orSeparators && line.length() == fields.count - 1);
  }

  /**
   * Lets the sink judge a line that starts with the comment sign, as if tabs split it, and scans
   * its fields. It is one line in any case, so that all splits agree on where records start.
   */
  private boolean isComment(
      int next, Selection selection, int[] columns, RecordBatch batch, RecordSink sink) {
    int start = window.cursor;
    byte[] line =
        new String(window.buffer, start, next - start, ISO_8859_1)
            .replace((char) delimiter, '\t')
            .getBytes(ISO_8859_1);
    boolean isComment = sink.isComment(line, 0, line.length);
    if (scanFields(window.buffer, start, next) != next || !selection.accepts(fields.count)) {
      return true;
    }
    if (isComment && sink.checksComments() && FieldRanges.mayStartWithId(window.buffer, start)) {
      batch.flush();
      int copy = fill(batch, columns, next, sink.content().hasMarkers());
      batch.locate(window.position(), copy, copy + line.length);
      sink.requireComment(batch);
    }
    return isComment;
  }

  private boolean hasBareSpaces() {
    byte[] text = window.buffer;
    return fields.starts[0] < fields.ends[0]
        && (text[fields.starts[0]] == ' ' || text[fields.ends[0] - 1] == ' ');
  }

  private boolean hasBackslashAndQuote(int end) {
    return new String(window.buffer, window.cursor, end - window.cursor, UTF_8).contains("\\\"");
  }

  /**
   * Copies the scanned record after the batch's last, as the window may move before the batch is
   * full. Returns where the copy starts.
   */
  private int fill(RecordBatch batch, int[] columns, int end, boolean readsNullMarker) {
    if (batch.usedBytes() > BATCH_BYTES) {
      batch.flush();
    }
    byte[] text = window.buffer;
    int length = end - window.cursor;
    int copy = batch.allocate(length);
    System.arraycopy(text, window.cursor, batch.bytes(), copy, length);
    int shift = copy - window.cursor;
    int record = batch.count();
    for (int i = 0; i < columns.length; i++) {
      RecordBatch.Column column = batch.column(i);
      int from = columns[i] < fields.count ? fields.starts[columns[i]] : end;
      int to = columns[i] < fields.count ? fields.ends[columns[i]] : end;
      int quoted = quotes && from < to && text[from] == '"' ? 1 : 0;
      column.missing[record] =
          from == to || (readsNullMarker && FieldRanges.isNullMarker(text, from, to));
      column.starts[record] = from + quoted + shift;
      column.ends[record] = to - quoted + shift;
      if (quoted == 1
          && (backslashEscapes || ByteSearch.indexOf(text, from + 1, (byte) '"') < to - 1)) {
        column.starts[record] = batch.allocate(to - from);
        column.ends[record] =
            unescape(text, from + 1, to - 1, batch.bytes(), column.starts[record]);
      }
    }
    return copy;
  }

  private int unescape(byte[] text, int from, int to, byte[] into, int offset) {
    int end = offset;
    for (int i = from; i < to; i++) {
      i += text[i] == '"' || isBackslashEscape(text, i) ? 1 : 0;
      into[end++] = text[i];
    }
    return end;
  }

  private boolean isBackslashEscape(byte[] text, int at) {
    return backslashEscapes && text[at] == '\\' && (text[at + 1] == '"' || text[at + 1] == '\\');
  }

  /** The next quote that no backslash escapes, or an index from {@code limit} on. */
  private int nextQuote(byte[] text, int from, int limit) {
    int at = backslashEscapes ? from : ByteSearch.indexOf(text, from, limit, (byte) '"');
    while (at < limit && text[at] != '"') {
      at += isBackslashEscape(text, at) ? 2 : 1;
    }
    return at;
  }

  /** Where the record at the cursor ends, or MALFORMED. Its first line must be in the window. */
  private int scan() throws IOException {
    while (true) {
      int start = window.cursor;
      int end = scanBuffered(window.buffer, start, window.limit);
      if (end != INCOMPLETE) {
        return end - start > MULTILINE_BYTES && window.endOfLine(start) < end ? MALFORMED : end;
      }
      if (window.limit - start >= MULTILINE_BYTES || !window.extend()) {
        return MALFORMED;
      }
    }
  }

  private int scanBuffered(byte[] text, int recordStart, int limit) {
    if (text[recordStart] != comment) {
      return scanFields(text, recordStart, limit);
    }
    // It is taken for an empty line.
    fields.count = 0;
    fields.add(recordStart, recordStart);
    return window.endOfLine(recordStart);
  }

  private int scanFields(byte[] text, int recordStart, int limit) {
    fields.count = 0;
    fields.printable = true;
    for (int start = recordStart; ; ) {
      int end;
      int separator;
      start = afterPadding(text, start);
      if (text[start] == '"' && quotes) {
        fields.printable = false;
        end = start;
        do {
          end = nextQuote(text, end + 1, limit) + 1;
          if (end > limit) {
            return INCOMPLETE;
          }
        } while (text[end] == '"');
        separator = afterPadding(text, end);
        separator += text[separator] == '\r' && text[separator + 1] == '\n' ? 1 : 0;
      } else {
        separator = ByteSearch.indexOfCsvSyntaxOrOdd(text, start, delimiters);
        if (text[separator] != delimiter && text[separator] != '\n') {
          fields.printable &= text[separator] == '\r' && text[separator + 1] == '\n';
          separator =
              ByteSearch.indexOfCsvSyntax(
                  text, separator, delimiter, quotes ? (byte) '"' : delimiter);
        }
        boolean crlf = text[separator] == '\n' && separator > start && text[separator - 1] == '\r';
        end = crlf ? separator - 1 : separator;
        while (padded && end > start && text[end - 1] == ' ') {
          end--;
        }
      }
      fields.add(start, end);
      if (text[separator] != delimiter) {
        return text[separator] == '\n' ? separator + 1 : MALFORMED;
      }
      start = separator + 1;
    }
  }

  private int afterPadding(byte[] text, int from) {
    int at = from;
    while (padded && text[at] == ' ') {
      at++;
    }
    return at;
  }
}
