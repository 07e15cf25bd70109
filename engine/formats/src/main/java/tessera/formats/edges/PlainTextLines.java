package tessera.formats.edges;

import java.util.Arrays;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.formats.records.ByteMasks;
import tessera.formats.records.LineParser;
import tessera.formats.records.OutputLimits;

/**
 * Turns plain lines of text ids straight into edges, at a third of the cost of records. A line is
 * plain if it is a source and its targets, with one blank between each two, and each begins with a
 * letter or a digit. Any other line goes to the general parser, in its turn, which alone reports
 * bad records.
 */
final class PlainTextLines implements LineParser {
  private static final int BYTE_ORDER_MARK_BYTES = 3;
  private static final int STRIDE = ByteMasks.STRIDE;

  /** While menus are skipped, the text is scanned only so far ahead. */
  private static final int LOOKAHEAD_BYTES = 8 * STRIDE;

  private final boolean rows;
  private final StrayHeaders headers;

  // By unsigned byte: whether an id of a plain line may begin with it, and may end before it.
  private final boolean[] begins = new boolean[256];
  private final boolean[] separates = new boolean[256];

  private final Output.Format outputFormat;
  private final LineParser general;
  private final EdgeReader.TextSink sink;
  private final TextEdges edges = new TextEdges();
  private int count;

  /** Where the text has a blank or a control character. */
  private int[] ends = new int[TextEdges.CAPACITY];

  private int found;

  /** Where the search for more ends goes on, and where the lines end. */
  private int scanned;

  private int limit;
  private final ByteMasks blanks = new ByteMasks();
  private final Menus menus = new Menus();

  /**
   * @param rows whether a line may have any number of targets, and not just one
   * @param headers a line that may be one is not plain
   */
  PlainTextLines(
      boolean rows,
      boolean spacesSeparate,
      boolean onlyUrls,
      int comment,
      StrayHeaders headers,
      Output.Format outputFormat,
      LineParser general,
      EdgeReader.TextSink sink) {
    this.rows = rows;
    this.headers = headers;
    for (int first = '0'; first <= 'z'; first++) {
      begins[first] = Character.isLetterOrDigit(first) && first != comment;
    }
    // NA and NULL are no pages there, and no URL begins so.
    begins['N'] &= !onlyUrls;
    separates['\t'] = true;
    separates[' '] = spacesSeparate;
    this.outputFormat = outputFormat;
    this.general = general;
    this.sink = sink;
    Arrays.fill(edges.weights, 1);
  }

  @Override
  public void parse(byte[] text, int start, int limit, long base) {
    this.limit = limit;
    scanned = start;
    found = 0;
    blanks.findBlanks(text, start, limit);
    int unparsed = start;
    for (int line = start, first = 0, last; line < limit; first = last + 1, line = ends[last] + 1) {
      Menus.Menu menu = skipsMenus() ? menus.of(text, line, end(first)) : null;
      int repeated = menu == null ? 0 : skip(menu, text, first);
      last = lastFieldIfPlain(text, line, first, repeated);
      // A file's first line may be a header that was not announced.
      if (last < 0
          || base + line <= BYTE_ORDER_MARK_BYTES
          || headers.mayBe(text, line, ends[first], ends[Math.min(first + 1, last)], ends[last])) {
        last = first;
        while (text[end(last)] != '\n') {
          last++;
        }
        continue;
      } else if (unparsed < line) {
        flush(text);
        general.parse(text, unparsed, line, base);
      }
      if (menu != null) {
        menus.remember(menu, text, ends, first, last);
        edges.menus[count] = menu.number;
        edges.repeats[count] = repeated;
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

  private boolean skipsMenus() {
    return rows && menus.areWorthwhile();
  }

  /** Takes the ends of the targets that a line repeats from its menu, and returns how many. */
  private int skip(Menus.Menu menu, byte[] text, int first) {
    reserveEnds(first + 1 + menu.capacity());
    int repeated = menu.match(text, limit, ends, first);
    if (found <= first + repeated) {
      found = first + repeated + 1;
      scanned = ends[first + repeated] + 1;
    }
    return repeated;
  }

  /** One of the {@link #ends}. The one before it must not be the last line's newline. */
  private int end(int index) {
    while (index == found) {
      findEnds(skipsMenus() ? Math.min(limit, scanned + LOOKAHEAD_BYTES) : limit);
    }
    return ends[index];
  }

  private void reserveEnds(int length) {
    if (length > ends.length) {
      ends = Arrays.copyOf(ends, 2 * length);
    }
  }

  /**
   * As simdjson does, it writes two places for every stride, and keeps as many as there are. A loop
   * over each id would mispredict its end. It may go on past the limit.
   */
  private void findEnds(int until) {
    int at = scanned & -Long.BYTES;
    int next = found;
    for (long unseen = -1L << (scanned - at); at < until; at += STRIDE, unseen = -1) {
      reserveEnds(next + STRIDE);
      next = addEnds(blanks.from(at) & unseen, at, next);
    }
    scanned = at;
    found = next;
  }

  private int addEnds(long blanks, int at, int found) {
    ends[found] = at + Long.numberOfTrailingZeros(blanks);
    long rest = blanks & (blanks - 1);
    ends[found + 1] = at + Long.numberOfTrailingZeros(rest);
    rest &= rest - 1;
    for (int next = found + 2; rest != 0; rest &= rest - 1) {
      ends[next++] = at + Long.numberOfTrailingZeros(rest);
    }
    return found + Long.bitCount(blanks);
  }

  /** The index in {@link #ends} of the line's newline, or -1 if the line is not plain. */
  private int lastFieldIfPlain(byte[] text, int line, int first, int repeated) {
    int last = first + repeated;
    int end = end(last);
    while (separates[text[end] & 0xff] && begins[text[end + 1] & 0xff]) {
      end = end(++last);
    }
    boolean plain = begins[text[line] & 0xff] && text[end] == '\n' && (rows || last == first + 1);
    boolean ascii = !plain || blanks.isAscii(line, end);
    if (!ascii || end - line > TextEdges.LONGEST_ID_BYTES) {
      for (int field = first, start = line; plain && field <= last; start = ends[field++] + 1) {
        plain =
            ends[field] - start <= TextEdges.LONGEST_ID_BYTES
                && (ascii || canBeWritten(text, start, ends[field]));
      }
    }
    return plain ? last : -1;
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
    int sourceEnd = ends[first];
    if (first == last) {
      edges.targetStarts[count] = TextEdges.NO_TARGET;
      edges.targetEnds[count] = TextEdges.NO_TARGET;
      addSource(text, line, sourceEnd, 1);
    }
    for (int field = first, fitting; field < last; field += fitting) {
      fitting = Math.min(last - field, TextEdges.CAPACITY - count);
      for (int i = 0, at = count; i < fitting; i++) {
        edges.targetStarts[at + i] = ends[field + i] + 1;
        edges.targetEnds[at + i] = ends[field + i + 1];
      }
      addSource(text, line, sourceEnd, fitting);
    }
  }

  /** Completes so many edges. */
  private void addSource(byte[] text, int start, int end, int added) {
    for (int i = count; i < count + added; i++) {
      edges.sourceStarts[i] = start;
      edges.sourceEnds[i] = end;
    }
    count += added;
    if (count == TextEdges.CAPACITY) {
      flush(text);
    }
  }

  private void flush(byte[] text) {
    edges.handTo(sink, text, count);
    Arrays.fill(edges.menus, 0, count, 0);
    count = 0;
  }
}
