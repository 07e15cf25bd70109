package tessera.formats.parquet;

import java.util.Arrays;
import org.apache.parquet.io.ParquetDecodingException;
import tessera.protocol.encoding.Bytes;

/**
 * A cursor in Parquet's hybrid of run-length encoding and bit packing. Unlike the library's, it
 * passes over a run in one step.
 */
final class HybridRuns {
  private final byte[] bytes;
  private final int limit;
  private final int width;
  private final int mask;

  /** Where the next run begins. */
  private int next;

  // The current run: what is left of it, and its value, or where the next packed one begins.
  private int left;
  private boolean packed;
  private int repeated;
  private long bit;

  HybridRuns(int width, byte[] encoded) {
    if (width < 0 || width >= Integer.SIZE) {
      throw new ParquetDecodingException("values of " + width + " bits");
    }
    this.width = width;
    mask = (1 << width) - 1;
    limit = encoded.length;
    bytes = Arrays.copyOf(encoded, limit + Long.BYTES);
  }

  /** The next value, which stays the next. */
  int peek() {
    while (left == 0) {
      beginRun();
    }
    return packed ? packedAt(bit) : repeated;
  }

  /** How many of the next values are sure to equal the one that was peeked at; at least one. */
  int alike() {
    return packed ? 1 : left;
  }

  /** Passes over values that are known to be in the run of the one that was peeked at. */
  void advance(int count) {
    left -= count;
    bit += (long) count * width;
  }

  /** Passes over at most so many values while they equal this one, and returns how many. */
  int skipWhile(int value, int most) {
    int count = 0;
    while (count < most && peek() == value) {
      int step = Math.min(alike(), most - count);
      advance(step);
      count += step;
    }
    return count;
  }

  void skip(int count) {
    for (int rest = count, step; rest > 0; rest -= step) {
      peek();
      step = Math.min(left, rest);
      advance(step);
    }
  }

  /** Takes so many values as indexes of a dictionary. */
  void lookUp(float[] dictionary, float[] into, int offset, int count) {
    for (int at = offset, end = offset + count, step; at < end; at += step) {
      int first = peek();
      step = Math.min(left, end - at);
      if (packed) {
        for (int i = 0; i < step; i++) {
          into[at + i] = dictionary[packedAt(bit + (long) i * width)];
        }
      } else {
        Arrays.fill(into, at, at + step, dictionary[first]);
      }
      advance(step);
    }
  }

  private int packedAt(long position) {
    return (int) (Bytes.getLong(bytes, (int) (position >>> 3)) >>> (position & 7)) & mask;
  }

  private void beginRun() {
    long header = 0;
    for (int shift = 0; shift == 0 || bytes[next - 1] < 0; shift += 7) {
      if (next >= limit || shift > Integer.SIZE) {
        throw new ParquetDecodingException("a page has too few levels or indexes");
      }
      header |= (bytes[next++] & 0x7fL) << shift;
    }
    packed = (header & 1) == 1;
    bit = (long) next * Byte.SIZE;
    if (packed) {
      // The last run may be cut short.
      long whole = width == 0 ? Integer.MAX_VALUE : (long) (limit - next) * Byte.SIZE / width;
      left = Math.clamp(Math.min(header / 2 * 8, whole), 0, Integer.MAX_VALUE);
      next = (int) Math.min(limit, next + header / 2 * width);
    } else {
      repeated = packedAt(bit);
      next += Math.ceilDiv(width, Byte.SIZE);
      left = next > limit ? 0 : Math.clamp(header / 2, 0, Integer.MAX_VALUE);
    }
  }
}
