package tessera.formats.vectors;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Row;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;
import tessera.internal.ByteSink;
import tessera.protocol.rows.TypedLines;

/**
 * The user's ids for some consecutive points, in the type that they came in.
 *
 * @param numbers the ids, or if those are text, where each ends in it
 */
record IdBlock(Row.Type type, long[] numbers, byte[] text) {
  /** Collects up to a fixed number of ids, again and again. */
  static final class Builder {
    final Row.Type type;
    final long[] numbers;
    final ByteSink text = new ByteSink(0);
    int count;

    Builder(ValueType type, int capacity) {
      this.type = type.rowType();
      numbers = new long[capacity];
    }

    /** Takes the next id from the batch's first column. Without a batch, it is the number. */
    void add(long number, @Nullable RecordBatch batch, int record) {
      if (batch == null) {
        numbers[count++] = number;
        return;
      }
      RecordBatch.Column ids = batch.column(0);
      if (type == Row.Type.TEXT) {
        text.write(batch.bytes(), ids.starts[record], ids.ends[record] - ids.starts[record]);
        numbers[count++] = text.length();
      } else {
        numbers[count++] =
            ids.type == ValueType.REAL ? ids.wholeNumber(record) : ids.integers[record];
      }
    }

    /** Valid until it is cleared. */
    IdBlock block() {
      return new IdBlock(type, numbers, text.array());
    }

    void clear() {
      text.truncate(0);
      count = 0;
    }
  }

  Output.Lines write(Output.Lines lines, int at) {
    return type == Row.Type.TEXT
        ? lines.add(text, startOf(at), (int) numbers[at] - startOf(at))
        : TypedLines.addTo(lines, type, numbers[at]);
  }

  /** An id as bytes whose unsigned order is that of the ids. */
  byte[] sortable(int at) {
    return type == Row.Type.TEXT
        ? Arrays.copyOfRange(text, startOf(at), (int) numbers[at])
        : ByteBuffer.allocate(Long.BYTES).putLong(numbers[at] ^ signOf(type)).array();
  }

  /** The block of one id that {@link #sortable} gave. */
  static IdBlock of(Row.Type type, byte[] sortable) {
    long number =
        type == Row.Type.TEXT
            ? sortable.length
            : ByteBuffer.wrap(sortable).getLong() ^ signOf(type);
    return new IdBlock(type, new long[] {number}, sortable);
  }

  int startOf(int at) {
    return at == 0 ? 0 : (int) numbers[at - 1];
  }

  private static long signOf(Row.Type type) {
    return type == Row.Type.UINT64 ? 0 : Long.MIN_VALUE;
  }
}
