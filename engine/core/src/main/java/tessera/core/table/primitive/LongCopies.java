package tessera.core.table.primitive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Copies longs in bulk to and from their little-endian bytes. */
public final class LongCopies {
  private LongCopies() {}

  public static void toBytes(long[] longs, int from, byte[] into, int at, int count) {
    view(into, at, count).put(longs, from, count);
  }

  public static void fromBytes(byte[] bytes, int from, long[] into, int at, int count) {
    view(bytes, from, count).get(into, at, count);
  }

  private static LongBuffer view(byte[] bytes, int from, int longs) {
    return ByteBuffer.wrap(bytes, from, longs * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer();
  }
}
