package tessera.protocol.rows;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/** A growing array of bytes. Numbers are little-endian, and lengths are varints. */
public final class ByteOutput {
  private byte[] bytes = {};
  private int length;

  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    Bytes.putLong(bytes, length, value);
    length += Long.BYTES;
  }

  public void writeLength(int value) {
    reserve(5);
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  public void write(byte[] source, int offset, int count) {
    reserve(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  public void writeWithLength(byte[] source, int offset, int count) {
    writeLength(count);
    write(source, offset, count);
  }

  private void reserve(int count) {
    if (count > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, Math.max(64, 2 * bytes.length)));
    }
  }
}
