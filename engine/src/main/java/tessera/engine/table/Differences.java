package tessera.engine.table;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves a table of one round as how far each value has moved since the last checkpoint. In a job
 * that converges, every value changes in every round, but in fewer and fewer bits.
 */
final class Differences {
  /** A restore reads the whole segment and all of these. */
  private static final int MOST_IN_A_ROW = 4;

  private static final int SAMPLES = 256;

  private long @Nullable [] saved;
  private int inARow;

  /** Decides, from a sample, whether these values are saved as differences. */
  boolean chosenFor(long[] values, long identity) {
    long[] before = saved;
    long wholeBits = 0;
    long differenceBits = 0;
    for (int at = 0; before != null && at < values.length; at += 1 + values.length / SAMPLES) {
      wholeBits += values[at] == identity ? 0 : length(fold(values[at]));
      differenceBits += 2 + length(fold(values[at] - before[at]));
    }
    boolean chosen = inARow < MOST_IN_A_ROW && 8 * differenceBits < 7 * wholeBits;
    inARow = chosen ? inARow + 1 : 0;
    return chosen;
  }

  /** These values are now what the chain gives. Called before the next segment is asked for. */
  void saved(long[] values) {
    long[] copy = saved == null ? new long[values.length] : saved;
    System.arraycopy(values, 0, copy, 0, values.length);
    saved = copy;
  }

  long bytes() {
    long[] copy = saved;
    return copy == null ? 0 : (long) Long.BYTES * copy.length;
  }

  void write(long[] values, OutputStream stream) throws IOException {
    long[] before = Objects.requireNonNull(saved);
    BitOutput out = new BitOutput(stream, values.length);
    out.writeSized(values.length);
    out.writeFlag(true);
    long[] block = new long[Long.SIZE];
    for (int from = 0; from < values.length; from += Long.SIZE) {
      int count = Math.min(Long.SIZE, values.length - from);
      for (int i = 0; i < count; i++) {
        // Never zero, so that each can have a length of its own.
        block[i] = fold(values[from + i] - before[from + i]) + 1;
      }
      PackedBlock.write(block, count, out);
    }
    out.finish();
  }

  /** Moves the values, and marks those that are then not the identity. */
  static void read(BitInput in, long[] values, long[] present, long identity) throws IOException {
    long[] block = new long[Long.SIZE];
    for (int from = 0; from < values.length; from += Long.SIZE) {
      int count = Math.min(Long.SIZE, values.length - from);
      PackedBlock.read(in, block, count);
      long elements = 0;
      for (int i = 0; i < count; i++) {
        long folded = block[i] - 1;
        values[from + i] += folded >>> 1 ^ -(folded & 1);
        elements |= (values[from + i] == identity ? 0L : 1L) << i;
      }
      present[from / Long.SIZE] = elements;
    }
  }

  private static long fold(long value) {
    return value << 1 ^ value >> 63;
  }

  private static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
