package tessera.core.table;

import java.nio.ByteBuffer;
import tessera.core.table.primitive.LongCopies;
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
    long leastKey = entries[0];
    long greatestKey = leastKey;
    long least = stride == 1 ? 0 : entries[1];
    long greatest = least;
    // Once a range needs every byte, as one of hashes or of doubles soon does, the rest is not
    // read.
    for (int at = 0; at < count * stride && !needsEveryByte(greatestKey - leastKey); at += stride) {
      leastKey = Math.min(leastKey, entries[at]);
      greatestKey = Math.max(greatestKey, entries[at]);
    }
    if (stride == 2) {
      for (int at = 1; at < 2 * count; at += 2) {
        least = Math.min(least, entries[at]);
        greatest = Math.max(greatest, entries[at]);
      }
    } else {
      for (int at = 0; at < count * stride && !needsEveryByte(greatest - least); at += stride) {
        for (int i = 1; i < stride; i++) {
          least = Math.min(least, entries[at + i]);
          greatest = Math.max(greatest, entries[at + i]);
        }
      }
    }
    int keyBytes = Math.max(1, bytesFor(greatestKey - leastKey));
    long base = needsEveryByte(greatest - least) ? 0 : least;
    return new EntryPacking(stride, leastKey, keyBytes, base, bytesFor(greatest - least));
  }

  private static boolean needsEveryByte(long unsigned) {
    return unsigned >>> (Long.SIZE - Byte.SIZE) != 0;
  }

  /** Whether values are packed as they are, and so can be copied in bulk. */
  private boolean hasPlainValues() {
    return valueBytes == Long.BYTES && leastValue == 0;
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
    if (stride == 2) {
      scatterPairs(entries, count, binOfEach, ends, into);
      return;
    }
    int entryBytes = entryBytes();
    for (int i = 0, at = 0; i < count; i++, at += stride) {
      int to = ends[binOfEach[i]];
      ends[binOfEach[i]] = to + entryBytes;
      Bytes.putLong(into, to, entries[at] - leastKey);
      to += keyBytes;
      if (hasPlainValues()) {
        LongCopies.toBytes(entries, at + 1, into, to, stride - 1);
      } else {
        for (int element = 1; element < stride; element++, to += valueBytes) {
          Bytes.putLong(into, to, entries[at + element] - leastValue);
        }
      }
    }
  }

  private void scatterPairs(long[] entries, int count, int[] binOfEach, int[] ends, byte[] into) {
    int entryBytes = entryBytes();
    for (int i = 0; i < count; i++) {
      int to = ends[binOfEach[i]];
      ends[binOfEach[i]] = to + entryBytes;
      Bytes.putLong(into, to, entries[2 * i] - leastKey);
      Bytes.putLong(into, to + keyBytes, entries[2 * i + 1] - leastValue);
    }
  }

  /** Reads the long that ends with each field, which the header makes safe for the first ones. */
  void unpack(byte[] packed, int from, int count, long[] entries) {
    int keyShift = Long.SIZE - Byte.SIZE * keyBytes;
    int valueShift = Long.SIZE - Byte.SIZE * valueBytes;
    long valueMask = valueBytes == 0 ? 0 : -1;
    int next = from - Long.BYTES;
    if (stride == 2) {
      for (int at = 0; at < 2 * count; at += 2) {
        entries[at] = leastKey + (Bytes.getLong(packed, next + keyBytes) >>> keyShift);
        next += keyBytes + valueBytes;
        entries[at + 1] = leastValue + ((Bytes.getLong(packed, next) >>> valueShift) & valueMask);
      }
      return;
    }
    for (int at = 0; at < count * stride; at += stride) {
      next += keyBytes;
      entries[at] = leastKey + (Bytes.getLong(packed, next) >>> keyShift);
      if (hasPlainValues()) {
        LongCopies.fromBytes(packed, next + Long.BYTES, entries, at + 1, stride - 1);
        next += (stride - 1) * Long.BYTES;
      } else {
        for (int i = 1; i < stride; i++) {
          next += valueBytes;
          entries[at + i] = leastValue + (Bytes.getLong(packed, next) >>> valueShift & valueMask);
        }
      }
    }
  }
}
