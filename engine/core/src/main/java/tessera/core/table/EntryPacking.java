package tessera.core.table;

import java.nio.ByteBuffer;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * How the entries of a message of numbers are packed. Keys are offsets from the least key, and the
 * other longs from the least of those, each in as few whole bytes as the greatest offset needs
 * (frame-of-reference coding). So a count of 1 takes no bytes, and a vertex's id three or four.
 *
 * @param stride how many longs an entry has, its key included
 */
public record EntryPacking(
    int stride, long leastKey, int keyBytes, long leastValue, int valueBytes) {
  public static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /** Every long is written whole, so packing may overwrite this many bytes after an entry. */
  public static final int OVERRUN_BYTES = Long.BYTES;

  /** The tightest packing of the entries at the front of an array. */
  public static EntryPacking of(long[] entries, int count, int stride) {
    long leastKey = Long.MAX_VALUE;
    long greatestKey = Long.MIN_VALUE;
    long least = stride == 1 ? 0 : entries[1];
    long greatest = least;
    for (int at = 0; at < count * stride; at += stride) {
      leastKey = Math.min(leastKey, entries[at]);
      greatestKey = Math.max(greatestKey, entries[at]);
      if (stride == 2) {
        least = Math.min(least, entries[at + 1]);
        greatest = Math.max(greatest, entries[at + 1]);
      } else {
        for (int i = 1; i < stride; i++) {
          least = Math.min(least, entries[at + i]);
          greatest = Math.max(greatest, entries[at + i]);
        }
      }
    }
    int keyBytes = Math.max(1, bytesFor(greatestKey - leastKey));
    return new EntryPacking(stride, leastKey, keyBytes, least, bytesFor(greatest - least));
  }

  private static int bytesFor(long unsigned) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsigned), Byte.SIZE);
  }

  static EntryPacking read(ByteBuffer in, int stride) {
    int at = ShuffleMessages.skip(in, HEADER_BYTES);
    byte[] bytes = in.array();
    int keyBytes = bytes[at] & 0xf;
    int valueBytes = bytes[at] >> 4 & 0xf;
    if (keyBytes == 0 || keyBytes > Long.BYTES || valueBytes > Long.BYTES) {
      throw new WireException("a message has no known packing");
    }
    long leastKey = Bytes.getLong(bytes, at + 1);
    return new EntryPacking(
        stride, leastKey, keyBytes, Bytes.getLong(bytes, at + 1 + Long.BYTES), valueBytes);
  }

  public void write(ByteBuffer out) {
    out.put((byte) (valueBytes << 4 | keyBytes)).putLong(leastKey).putLong(leastValue);
  }

  public int entryBytes() {
    return keyBytes + (stride - 1) * valueBytes;
  }

  /** Packs each entry at the end of its bin, and moves that end on. */
  public void scatter(long[] entries, int count, int[] binOfEach, int[] ends, byte[] into) {
    int entryBytes = entryBytes();
    for (int i = 0, at = 0; i < count; i++, at += stride) {
      int to = ends[binOfEach[i]];
      ends[binOfEach[i]] = to + entryBytes;
      Bytes.putLong(into, to, entries[at] - leastKey);
      to += keyBytes;
      if (stride == 2) {
        Bytes.putLong(into, to, entries[at + 1] - leastValue);
      } else {
        for (int element = 1; element < stride; element++, to += valueBytes) {
          Bytes.putLong(into, to, entries[at + element] - leastValue);
        }
      }
    }
  }

  /** Reads the long that ends with each field, which the header makes safe for the first ones. */
  void unpack(byte[] packed, int from, int count, long[] entries) {
    int keyShift = Long.SIZE - Byte.SIZE * keyBytes;
    int valueShift = Long.SIZE - Byte.SIZE * valueBytes;
    long valueMask = valueBytes == 0 ? 0 : -1;
    int next = from - Long.BYTES;
    for (int at = 0; at < count * stride; at += stride) {
      next += keyBytes;
      entries[at] = leastKey + (Bytes.getLong(packed, next) >>> keyShift);
      if (stride == 2) {
        next += valueBytes;
        entries[at + 1] = leastValue + (Bytes.getLong(packed, next) >>> valueShift & valueMask);
      } else {
        for (int i = 1; i < stride; i++) {
          next += valueBytes;
          entries[at + i] = leastValue + (Bytes.getLong(packed, next) >>> valueShift & valueMask);
        }
      }
    }
  }
}
