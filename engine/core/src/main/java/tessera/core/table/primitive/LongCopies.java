package tessera.core.table.primitive;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Copies longs in bulk to and from their little-endian bytes. */
public final class LongCopies {
  private static final ValueLayout.OfLong LAYOUT =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private LongCopies() {}

  public static void toBytes(long[] longs, int from, byte[] into, int at, int count) {
    MemorySegment.copy(longs, from, MemorySegment.ofArray(into), LAYOUT, at, count);
  }

  public static void fromBytes(byte[] bytes, int from, long[] into, int at, int count) {
    MemorySegment.copy(MemorySegment.ofArray(bytes), LAYOUT, from, into, at, count);
  }
}
