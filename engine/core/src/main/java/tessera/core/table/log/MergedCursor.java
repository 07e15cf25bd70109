package tessera.core.table.log;

import java.util.List;
import tessera.internal.ByteSink;

/** Merges sorted cursors. Records of one key come in the order of their cursors. */
final class MergedCursor extends RecordCursor {
  private final RecordCursor[] sources;

  /** By source: the {@link LogRecord#prefix} of its key. */
  private final long[] prefixes;

  /** A binary heap of the sources that have a record. */
  private final int[] heap;

  private int count;
  private boolean begun;
  private boolean newKey;

  // The present key. It is copied only if the prefix does not hold all of it.
  private long prefix;
  private int length = -1;
  private final ByteSink longKey = new ByteSink(0);

  MergedCursor(List<? extends RecordCursor> sources) {
    this.sources = sources.toArray(RecordCursor[]::new);
    prefixes = new long[sources.size()];
    heap = new int[sources.size()];
  }

  /** Whether the present record is the first of its key. */
  boolean isAtNewKey() {
    return newKey;
  }

  /** Which cursor the present record is from. */
  int source() {
    return heap[0];
  }

  /** Moves to the first record of the next key. */
  boolean nextKey() {
    while (next()) {
      if (newKey) {
        return true;
      }
    }
    return false;
  }

  @Override
  boolean next() {
    if (!begun) {
      begin();
    } else if (count > 0) {
      if (!advance(heap[0])) {
        heap[0] = heap[--count];
      }
      siftDown(0);
    }
    if (count == 0) {
      return false;
    }
    bytes = sources[heap[0]].bytes;
    at = sources[heap[0]].at;
    noteKey(prefixes[heap[0]]);
    return true;
  }

  private void begin() {
    begun = true;
    for (int source = 0; source < sources.length; source++) {
      if (advance(source)) {
        heap[count++] = source;
      }
    }
    for (int place = count / 2 - 1; place >= 0; place--) {
      siftDown(place);
    }
  }

  private void noteKey(long nextPrefix) {
    newKey =
        nextPrefix != prefix
            || keyLength() != length
            || (length > Long.BYTES
                && !LogRecord.sameBytes(bytes, keyAt(), longKey.array(), 0, length));
    prefix = nextPrefix;
    length = keyLength();
    if (newKey && length > Long.BYTES) {
      longKey.truncate(0);
      longKey.write(bytes, keyAt(), length);
    }
  }

  private boolean advance(int source) {
    RecordCursor cursor = sources[source];
    if (!cursor.next()) {
      return false;
    }
    prefixes[source] = LogRecord.prefix(cursor.bytes, cursor.keyAt(), cursor.keyLength());
    return true;
  }

  private void siftDown(int from) {
    int moved = heap[from];
    int place = from;
    for (int child; (child = 2 * place + 1) < count; place = child) {
      if (child + 1 < count && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], moved)) {
        break;
      }
      heap[place] = heap[child];
    }
    heap[place] = moved;
  }

  private boolean precedes(int one, int other) {
    if (prefixes[one] != prefixes[other]) {
      return Long.compareUnsigned(prefixes[one], prefixes[other]) < 0;
    }
    RecordCursor first = sources[one];
    RecordCursor second = sources[other];
    int order =
        LogRecord.compareKey(
            first.bytes, first.at, second.bytes, second.keyAt(), second.keyLength());
    return order < 0 || (order == 0 && one < other);
  }
}
