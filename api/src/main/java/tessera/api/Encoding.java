package tessera.api;

import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** The byte-level work behind {@link Codec}'s constants. */
final class Encoding {
  private Encoding() {}

  static <T> byte[] encode(Codec<T> codec, T value) {
    Sink bytes = new Sink();
    try {
      codec.write(value, new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static <T> T decode(Codec<T> codec, byte[] bytes, int offset, int length) {
    Source in = new Source(bytes, offset, length);
    try {
      T value = codec.read(new DataInputStream(in));
      if (in.available() > 0) {
        throw new IOException("a codec left " + in.available() + " of " + length + " bytes unread");
      }
      return value;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void writeLength(int length, DataOutput out) throws IOException {
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      out.writeByte(rest | 0x80);
    }
    out.writeByte(rest);
  }

  static int readLength(DataInput in) throws IOException {
    long length = 0;
    for (int shift = 0; shift < 35; shift += 7) {
      byte next = in.readByte();
      length |= (next & 0x7fL) << shift;
      if (next >= 0 && length <= Integer.MAX_VALUE) {
        return (int) length;
      }
    }
    throw new IOException("malformed length");
  }

  static void writeBytes(byte[] bytes, DataOutput out) throws IOException {
    writeLength(bytes.length, out);
    out.write(bytes);
  }

  static byte[] readBytes(DataInput in) throws IOException {
    int length = readLength(in);
    // Grown as bytes arrive, so that a false length from a client cannot exhaust the heap.
    byte[] bytes = new byte[Math.min(length, 1 << 16)];
    in.readFully(bytes);
    while (bytes.length < length) {
      int have = bytes.length;
      bytes = Arrays.copyOf(bytes, (int) Math.min(length, 4L * have));
      in.readFully(bytes, have, bytes.length - have);
    }
    return bytes;
  }

  static byte[] fromInts(int[] values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Integer.BYTES);
    bytes.asIntBuffer().put(values);
    return bytes.array();
  }

  static int[] toInts(byte[] bytes) {
    int[] values = new int[bytes.length / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(values);
    return values;
  }

  static byte[] fromLongs(long[] values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES);
    bytes.asLongBuffer().put(values);
    return bytes.array();
  }

  static long[] toLongs(byte[] bytes) {
    long[] values = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(values);
    return values;
  }

  static byte[] fromDoubles(double[] values) {
    long[] bits = new long[values.length];
    for (int i = 0; i < values.length; i++) {
      // Not the raw bits, because equal values must give equal bytes and NaNs differ.
      bits[i] = Double.doubleToLongBits(values[i]);
    }
    return fromLongs(bits);
  }

  static double[] toDoubles(byte[] bytes) {
    double[] values = new double[bytes.length / Double.BYTES];
    ByteBuffer.wrap(bytes).asDoubleBuffer().get(values);
    return values;
  }

  static byte[] fromFloats(float[] values) {
    int[] bits = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      // Not the raw bits, as for doubles.
      bits[i] = Float.floatToIntBits(values[i]);
    }
    return fromInts(bits);
  }

  static float[] toFloats(byte[] bytes) {
    float[] values = new float[bytes.length / Float.BYTES];
    ByteBuffer.wrap(bytes).asFloatBuffer().get(values);
    return values;
  }

  /** A {@link java.io.ByteArrayOutputStream} that takes no lock for each byte. */
  private static final class Sink extends OutputStream {
    private byte[] bytes = new byte[64];
    private int length;

    @Override
    public void write(int value) {
      makeRoom(1);
      bytes[length++] = (byte) value;
    }

    @Override
    public void write(byte[] more, int offset, int count) {
      makeRoom(count);
      System.arraycopy(more, offset, bytes, length, count);
      length += count;
    }

    byte[] toByteArray() {
      return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }

    private void makeRoom(int count) {
      if (count > bytes.length - length) {
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), 2 * bytes.length));
      }
    }
  }

  /** The same for {@link java.io.ByteArrayInputStream}. */
  private static final class Source extends InputStream {
    private final byte[] bytes;
    private final int end;
    private int at;

    Source(byte[] bytes, int offset, int length) {
      this.bytes = bytes;
      at = Objects.checkFromIndexSize(offset, length, bytes.length);
      end = offset + length;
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
    public int available() {
      return end - at;
    }
  }
}
