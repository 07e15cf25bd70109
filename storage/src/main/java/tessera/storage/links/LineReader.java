package tessera.storage.links;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Feeds a parser whole lines, through a buffer small enough to stay in the processor's cache. */
final class LineReader {
  private static final int BUFFER_BYTES = 1 << 17;
  private static final int LONGEST_LINE_BYTES = 1 << 24;

  /** How far to read past a split's end at first, for the rest of its last line. */
  private static final int OVERRUN_BYTES = 256;

  /** Room after the text for a missing last newline, and for the parser's wide loads. */
  private static final int SLACK_BYTES = 1 + LineParser.LOOKAHEAD_BYTES;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream text;
  private final long end;
  private byte[] buffer;
  private int filled;
  private boolean exhausted;

  /** Where the buffer's first byte lies in the whole text. */
  private long position;

  /** Reads the lines that begin before {@code end}; {@code text} starts at {@code position}. */
  LineReader(InputStream text, long position, long end) {
    this.text = text;
    this.position = position;
    this.end = end;
    this.buffer =
        new byte[(int) Math.min(BUFFER_BYTES, end - position) + OVERRUN_BYTES + SLACK_BYTES];
  }

  void read(boolean skipFirstLine, LineParser parser) throws IOException, MalformedLine {
    fill();
    int start = skipFirstLine ? skipLine() : 0;
    if (!skipFirstLine) {
      blankByteOrderMark();
    }
    while (position + start < end && start < filled) {
      int limit = endOfLines(start);
      parser.parse(buffer, start, limit, position);
      discard(limit);
      start = 0;
      if (position < end) {
        fill();
      }
    }
    parser.flush();
  }

  /** Returns where the next line begins in the buffer. */
  private int skipLine() throws IOException, MalformedLine {
    while (filled > 0 && position < end) {
      for (int i = 0; i < filled; i++) {
        if (buffer[i] == '\n') {
          if (i + 1 < filled) {
            return i + 1;
          }
          refill();
          return 0;
        }
      }
      refill();
    }
    return 0;
  }

  private void refill() throws IOException, MalformedLine {
    discard(filled);
    fill();
  }

  private void blankByteOrderMark() {
    int length = BYTE_ORDER_MARK.length;
    if (Arrays.equals(buffer, 0, length, BYTE_ORDER_MARK, 0, length)) {
      Arrays.fill(buffer, 0, length, (byte) ' ');
    }
  }

  /** Just after the last whole line in the buffer that is this split's, or start if none is. */
  private int endOfLines(int start) {
    for (long i = end - position - 1; i < filled; i++) {
      if (buffer[(int) i] == '\n') {
        return (int) i + 1;
      }
    }
    int limit = filled;
    while (limit > start && buffer[limit - 1] != '\n') {
      limit--;
    }
    return limit;
  }

  /** Drops bytes from the front, or grows the buffer if one line fills it. */
  private void discard(int bytes) throws MalformedLine {
    if (bytes == 0 && filled >= buffer.length - SLACK_BYTES) {
      if (filled > LONGEST_LINE_BYTES) {
        throw new MalformedLine("a line of at most 16 MiB", buffer, 0, position);
      }
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    System.arraycopy(buffer, bytes, buffer, 0, filled - bytes);
    filled -= bytes;
    position += bytes;
  }

  private void fill() throws IOException {
    if (exhausted) {
      return;
    }
    int wanted = buffer.length - SLACK_BYTES - filled;
    int count = text.readNBytes(buffer, filled, wanted);
    filled += count;
    exhausted = count < wanted;
    if (exhausted && filled > 0 && buffer[filled - 1] != '\n') {
      buffer[filled++] = '\n';
    }
  }
}
