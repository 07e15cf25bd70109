package tessera.core.table.mail;

import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * Frame-of-reference coding of some messages. A run is their count, and then for each column its
 * least and greatest values, a shift, and each value's shifted difference from the least. Values
 * are moved as whole longs, so an array needs {@link #SLACK_BYTES} after a run.
 */
final class RunPacking {
  static final int SLACK_BYTES = Long.BYTES;
  private static final int COLUMN_HEADER_BYTES = 2 * Long.BYTES + 1;

  private RunPacking() {}

  /** The most longs in a run, which is a whole number of messages. */
  static int maxLongs(int stride) {
    return MessageBatches.MAX_LONGS / stride * stride;
  }

  static int maxBytes(int longs, int stride) {
    return Integer.BYTES + stride * COLUMN_HEADER_BYTES + longs * Long.BYTES + SLACK_BYTES;
  }

  /** Packs one or more messages, and returns where the run ends. */
  static int pack(long[] messages, int from, int to, int stride, byte[] out, int start) {
    Bytes.putInt(out, start, (to - from) / stride);
    int at = start + Integer.BYTES;
    for (int column = 0; column < stride; column++) {
      at = packColumn(messages, from + column, to, stride, out, at);
    }
    return at;
  }

  private static int packColumn(
      long[] values, int from, int to, int stride, byte[] out, int start) {
    long first = values[from];
    long least = first;
    long most = first;
    long varying = 0;
    for (int i = from; i < to; i += stride) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
      varying |= values[i] ^ first;
    }
    // Small whole numbers that are held as doubles end in many zeros.
    int shift = Long.numberOfTrailingZeros(varying) % Long.SIZE;

    Bytes.putLong(out, start, least);
    Bytes.putLong(out, start + Long.BYTES, most);
    out[start + 2 * Long.BYTES] = (byte) shift;
    int bytes = widthOf(out, start);
    int at = start + COLUMN_HEADER_BYTES;
    for (int i = from; i < to; i += stride, at += bytes) {
      Bytes.putLong(out, at, (values[i] - least) >>> shift);
    }
    return at;
  }

  /** How many bytes each value takes in the column that starts here. */
  private static int widthOf(byte[] in, int at) {
    long range = Bytes.getLong(in, at + Long.BYTES) - Bytes.getLong(in, at);
    return Long.BYTES - Long.numberOfLeadingZeros(range >>> in[at + 2 * Long.BYTES]) / Byte.SIZE;
  }

  /** How many messages the run has. */
  static int count(byte[] in, int start) {
    return Bytes.getInt(in, start);
  }

  /**
   * Widens the bounds to the run, and returns where it ends. Throws if it is malformed, or goes
   * past the limit.
   */
  static int checkedEnd(byte[] in, int start, int limit, int stride, ColumnBounds bounds) {
    int at = start + Integer.BYTES;
    int count = at > limit ? 0 : count(in, start);
    boolean sound = count > 0 && count <= MessageBatches.MAX_LONGS / stride;
    for (int column = 0; sound && column < stride; column++) {
      sound = at + COLUMN_HEADER_BYTES <= limit;
      if (sound) {
        bounds.add(
            column,
            Bytes.getLong(in, at),
            Bytes.getLong(in, at + Long.BYTES),
            in[at + 2 * Long.BYTES]);
        at += COLUMN_HEADER_BYTES + count * widthOf(in, at);
      }
    }
    if (!sound || at > limit) {
      throw new WireException("a run of messages is malformed");
    }
    return at;
  }

  static int firstColumn(int start) {
    return start + Integer.BYTES;
  }

  /** Unpacks runs as they were. */
  static Unpacker unpacker(int stride) {
    return (in, start, messages) -> {
      int count = count(in, start);
      int at = firstColumn(start);
      for (int column = 0; column < stride; column++) {
        Values values = new Values(in, at, count);
        for (int i = 0; i < count; i++) {
          messages[i * stride + column] = values.get(i);
        }
        at = values.end;
      }
      return at;
    };
  }

  @FunctionalInterface
  interface Unpacker {
    /** Unpacks a run to the start of an array, and returns where the run ends. */
    int unpack(byte[] in, int start, long[] into);
  }

  /** One column of a run. */
  static final class Values {
    final int end;
    private final byte[] in;
    private final int first;
    private final int bytes;
    private final int shift;
    private final long least;
    private final long mask;

    Values(byte[] in, int at, int count) {
      this.in = in;
      first = at + COLUMN_HEADER_BYTES;
      bytes = widthOf(in, at);
      shift = in[at + 2 * Long.BYTES];
      least = Bytes.getLong(in, at);
      mask = bytes == 0 ? 0 : -1L >>> (-bytes * Byte.SIZE);
      end = first + count * bytes;
    }

    long get(int index) {
      return least + ((Bytes.getLong(in, first + index * bytes) & mask) << shift);
    }
  }
}
