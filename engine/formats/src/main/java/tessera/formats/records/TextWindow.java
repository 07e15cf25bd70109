package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;
import tessera.api.BadInputException;

/**
 * A cursor in a stream of text, with whole lines ahead of it in a buffer that is small enough to
 * stay in the processor's cache. A missing last newline is supplied.
 */
final class TextWindow {
  static final int BYTE_ORDER_MARK_BYTES = 3;
  static final String LONGEST_LINE = "a line of at most 16 MiB";

  private static final int BUFFER_BYTES = 1 << 17;
  private static final int LONGEST_LINE_BYTES = 1 << 24;

  /** How far to read past the expected end at first, for the rest of the last line. */
  private static final int OVERRUN_BYTES = 256;

  /** Room after the text for a missing last newline, and for wide loads. */
  private static final int SLACK_BYTES = 1 + RecordBatch.PADDING_BYTES;

  private static final byte CTRL_Z = 0x1a;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream text;
  byte[] buffer;
  int cursor;

  /** Just after the last newline in the buffer, or 0. */
  int limit;

  /** Where the text in the buffer ends, perhaps within a line. */
  int filled;

  private boolean exhausted;

  /** The file, if its end is {@linkplain #checkEnd checked}. */
  private Optional<String> checkedFile = Optional.empty();

  /**
   * The header without its line break, if later copies of it are {@linkplain #skipCopiesOf
   * skipped}.
   */
  private byte[] header = {};

  private Optional<String> refusalOfCopies = Optional.empty();

  /** Up to where in the whole text there is known to be no such copy. */
  private long searchedTo;

  /** Where the buffer's first byte lies in the whole text. */
  private long base;

  /** {@code text} starts at {@code position}, and will be read up to about {@code expectedEnd}. */
  TextWindow(InputStream text, long position, long expectedEnd) {
    this.text = text;
    base = position;
    int bytes = Math.clamp(expectedEnd - position, 0, BUFFER_BYTES);
    buffer = new byte[bytes + OVERRUN_BYTES + SLACK_BYTES];
  }

  static boolean startsWithByteOrderMark(byte[] head) {
    return isByteOrderMark(head, 0);
  }

  static boolean isByteOrderMark(byte[] text, int at) {
    int end = at + BYTE_ORDER_MARK_BYTES;
    return text.length >= end
        && Arrays.equals(text, at, end, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK_BYTES);
  }

  /** Where the cursor lies in the whole text. */
  long position() {
    return base + cursor;
  }

  /** Call it first, and only at the start of the whole text. */
  void skipByteOrderMark() throws IOException {
    extend();
    cursor = startsWithByteOrderMark(buffer) ? BYTE_ORDER_MARK_BYTES : 0;
  }

  /**
   * Keeps what follows the text out of its last field. The Ctrl-Z of DOS ends the line, and the
   * zeros that a crash or an unfinished download leaves are refused. Call it before any read.
   */
  void checkEnd(String location) {
    checkedFile = Optional.of(location);
  }

  /** Hands over the lines that begin before {@code end}. */
  void parseLines(long end, LineParser parser, BadRecordLog log) throws IOException {
    while (position() < end && !atEnd()) {
      if (!hasWholeLine()) {
        rejectLongLine(log, LONGEST_LINE);
        continue;
      }
      parseHeldLines(end, parser);
    }
    parser.finish();
  }

  /** The same for those that are whole in the buffer. There must be one. */
  void parseHeldLines(long end, LineParser parser) {
    int last = end - base < limit ? endOfLine((int) (end - base - 1)) : limit;
    parser.parse(buffer, cursor, last, base);
    cursor = last;
  }

  /** Looks out for lines that repeat the header, as where files were joined. */
  void skipCopiesOf(byte[] line) {
    header = line;
  }

  /** The same for a header that may as well be a record: such a line ends the read. */
  void refuseCopiesOf(byte[] line, String refusal) {
    header = line;
    refusalOfCopies = Optional.of(refusal);
  }

  /** Without its line break, or 0 if copies are not looked for. */
  int headerBytes() {
    return header.length;
  }

  /** A parser of this window's lines that is given no copy of the header. */
  LineParser withoutCopies(LineParser parser) {
    if (header.length == 0) {
      return parser;
    }
    return new LineParser() {
      @Override
      public void parse(byte[] text, int start, int end, long offset) {
        for (int line = start; line < end; ) {
          int copy = findHeader(line, end);
          if (copy > line) {
            parser.parse(text, line, copy, offset);
          }
          line = copy < end ? skipCopy(copy) : end;
        }
      }

      @Override
      public void finish() {
        parser.finish();
      }
    };
  }

  /** Skips the whole line at the cursor if it is such a copy. */
  boolean skipRepeatedHeader() {
    boolean repeated = header.length > 0 && isHeader(cursor);
    cursor = repeated ? skipCopy(cursor) : cursor;
    return repeated;
  }

  private int skipCopy(int line) {
    if (refusalOfCopies.isPresent()) {
      throw new BadInputException(refusalOfCopies.get());
    }
    return endOfLine(line);
  }

  /**
   * Where the whole lines ahead end, or the first of them that is a {@linkplain #refuseCopiesOf
   * refused copy}, which would pass for a record.
   */
  int limitOfRecords() {
    if (refusalOfCopies.isEmpty()) {
      return limit;
    } else if (position() >= searchedTo) {
      searchedTo = base + findHeader(cursor, limit);
    }
    return (int) (searchedTo - base);
  }

  /** Whether too little of the line at the cursor is in the buffer to tell. */
  boolean mayBeAtRepeatedHeader() {
    return header.length > 0
        && !exhausted
        && filled - cursor <= header.length + BYTE_ORDER_MARK_BYTES + 1;
  }

  /** Few lines have the header's first letters, so this costs less than a look at each line. */
  private int findHeader(int first, int last) {
    for (int line = first; line < last; ) {
      int letter = ByteSearch.indexOfStart(buffer, line, last, header);
      if (letter >= last) {
        break;
      }
      int mark = letter - BYTE_ORDER_MARK_BYTES;
      int start = mark >= line && isByteOrderMark(buffer, mark) ? mark : letter;
      if ((start == line || buffer[start - 1] == '\n') && isHeader(start)) {
        return start;
      }
      line = endOfLine(letter);
    }
    return last;
  }

  private boolean isHeader(int line) {
    int start =
        buffer[line] < 0 && isByteOrderMark(buffer, line) ? line + BYTE_ORDER_MARK_BYTES : line;
    int end = start + header.length;
    return end < limit
        && (buffer[end] == '\n' || (buffer[end] == '\r' && buffer[end + 1] == '\n'))
        && Arrays.equals(buffer, start, end, header, 0, header.length);
  }

  /** The whole line at the cursor, without its line break. */
  byte[] line() {
    int end = endOfLine(cursor) - 1;
    return Arrays.copyOfRange(
        buffer, cursor, end > cursor && buffer[end - 1] == '\r' ? end - 1 : end);
  }

  boolean atEnd() throws IOException {
    return cursor == filled && !extend();
  }

  /** Whether the line at the cursor is now in the buffer; false only if it is too long. */
  boolean hasWholeLine() throws IOException {
    while (limit <= cursor) {
      if (!extend()) {
        return false;
      }
    }
    return true;
  }

  /** Whether the line at the cursor has a CR that is neither part of its end nor within quotes. */
  boolean lineHasCarriageReturn() throws IOException {
    int end = hasWholeLine() ? endOfLine(cursor) - 2 : filled - 1;
    boolean quoted = false;
    for (int i = cursor; i < end; i++) {
      quoted ^= buffer[i] == '"';
      if (buffer[i] == '\r' && !quoted) {
        return true;
      }
    }
    return false;
  }

  void rejectLongLine(BadRecordLog log, String expected) throws IOException {
    log.addText(position(), expected, buffer, cursor, filled);
    skipLine(Long.MAX_VALUE);
  }

  /** Just after the first newline from an index that is before the limit. */
  int endOfLine(int index) {
    return ByteSearch.indexOf(buffer, index, (byte) '\n') + 1;
  }

  /** Moves to the start of the next line, or gives up somewhere from {@code end} on. */
  void skipLine(long end) throws IOException {
    while (limit <= cursor) {
      cursor = filled;
      if (position() >= end || !extend()) {
        return;
      }
    }
    cursor = endOfLine(cursor);
  }

  /**
   * Drops the text before the cursor and reads more, which changes all indexes. False if there is
   * no more, or no room for it.
   */
  boolean extend() throws IOException {
    if (exhausted || filled - cursor == LONGEST_LINE_BYTES) {
      return false;
    }
    System.arraycopy(buffer, cursor, buffer, 0, filled - cursor);
    filled -= cursor;
    base += cursor;
    cursor = 0;
    int capacity = buffer.length - SLACK_BYTES;
    if (filled == capacity) {
      capacity = Math.min(2 * capacity, LONGEST_LINE_BYTES);
      buffer = Arrays.copyOf(buffer, capacity + SLACK_BYTES);
    }
    int before = filled;
    filled += text.readNBytes(buffer, filled, capacity - filled);
    exhausted = filled < capacity;
    boolean marked = exhausted && checkedFile.isPresent() && replaceEndMarks(checkedFile.get());
    if (exhausted && filled > 0 && buffer[filled - 1] != '\n') {
      buffer[filled++] = '\n';
    }
    limit = filled;
    while (limit > 0 && buffer[limit - 1] != '\n') {
      limit--;
    }
    return filled > before || marked;
  }

  private boolean replaceEndMarks(String location) {
    if (filled > 0 && buffer[filled - 1] == 0) {
      throw new BadInputException(
          location
              + ": it ends in NUL bytes, as a file that was not written to its end does; copy it again, or remove them");
    }
    int end = filled;
    while (end > 0 && buffer[end - 1] == CTRL_Z) {
      buffer[--end] = '\n';
    }
    return end < filled;
  }
}
