package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.internal.Varints;

/**
 * Builds a block of front-coded keys. Each entry is the length of the prefix that its key shares
 * with the one before, the length of the rest, and the rest. A length takes one byte below 128, and
 * otherwise two. {@link ByteString#readNext} reads them.
 */
final class FrontCoder {
  private static final int MAX_ENTRY_OVERHEAD = 4;

  private final ByteString previous = new ByteString();
  private byte[] bytes = new byte[0];
  private int length;
  private int count;

  void add(byte[] key, int start, int end) {
    int mismatch = Arrays.mismatch(previous.array(), 0, previous.length(), key, start, end);
    int shared = mismatch < 0 ? previous.length() : mismatch;
    int rest = end - start - shared;
    reserve(MAX_ENTRY_OVERHEAD + rest);
    writeLength(shared);
    writeLength(rest);
    System.arraycopy(key, start + shared, bytes, length, rest);
    System.arraycopy(key, start + shared, previous.resize(end - start), shared, rest);
    length += rest;
    count++;
  }

  /** Writes a varint before the next entry. */
  void addNumber(long number) {
    reserve(Varints.MAX_BYTES);
    ByteBuffer out = ByteBuffer.wrap(bytes).position(length);
    Varints.write(number, out);
    length = out.position();
  }

  byte[] array() {
    return bytes;
  }

  int length() {
    return length;
  }

  int count() {
    return count;
  }

  void clear() {
    previous.resize(0);
    length = 0;
    count = 0;
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, (length + more) * 3 / 2);
    }
  }

  private void writeLength(int value) {
    if (value > Byte.MAX_VALUE) {
      bytes[length++] = (byte) (value >>> 8 | 0x80);
    }
    bytes[length++] = (byte) value;
  }
}
