package tessera.internal;

import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Writes the same bytes as a {@link DataOutputStream}, straight into an array that grows. */
public final class ByteSink extends OutputStream implements DataOutput {
  private static final int MAX_BYTES = Integer.MAX_VALUE - 8;

  private byte[] bytes;
  private int length;

  public ByteSink(int capacity) {
    bytes = new byte[capacity];
  }

  /** The array that is being filled. A write may replace it. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  /** Drops what was written after this many bytes. */
  public void truncate(int newLength) {
    length = newLength;
  }

  public void clear() {
    length = 0;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Writes the bits as an unsigned {@linkplain Varints varint}. */
  public void writeVarint(long bits) {
    try {
      Varints.write(bits, this);
    } catch (IOException e) {
      throw new AssertionError("writing to an array cannot fail", e);
    }
  }

  public void writeWithLength(byte[] more, int offset, int count) {
    writeVarint(count);
    write(more, offset, count);
  }

  public void writeLittleEndianLong(long value) {
    writeLong(Long.reverseBytes(value));
  }

  /** Drops everything, and takes a new array. */
  public void reallocate(int capacity) {
    bytes = new byte[capacity];
    length = 0;
  }

  /** Makes room for bytes that the caller puts into the array, and returns where they start. */
  public int reserve(int count) {
    int at = length;
    if (count > bytes.length - at) {
      grow(count);
    }
    length = at + count;
    return at;
  }

  private void grow(int count) {
    int doubled = (int) Math.min(MAX_BYTES, 2L * bytes.length);
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), doubled));
  }

  @Override
  public void write(int value) {
    int at = reserve(1);
    bytes[at] = (byte) value;
  }

  @Override
  public void write(byte[] more) {
    write(more, 0, more.length);
  }

  @Override
  public void write(byte[] more, int offset, int count) {
    int at = reserve(count);
    // A short arraycopy loads a whole vector, which may miss the cache beyond the bytes.
    if (count == Long.BYTES) {
      BigEndian.LONGS.set(bytes, at, (long) BigEndian.LONGS.get(more, offset));
    } else {
      System.arraycopy(more, offset, bytes, at, count);
    }
  }

  @Override
  public void writeBoolean(boolean value) {
    write(value ? 1 : 0);
  }

  @Override
  public void writeByte(int value) {
    write(value);
  }

  @Override
  public void writeShort(int value) {
    write(value >>> 8);
    write(value);
  }

  @Override
  public void writeChar(int value) {
    writeShort(value);
  }

  @Override
  public void writeInt(int value) {
    int at = reserve(Integer.BYTES);
    BigEndian.INTS.set(bytes, at, value);
  }

  @Override
  public void writeLong(long value) {
    int at = reserve(Long.BYTES);
    BigEndian.LONGS.set(bytes, at, value);
  }

  @Override
  public void writeFloat(float value) {
    writeInt(Float.floatToIntBits(value));
  }

  @Override
  public void writeDouble(double value) {
    writeLong(Double.doubleToLongBits(value));
  }

  @Override
  public void writeBytes(String text) {
    text.chars().forEach(this::write);
  }

  @Override
  public void writeChars(String text) {
    text.chars().forEach(this::writeChar);
  }

  @Override
  public void writeUTF(String text) throws IOException {
    new DataOutputStream(this).writeUTF(text);
  }
}
