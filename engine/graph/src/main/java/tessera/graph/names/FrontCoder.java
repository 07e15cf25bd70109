package tessera.graph.names;

import tessera.formats.records.ShortStrings;
import tessera.internal.ByteSink;

/**
 * Builds a block of front-coded keys. Each entry is the length of the prefix that its key shares
 * with the one before, the length of the rest, and the rest. A length takes one byte below 128, and
 * otherwise two. {@link ByteString#readNext} reads them.
 */
final class FrontCoder {
  final ByteSink bytes = new ByteSink(0);

  private int count;

  /** The length that is written at an index. */
  static int lengthAt(byte[] entries, int at) {
    int first = entries[at];
    return first >= 0 ? first : (first & 0x7f) << 8 | (entries[at + 1] & 0xff);
  }

  /** How many bytes a length takes. */
  static int sizeOf(int length) {
    return length > Byte.MAX_VALUE ? 2 : 1;
  }

  /** Adds a key that shares so many bytes with the one before. */
  void add(byte[] key, int start, int end, int shared) {
    int rest = end - start - shared;
    int at = bytes.reserve(2 * Short.BYTES + rest + ShortStrings.PADDING);
    at = writeLengths(shared, rest, bytes.array(), at);
    ShortStrings.copy(key, start + shared, bytes.array(), at, rest);
    bytes.truncate(at + rest);
    count++;
  }

  int count() {
    return count;
  }

  void clear() {
    bytes.clear();
    count = 0;
  }

  /** Writes the start of an entry, and returns where its rest goes. */
  static int writeLengths(int shared, int rest, byte[] entries, int at) {
    return writeLength(rest, entries, writeLength(shared, entries, at));
  }

  private static int writeLength(int value, byte[] entries, int start) {
    int at = start;
    if (value > Byte.MAX_VALUE) {
      entries[at++] = (byte) (value >>> 8 | 0x80);
    }
    entries[at] = (byte) value;
    return at + 1;
  }
}
