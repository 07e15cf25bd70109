package tessera.core.table.primitive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import tessera.protocol.encoding.Bytes;

/** Copies longs in bulk to and from their little-endian bytes. */
public final class LongCopies {
  /** Fewer are not worth making a buffer. */
  private static final int MIN_BULK = 32;

  private LongCopies() {}

  public static void toBytes(long[] longs, int from, byte[] into, int at, int count) {
    if (count >= MIN_BULK) {
      view(into, at, count).put(longs, from, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      Bytes.putLong(into, at + i * Long.BYTES, longs[from + i]);
    }
  }

  public static void fromBytes(byte[] bytes, int from, long[] into, int at, int count) {
    if (count >= MIN_BULK) {
      view(bytes, from, count).get(into, at, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      into[at + i] = Bytes.getLong(bytes, from + i * Long.BYTES);
    }
  }

  private static LongBuffer view(byte[] bytes, int from, int longs) {
    return ByteBuffer.wrap(bytes, from, longs * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer();
  }
}
