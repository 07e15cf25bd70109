package tessera.core.table.mail;

import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * Frame-of-reference coding of some messages. A run is their count, and then for each column its
 * least value, a shift, a width in bytes, and each value's shifted difference from the least.
 * Values are moved as whole longs, so an array needs {@link #SLACK_BYTES} after a run.
 */
final class RunPacking {
  static final int SLACK_BYTES = Long.BYTES;
  private static final int COLUMN_HEADER_BYTES = Long.BYTES + 2;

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
    int bytes = Long.BYTES - Long.numberOfLeadingZeros((most - least) >>> shift) / Byte.SIZE;
    Bytes.putLong(out, start, least);
    out[start + Long.BYTES] = (byte) shift;
    out[start + Long.BYTES + 1] = (byte) bytes;
    int at = start + COLUMN_HEADER_BYTES;
    for (int i = from; i < to; i += stride, at += bytes) {
      Bytes.putLong(out, at, (values[i] - least) >>> shift);
    }
    return at;
  }

  /** How many messages the run has. */
  static int count(byte[] in, int start) {
    return Bytes.getInt(in, start);
  }

  /** Where the run ends. Throws if it is malformed, or goes past the limit. */
  static int checkedEnd(byte[] in, int start, int limit, int stride) {
    int at = start + Integer.BYTES;
    int count = at > limit ? 0 : count(in, start);
    boolean sound = count > 0 && count <= MessageBatches.MAX_LONGS / stride;
    for (int column = 0; sound && column < stride; column++) {
      at += COLUMN_HEADER_BYTES;
      int bytes = at > limit ? -1 : in[at - 1];
      at += count * bytes;
      sound = bytes >= 0 && bytes <= Long.BYTES && at <= limit;
    }
    if (!sound) {
      throw new WireException("a run of messages is malformed");
    }
    return at;
  }

  /** Unpacks a run into an array from an index on, and returns where the run ends. */
  static int unpack(byte[] in, int start, int stride, long[] messages, int from) {
    int to = from + count(in, start) * stride;
    int at = start + Integer.BYTES;
    for (int column = 0; column < stride; column++) {
      long least = Bytes.getLong(in, at);
      int shift = in[at + Long.BYTES];
      int bytes = in[at + Long.BYTES + 1];
      long mask = bytes == 0 ? 0 : -1L >>> (-bytes * Byte.SIZE);
      at += COLUMN_HEADER_BYTES;
      for (int i = from + column; i < to; i += stride, at += bytes) {
        messages[i] = least + ((Bytes.getLong(in, at) & mask) << shift);
      }
    }
    return at;
  }
}
