package tessera.formats.edges;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tessera.formats.records.RecordBatch;

/**
 * Goes through the targets that one field joins, by pointing the record's second column at each in
 * turn. Spaces around a target are no part of it, and an empty one is none.
 */
final class JoinedTargets {
  private final byte[] separator;
  private byte[] text = {};
  private int[] starts = {};
  private int[] ends = {};
  private int record;
  private int next;
  private int end;

  JoinedTargets(String separator) {
    this.separator = separator.getBytes(UTF_8);
  }

  /** Returns false if the record has none. */
  boolean first(RecordBatch batch, int index) {
    text = batch.bytes();
    starts = batch.column(1).starts;
    ends = batch.column(1).ends;
    record = index;
    next = starts[index];
    end = batch.column(1).missing[index] ? next : ends[index];
    return next();
  }

  /** Returns false after the last. */
  boolean next() {
    while (next < end) {
      int start = next;
      int stop = start;
      while (stop < end && !separatesAt(stop)) {
        stop++;
      }
      next = stop + separator.length;
      while (start < stop && text[start] == ' ') {
        start++;
      }
      while (start < stop && text[stop - 1] == ' ') {
        stop--;
      }
      if (start < stop) {
        starts[record] = start;
        ends[record] = stop;
        return true;
      }
    }
    return false;
  }

  private boolean separatesAt(int at) {
    return text[at] == separator[0]
        && Arrays.equals(
            text, at, Math.min(end, at + separator.length), separator, 0, separator.length);
  }
}
