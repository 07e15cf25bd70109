package tessera.formats.records;

import java.io.IOException;
import java.util.List;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;

/**
 * Reads lines that hold a key and then any number of values, as exploded rows of two columns. It
 * goes a field at a time, so a line may be longer than the window.
 */
final class TextRows {
  private static final String LONGEST_FIELD = "fields of at most 16 MiB";

  private final TextWindow window;
  private final int comment;
  private final char separator;
  private final boolean hasMarkers;
  private final boolean tabSeparated;
  private final boolean unquotes;
  private final boolean allQuoted;

  /** Only their writer can say that ids in rows have spaces. */
  private final Splitting stated;

  private final RecordSink sink;
  private final BadRecordLog log;
  private final RecordBatch batch;

  /** Whether a comment may begin within a line, since no id begins with its sign. */
  private final boolean numericIds;

  // Where the current line's key is in the window's buffer. The range is empty until it is found.
  private int keyStart;
  private int keyEnd;

  /** See {@link FieldRanges#printable}. It is of the current line, so far. */
  private boolean printable;

  /** Whether a space ends a field of the current line. */
  private boolean spacesSeparate = true;

  TextRows(
      TextWindow window,
      Dialect dialect,
      boolean tabSeparated,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log) {
    comment = dialect.comment();
    separator = (char) dialect.separator();
    hasMarkers = sink.content().hasMarkers() && !dialect.isStated();
    stated = dialect.isStated() ? dialect.splitting() : Splitting.BLANKS;
    this.tabSeparated = tabSeparated;
    this.window = window;
    this.log = log;
    this.sink = sink;
    numericIds = sink.content().numericIds();
    unquotes = (dialect.padded() || dialect.quotes()) && !input.rules.isEarlier() && !numericIds;
    allQuoted = dialect.quotes();
    batch = new RecordBatch(List.of(ValueType.TEXT, ValueType.TEXT), log, sink);
    batch.exploded = true;
  }

  /** Hands over the lines that begin before {@code end}. */
  void read(long end) throws IOException {
    LineParser general = window.withoutCopies((_, start, limit, _) -> readWholeLines(start, limit));
    LineParser wholeLines =
        (separator == ' ' || separator == '\t') && stated != Splitting.TABS_IF_ANY
            ? sink.inFrontOf(general, stated, comment, window.headerBytes())
            : general;
    while (window.position() < end && hasText()) {
      batch.borrow(window.buffer);
      if (window.cursor < window.limit) {
        batch.flush();
        window.parseHeldLines(end, wholeLines);
      } else if (window.mayBeAtRepeatedHeader()) {
        batch.flush();
        var _ = window.extend();
      } else if (end < Long.MAX_VALUE || !findsWholeLine()) {
        readLine(window.position());
      }
    }
    batch.flush();
  }

  /**
   * Reads on, as whole lines are parsed sooner. Only for text that is read to its end: a split's
   * checksum depends on how far beyond it the reads go.
   */
  private boolean findsWholeLine() throws IOException {
    batch.flush();
    boolean whole = window.cursor > 0 && window.extend() && window.limit > 0;
    batch.borrow(window.buffer);
    return whole;
  }

  private void readWholeLines(int start, int limit) {
    try {
      for (window.cursor = start; window.cursor < limit; ) {
        readLine(window.position());
      }
    } catch (IOException e) {
      throw new AssertionError("lines that are in the buffer need no read", e);
    }
    batch.flush();
  }

  private boolean hasText() throws IOException {
    if (window.cursor == window.filled) {
      batch.flush();
    }
    return !window.atEnd();
  }

  private void readLine(long position) throws IOException {
    keyStart = keyEnd;
    skipByteOrderMark();
    spacesSeparate = stated == Splitting.BLANKS || (stated == Splitting.TABS_IF_ANY && !hasTab());
    long firstField = window.position();
    printable = separator == ' ' || separator == '\t';
    boolean keyIsMissing =
        (tabSeparated && window.buffer[window.cursor] == '\t')
            || (separator != ' ' && separator != '\t' && window.buffer[window.cursor] == separator);
    boolean hasValue = false;
    boolean ended = false;
    boolean mayBeQuoted = unquotes;
    boolean wasQuoted = false;
    while (!ended) {
      if (mayBeQuoted && window.cursor < window.filled && window.buffer[window.cursor] == '"') {
        long quote = window.position();
        boolean isFirst = quote == firstField;
        if (!unquote(isFirst)) {
          window.rejectLongLine(log, LONGEST_FIELD);
          return;
        }
        keyIsMissing |= isFirst && window.buffer[window.cursor] == '\t';
        mayBeQuoted = false;
        wasQuoted = window.position() > quote;
      }
      byte[] text = window.buffer;
      int start = window.cursor;
      if (start < window.filled
          && text[start] == comment
          && (numericIds || window.position() == firstField)
          && sink.isComment(text, start, endOfField(text, start))) {
        break;
      }
      int end = endOfField(text, start);
      if (end == window.filled) {
        if (!extend()) {
          window.rejectLongLine(log, LONGEST_FIELD);
          return;
        }
        continue;
      }
      ended = text[end] == '\n';
      mayBeQuoted = unquotes && text[end] == '\t';
      window.cursor = end + 1;
      end -= ended && end > start && text[end - 1] == '\r' ? 1 : 0;
      if (unquotes && !wasQuoted && text[start] == '"') {
        start = FieldRanges.unquote(text, start, end, allQuoted);
        keyIsMissing |= start == end && keyStart == keyEnd;
      }
      wasQuoted &= !mayBeQuoted;
      if (end > start && keyIsMissing) {
        batch.flush();
        log.addText(
            position,
            "a page before the first " + (tabSeparated ? "tab" : "separator"),
            text,
            start,
            end);
        break;
      } else if (end > start && keyStart == keyEnd) {
        keyStart = start;
        keyEnd = end;
      } else if (end > start && (hasValue || !ended || !isNull(start, end))) {
        add(position, start, end, hasValue);
        hasValue = true;
      }
    }
    if (keyStart < keyEnd && !hasValue) {
      add(position, keyEnd, keyEnd, false);
    }
    if (!ended) {
      batch.flush();
      window.skipLine(Long.MAX_VALUE);
    }
  }

  /**
   * Unquotes the field of TSV at the cursor, which may hold several ids, and moves the cursor to
   * them. Returns false if its quote is still open where the longest window ends.
   */
  private boolean unquote(boolean isFirst) throws IOException {
    int end;
    while ((end = endOfTsvField()) == window.filled) {
      if (!extend()) {
        return ByteSearch.indexOf(window.buffer, window.cursor + 1, window.filled, (byte) '"')
            < window.filled;
      }
    }
    byte[] text = window.buffer;
    if (!isFirst || text[end] == '\t') {
      end -= text[end] == '\n' && text[end - 1] == '\r' ? 1 : 0;
      window.cursor = FieldRanges.unquote(text, window.cursor, end, allQuoted);
    }
    return true;
  }

  /** Of the line at the cursor. If it has any, one ends its first field. */
  private boolean hasTab() throws IOException {
    int end;
    while ((end = endOfTsvField()) == window.filled) {
      if (!extend()) {
        return false;
      }
    }
    return window.buffer[end] == '\t';
  }

  private int endOfTsvField() {
    int end = window.cursor;
    while (end < window.filled && window.buffer[end] != '\t' && window.buffer[end] != '\n') {
      end++;
    }
    return end;
  }

  private void skipByteOrderMark() throws IOException {
    if (window.buffer[window.cursor] >= 0 || !hasMarkers) {
      return;
    }
    if (window.limit <= window.cursor
        && window.filled - window.cursor <= TextWindow.BYTE_ORDER_MARK_BYTES) {
      extend();
    }
    if (TextWindow.isByteOrderMark(window.buffer, window.cursor)) {
      window.cursor += TextWindow.BYTE_ORDER_MARK_BYTES;
    }
  }

  /** A null in place of all the values is an empty list. */
  private boolean isNull(int start, int end) {
    return hasMarkers && FieldRanges.isNullMarker(window.buffer, start, end);
  }

  /** In Hive's text a field may have blanks. Any other separator splits fields as they do. */
  private int endOfSeparatedField(byte[] text, int start) {
    for (int end = start; end < window.filled; end++) {
      byte next = text[end];
      boolean other =
          separator == Dialect.HIVE ? next == Dialect.HIVE + 1 : next == ' ' || next == '\t';
      if (other || next == separator || next == '\n') {
        return end;
      }
    }
    return window.filled;
  }

  /** The next separator or newline, or the end of what the window holds. */
  private int endOfField(byte[] text, int start) {
    if (separator != ' ' && separator != '\t') {
      return endOfSeparatedField(text, start);
    }
    for (int end = start; end < window.filled; end++) {
      end =
          printable
              ? ByteSearch.indexOfBelowOrHigh(text, end, ' ' + 1)
              : ByteSearch.indexOfSpaceOrControl(text, end);
      if ((text[end] == ' ' && spacesSeparate) || text[end] == '\n' || text[end] == '\t') {
        return Math.min(end, window.filled);
      }
      printable &= text[end] == '\r' && text[end + 1] == '\n';
    }
    return window.filled;
  }

  /** Reads on. The window keeps nothing before its cursor, so the key is first copied to there. */
  private boolean extend() throws IOException {
    batch.flush();
    int keyBytes = keyEnd - keyStart;
    window.cursor -= keyBytes;
    System.arraycopy(window.buffer, keyStart, window.buffer, window.cursor, keyBytes);
    boolean extended = window.extend();
    keyStart = window.cursor;
    keyEnd = keyStart + keyBytes;
    window.cursor = keyEnd;
    batch.borrow(window.buffer);
    return extended;
  }

  private void add(long position, int start, int end, boolean continuesRow) {
    batch.column(0).starts[batch.count()] = keyStart;
    batch.column(0).ends[batch.count()] = keyEnd;
    batch.column(1).starts[batch.count()] = start;
    batch.column(1).ends[batch.count()] = end;
    batch.column(0).missing[batch.count()] = isNull(keyStart, keyEnd);
    batch.column(1).missing[batch.count()] = isNull(start, end);
    batch.notePrintable(printable);
    batch.markElement(continuesRow, start == end, /* isNull= */ false);
    batch.addLine(position, start, end);
  }
}
