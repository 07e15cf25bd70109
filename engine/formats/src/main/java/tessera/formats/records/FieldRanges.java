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
    int start = lineStart;
    for (int position = lineStart; ; position++) {
      position = ByteSearch.indexOfSpaceOrControl(text, position);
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
      }
    }
  }

  /** Splits a line at each tab, so that a field may be empty or have spaces inside it. */
  int splitAtTabs(byte[] text, int lineStart, boolean trim) {
    count = 0;
    int newline = ByteSearch.indexOf(text, lineStart, (byte) '\n');
    int lineEnd = newline > lineStart && text[newline - 1] == '\r' ? newline - 1 : newline;
    for (int start = lineStart; start <= lineEnd; ) {
      int tab = Math.min(lineEnd, ByteSearch.indexOf(text, start, lineEnd, (byte) '\t'));
      int end = tab;
      while (trim && start < end && text[start] == ' ') {
        start++;
      }
      while (trim && start < end && text[end - 1] == ' ') {
        end--;
      }
      add(start, end);
      start = tab + 1;
    }
    return newline + 1;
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
