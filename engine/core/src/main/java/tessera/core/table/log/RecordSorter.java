package tessera.core.table.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import tessera.internal.ByteSink;

/**
 * An external merge sort of {@link LogRecord}s by key, with one buffer of bounded size. Records of
 * one key keep their order.
 */
final class RecordSorter implements AutoCloseable {
  // Records are sorted as longs: four bytes of the key, how many it has left, and the place.
  private static final int DIGIT_BYTES = 4;
  private static final int PLACE_BITS = 29;
  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
  private static final int GOES_ON = DIGIT_BYTES + 1;

  /** Part of the order, in which all keys agree up to a depth. */
  private record Range(int from, int to, int depth) {}

  private final TableMemory memory;
  private final int bufferBytes;

  /** The oldest first. Here a run's age is how often its records have been merged. */
  private final List<Run> runs = new ArrayList<>();

  private ByteSink buffer;
  private int count;
  private long addedBytes;

  RecordSorter(TableMemory memory) {
    this(memory, memory.sortBytes(), 0);
  }

  RecordSorter(TableMemory memory, int bufferBytes, long expectedBytes) {
    this.memory = memory;
    this.bufferBytes = bufferBytes;
    buffer = new ByteSink((int) Math.min(bufferBytes, expectedBytes));
  }

  long addedBytes() {
    return addedBytes;
  }

  /** Copies a record. */
  void add(byte[] bytes, int at) {
    int size = LogRecord.size(bytes, at);
    makeRoom(size);
    buffer.write(bytes, at, size);
  }

  void add(int state, byte[] key, int keyAt, int keyLength, byte[] value, int at, int length) {
    makeRoom(LogRecord.sizeFor(keyLength, length));
    LogRecord.write(buffer, state, key, keyAt, keyLength, value, at, length);
  }

  private void makeRoom(int size) {
    if (buffer.length() + (long) size + (long) Long.BYTES * count > bufferBytes) {
      writeBuffer();
    }
    count++;
    addedBytes += size;
  }

  /** Moves all its records to the disk, and frees the buffer. */
  void spill() {
    writeBuffer();
    buffer = new ByteSink(0);
  }

  /** Nothing may be added afterwards. */
  MergedCursor sorted() {
    while (runs.size() > fanIn()) {
      mergeFrom(Math.max(fanIn() - 1, runs.size() - fanIn()));
    }
    List<RecordCursor> all = new ArrayList<>(runs.stream().map(RunCursor::new).toList());
    all.add(sortBuffer());
    return new MergedCursor(all);
  }

  /** Deletes its files. */
  @Override
  public void close() {
    runs.forEach(Run::release);
    runs.clear();
  }

  private void writeBuffer() {
    if (count == 0) {
      return;
    }
    write(sortBuffer(), 0);
    buffer.truncate(0);
    count = 0;
    // As a counter carries.
    for (int from;
        (from = runs.size() - fanIn()) >= 0
            && runs.get(from).firstAge <= runs.getLast().firstAge; ) {
      mergeFrom(from);
    }
  }

  private int fanIn() {
    return memory.fanIn(Run.largestBlockOf(runs));
  }

  /** Merges the runs from this one on. */
  private void mergeFrom(int from) {
    List<Run> merged = List.copyOf(runs.subList(from, runs.size()));
    write(
        new MergedCursor(merged.stream().map(RunCursor::new).toList()),
        merged.getFirst().firstAge + 1);
    runs.removeAll(merged);
    merged.forEach(Run::release);
  }

  private void write(RecordCursor records, long age) {
    runs.add(new Run(memory, RunFiles.Kind.PENDING, age, age));
    RunWriter writer = new RunWriter(runs.getLast(), memory, /* filtered= */ false);
    while (records.next()) {
      writer.add(records.bytes, records.at);
    }
    writer.finish();
  }

  private RecordCursor sortBuffer() {
    byte[] records = buffer.array();
    long[] order = new long[count];
    for (int i = 0, at = 0; i < count; i++, at += LogRecord.size(records, at)) {
      order[i] = at;
    }
    Deque<Range> unsorted = new ArrayDeque<>();
    if (count > 1) {
      unsorted.add(new Range(0, count, 0));
    }
    while (!unsorted.isEmpty()) {
      sortByNextDigit(records, order, unsorted.removeLast(), unsorted);
    }
    return new RecordCursor() {
      private int done;

      @Override
      boolean next() {
        if (done == order.length) {
          return false;
        }
        bytes = records;
        at = placeOf(order[done++]);
        return true;
      }
    };
  }

  /** Leaves the ranges whose keys are still tied to be sorted further. */
  private static void sortByNextDigit(
      byte[] records, long[] order, Range range, Deque<Range> unsorted) {
    int depth = commonLength(records, order, range);
    for (int i = range.from; i < range.to; i++) {
      int at = placeOf(order[i]);
      int left = LogRecord.keyLength(records, at) - depth;
      long digit = LogRecord.prefix(records, LogRecord.keyAt(records, at) + depth, left);
      order[i] =
          ((digit ^ Long.MIN_VALUE) & (-1L << Integer.SIZE))
              | ((long) Math.min(left, GOES_ON) << PLACE_BITS)
              | at;
    }
    Arrays.sort(order, range.from, range.to);
    for (int from = range.from, to; from < range.to; from = to) {
      to = from + 1;
      while (to < range.to && order[to] >>> PLACE_BITS == order[from] >>> PLACE_BITS) {
        to++;
      }
      if (to - from > 1 && (int) order[from] >>> PLACE_BITS == GOES_ON) {
        unsorted.add(new Range(from, to, depth + DIGIT_BYTES));
      }
    }
  }

  /** How many bytes all the range's keys begin with. */
  private static int commonLength(byte[] records, long[] order, Range range) {
    int first = LogRecord.keyAt(records, placeOf(order[range.from])) + range.depth;
    int common = LogRecord.keyLength(records, placeOf(order[range.from])) - range.depth;
    for (int i = range.from + 1; i < range.to && common > 0; i++) {
      int key = LogRecord.keyAt(records, placeOf(order[i])) + range.depth;
      common = Math.min(common, LogRecord.keyLength(records, placeOf(order[i])) - range.depth);
      int differs = Arrays.mismatch(records, first, first + common, records, key, key + common);
      common = differs < 0 ? common : differs;
    }
    return range.depth + common;
  }

  private static int placeOf(long entry) {
    return (int) (entry & PLACE_MASK);
  }
}
