package tessera.formats.edges;

import java.util.Arrays;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.formats.records.LineParser;
import tessera.formats.records.OutputLimits;
import tessera.protocol.encoding.Bytes;

/**
 * Turns plain lines of text ids straight into edges, at a third of the cost of records. A line is
 * plain if it is a source and its targets, with one blank between each two, and each begins with a
 * letter or a digit. Any other line goes to the general parser, in its turn, which alone reports
 * bad records.
 */
final class PlainTextLines implements LineParser {
  private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
  private static final long HIGH_BITS = ~LOW_BITS;
  private static final int BYTE_ORDER_MARK_BYTES = 3;
  private static final int STRIDE = 2 * Long.BYTES;

  private final boolean rows;
  private final boolean spacesSeparate;
  private final int comment;
  private final Output.Format outputFormat;
  private final LineParser general;
  private final EdgeReader.TextSink sink;
  private final TextEdges edges = new TextEdges();
  private int count;

  /** Where the text has a blank or a control character. */
  private int[] ends = new int[TextEdges.CAPACITY];

  private boolean isAscii;

  /**
   * @param rows whether a line may have any number of targets, and not just one
   */
  PlainTextLines(
      boolean rows,
      boolean spacesSeparate,
      int comment,
      Output.Format outputFormat,
      LineParser general,
      EdgeReader.TextSink sink) {
    this.rows = rows;
    this.spacesSeparate = spacesSeparate;
    this.comment = comment;
    this.outputFormat = outputFormat;
    this.general = general;
    this.sink = sink;
    Arrays.fill(edges.weights, 1);
  }

  @Override
  public void parse(byte[] text, int start, int limit, long base) {
    findEnds(text, start, limit);
    int unparsed = start;
    for (int line = start, first = 0, last; line < limit; first = last + 1, line = ends[last] + 1) {
      last = lastFieldIfPlain(text, line, first);
      // A file's first line may be a header that was not announced.
      if (last < 0 || base + line <= BYTE_ORDER_MARK_BYTES) {
        last = first;
        while (text[ends[last]] != '\n') {
          last++;
        }
        continue;
      } else if (unparsed < line) {
        flush(text);
        general.parse(text, unparsed, line, base);
      }
      addEdges(text, line, first, last);
      unparsed = ends[last] + 1;
    }
    flush(text);
    if (unparsed < limit) {
      general.parse(text, unparsed, limit, base);
    }
  }

  @Override
  public void finish() {
    general.finish();
  }

  /**
   * As simdjson does, it writes a place for every stride, and keeps it only if there is one. A loop
   * over each id would mispredict its end. It may go on past the limit.
   */
  private void findEnds(byte[] text, int start, int limit) {
    int found = 0;
    long any = 0;
    for (int at = start; at < limit; at += STRIDE) {
      if (found + STRIDE > ends.length) {
        ends = Arrays.copyOf(ends, 2 * ends.length);
      }
      long first = Bytes.getLong(text, at);
      long second = Bytes.getLong(text, at + Long.BYTES);
      any |= first | second;
      long both = blanksIn(first) >>> 7 | blanksIn(second) >>> 3;
      if (Long.bitCount(both) > 1) {
        found = addEnds(blanksIn(second), at + Long.BYTES, addEnds(blanksIn(first), at, found));
      } else {
        int bit = Long.numberOfTrailingZeros(both);
        ends[found] = at + (bit >>> 3) + 2 * (bit & 4);
        found += Long.bitCount(both);
      }
    }
    isAscii = (any & HIGH_BITS) == 0;
  }

  /** Sets the high bit of each byte that is a space or below. */
  private static long blanksIn(long word) {
    return ~((word & LOW_BITS) + 0x5f5f5f5f5f5f5f5fL | word) & HIGH_BITS;
  }

  private int addEnds(long blanks, int at, int before) {
    int found = before;
    for (long rest = blanks; rest != 0; rest &= rest - 1) {
      ends[found++] = at + (Long.numberOfTrailingZeros(rest) >>> 3);
    }
    return found;
  }

  /** The index in {@link #ends} of the line's newline, or -1 if the line is not plain. */
  private int lastFieldIfPlain(byte[] text, int line, int first) {
    for (int field = first, start = line; ; start = ends[field++] + 1) {
      int end = ends[field];
      if (end - start > TextEdges.LONGEST_ID_BYTES
          || !isLetterOrDigit(text[start])
          || text[start] == comment
          || !(isAscii || canBeWritten(text, start, end))) {
        return -1;
      } else if (text[end] == '\n') {
        return rows || field == first + 1 ? field : -1;
      } else if (text[end] != '\t' && !(text[end] == ' ' && spacesSeparate)) {
        return -1;
      }
    }
  }

  private static boolean isLetterOrDigit(byte first) {
    return Integer.compareUnsigned((first | 0x20) - 'a', 26) < 0 || Digits.isDigit(first);
  }

  private boolean canBeWritten(byte[] text, int start, int end) {
    try {
      OutputLimits.require(outputFormat, text, start, end);
      return true;
    } catch (BadRecordException _) {
      return false;
    }
  }

  private void addEdges(byte[] text, int line, int first, int last) {
    if (first == last) {
      add(text, line, ends[first], TextEdges.NO_TARGET, TextEdges.NO_TARGET);
    }
    for (int field = first; field < last; field++) {
      add(text, line, ends[first], ends[field] + 1, ends[field + 1]);
    }
  }

  private void add(byte[] text, int sourceStart, int sourceEnd, int targetStart, int targetEnd) {
    edges.sourceStarts[count] = sourceStart;
    edges.sourceEnds[count] = sourceEnd;
    edges.targetStarts[count] = targetStart;
    edges.targetEnds[count] = targetEnd;
    if (++count == TextEdges.CAPACITY) {
      flush(text);
    }
  }

  private void flush(byte[] text) {
    edges.handTo(sink, text, count);
    count = 0;
  }
}
