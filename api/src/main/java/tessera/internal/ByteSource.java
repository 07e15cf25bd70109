package tessera.internal;

import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Reads as a {@link DataInputStream} does, straight from part of an array. */
public final class ByteSource extends InputStream implements DataInput {
  private final byte[] bytes;
  private final int end;
  private int at;

  public ByteSource(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    at = Objects.checkFromIndexSize(offset, length, bytes.length);
    end = offset + length;
  }

  public byte[] array() {
    return bytes;
  }

  /** Passes over bytes that the caller reads from the array, and returns where they start. */
  public int take(int count) throws EOFException {
    if (count > end - at) {
      throw new EOFException();
    }
    at += count;
    return at - count;
  }

  @Override
  public int available() {
    return end - at;
  }

  @Override
  public int read() {
    return at < end ? bytes[at++] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int offset, int most) {
    int count = Math.min(most, available());
    System.arraycopy(bytes, at, into, offset, count);
    at += count;
    return count == 0 && most > 0 ? -1 : count;
  }

  @Override
  public void readFully(byte[] into) throws EOFException {
    readFully(into, 0, into.length);
  }

  @Override
  public void readFully(byte[] into, int offset, int count) throws EOFException {
    System.arraycopy(bytes, take(count), into, offset, count);
  }

  @Override
  public int skipBytes(int most) {
    int count = (int) Math.max(0, Math.min(most, available()));
    at += count;
    return count;
  }

  @Override
  public boolean readBoolean() throws EOFException {
    return readByte() != 0;
  }

  @Override
  public byte readByte() throws EOFException {
    return bytes[take(1)];
  }

  @Override
  public int readUnsignedByte() throws EOFException {
    return readByte() & 0xff;
  }

  @Override
  public short readShort() throws EOFException {
    return (short) readUnsignedShort();
  }

  @Override
  public int readUnsignedShort() throws EOFException {
    return readUnsignedByte() << 8 | readUnsignedByte();
  }

  @Override
  public char readChar() throws EOFException {
    return (char) readUnsignedShort();
  }

  @Override
  public int readInt() throws EOFException {
    return (int) BigEndian.INTS.get(bytes, take(Integer.BYTES));
  }

  @Override
  public long readLong() throws EOFException {
    return (long) BigEndian.LONGS.get(bytes, take(Long.BYTES));
  }

  @Override
  public float readFloat() throws EOFException {
    return Float.intBitsToFloat(readInt());
  }

  @Override
  public double readDouble() throws EOFException {
    return Double.longBitsToDouble(readLong());
  }

  @Override
  @SuppressWarnings("NullAway") // DataInput gives null at the end.
  public String readLine() {
    if (at == end) {
      return null;
    }
    StringBuilder line = new StringBuilder();
    int next = read();
    for (; next >= 0 && next != '\n' && next != '\r'; next = read()) {
      line.append((char) next);
    }
    if (next == '\r' && at < end && bytes[at] == '\n') {
      at++;
    }
    return line.toString();
  }

  @Override
  public String readUTF() throws IOException {
    return DataInputStream.readUTF(this);
  }
}
