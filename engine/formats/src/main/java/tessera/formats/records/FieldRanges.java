package tessera.formats.records;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Where the fields of one line or CSV record lie in a buffer. It is reused for each record. */
final class FieldRanges {
  int[] starts = new int[8];
  int[] ends = new int[8];
  int count;

  /**
   * Whether the fields are surely printable ASCII. The search for their ends shows that for
   * nothing.
   */
  boolean printable;

  void add(int start, int end) {
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
      ends = Arrays.copyOf(ends, 2 * count);
    }
    starts[count] = start;
    ends[count++] = end;
  }

  /** Splits a line at runs of spaces and tabs, and returns where the next line begins. */
  int splitAtBlanks(byte[] text, int lineStart) {
    count = 0;
    printable = true;
    int start = lineStart;
    for (int position = lineStart; ; position++) {
      position =
          printable
              ? ByteSearch.indexOfBelowOrHigh(text, position, ' ' + 1)
              : ByteSearch.indexOfSpaceOrControl(text, position);
      byte found = text[position];
      if (found == ' '
          || found == '\t'
          || found == '\n'
          || (found == '\r' && text[position + 1] == '\n')) {
        if (position > start) {
          add(start, position);
        }
        start = position + 1;
        if (found == '\n') {
          return start;
        }
      } else {
        printable = false;
      }
    }
  }

  /** Splits a line at each tab, so that a field may be empty or have spaces inside it. */
  int splitAtTabs(byte[] text, int lineStart, boolean trim) {
    count = 0;
    printable = true;
    for (int start = lineStart; ; ) {
      int stop = ByteSearch.indexOfBelowOrHigh(text, start, ' ');
      if (text[stop] != '\t' && text[stop] != '\n') {
        printable &= text[stop] == '\r' && text[stop + 1] == '\n';
        stop = ByteSearch.indexOfCsvSyntax(text, stop, (byte) '\t', (byte) '\t');
      }
      int end = text[stop] == '\n' && stop > start && text[stop - 1] == '\r' ? stop - 1 : stop;
      while (trim && start < end && text[start] == ' ') {
        start++;
      }
      while (trim && start < end && text[end - 1] == ' ') {
        end--;
      }
      add(start, end);
      if (text[stop] == '\n') {
        return stop + 1;
      }
      start = stop + 1;
    }
  }

  /** Takes the quotes off a field, in place, if a writer of TSV must have added them. */
  void unquote(byte[] text, int field) {
    starts[field] = unquote(text, starts[field], ends[field], /* always= */ false);
  }

  /**
   * Unquotes a field of TSV in place, so that it ends where it did, and returns its start. DuckDB
   * quotes what has a {@code #}. It and pandas also quote what has a quote, which they double, and
   * Spark puts a backslash before that. The empty string is {@code ""}. No field is well formed in
   * both ways. Spreadsheets quote what has a comma. But a title such as {@code "Heroes"} has quotes
   * of its own, so they stay unless they are around a URL.
   *
   * @param always whether the writer quotes every field
   */
  static int unquote(byte[] text, int start, int end, boolean always) {
    int first = start + 1;
    int last = end - 1;
    if (last < first || text[start] != '"' || text[last] != '"') {
      return start;
    }
    boolean hasQuote = ByteSearch.indexOf(text, first, last, (byte) '"') < last;
    char escape = !hasQuote || escapesAllQuotes(text, first, last, '"') ? '"' : '\\';
    boolean added =
        hasQuote
            ? escapesAllQuotes(text, first, last, escape)
            : always
                || first == last
                || ByteSearch.indexOf(text, first, last, (byte) '#') < last
                || FirstLines.isUrl(
                    new String(text, first, last - first, StandardCharsets.ISO_8859_1));
    if (!added) {
      return start;
    }
    int length = 0;
    for (int at = first; at < last; at++) {
      at += isEscape(text, at, escape) ? 1 : 0;
      text[first + length++] = text[at];
    }
    System.arraycopy(text, first, text, end - length, length);
    // A message may yet show the line.
    Arrays.fill(text, start, end - length, (byte) ' ');
    return end - length;
  }

  private static boolean escapesAllQuotes(byte[] text, int first, int last, char escape) {
    for (int at = first; at < last; at++) {
      if (isEscape(text, at, escape) ? ++at == last : text[at] == '"') {
        return false;
      }
    }
    return true;
  }

  private static boolean isEscape(byte[] text, int at, char escape) {
    return text[at] == escape && (text[at + 1] == '"' || text[at + 1] == escape);
  }

  /** Whether a comment starts as the id {@code #1041} does, with no blank or second sign. */
  static boolean mayStartWithId(byte[] text, int comment) {
    return text[comment + 1] != text[comment] && (text[comment + 1] & 0xff) > ' ';
  }

  /** Forgets empty fields at the end of a line that has more than so many. */
  void dropEmptyBeyond(int fields) {
    while (count > fields && starts[count - 1] == ends[count - 1]) {
      count--;
    }
  }

  List<String> toStrings(byte[] text) {
    return IntStream.range(0, count)
        .mapToObj(i -> new String(text, starts[i], ends[i] - starts[i], StandardCharsets.UTF_8))
        .toList();
  }

  static boolean isNullMarker(byte[] text, int start, int end) {
    return end - start == 2 && text[start] == '\\' && text[start + 1] == 'N';
  }
}
