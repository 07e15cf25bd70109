package tessera.core.published;

import java.util.Arrays;
import tessera.core.table.primitive.Bytes;

/** A growing array of bytes. Numbers are little-endian, and lengths are varints. */
final class ByteOutput {
  private byte[] bytes = {};
  private int length;

  byte[] array() {
    return bytes;
  }

  int length() {
    return length;
  }

  void clear() {
    length = 0;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  void writeLong(long value) {
    reserve(Long.BYTES);
    Bytes.putLong(bytes, length, value);
    length += Long.BYTES;
  }

  void writeLength(int value) {
    reserve(5);
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  void write(byte[] source, int offset, int count) {
    reserve(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  void writeWithLength(byte[] source, int offset, int count) {
    writeLength(count);
    write(source, offset, count);
  }

  private void reserve(int count) {
    if (count > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, Math.max(64, 2 * bytes.length)));
    }
  }
}
