package tessera.core.input;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Some elements of a primitive array, which can be copied to and from bytes.
 *
 * <p>The copies go through typed buffers. {@code MemorySegment.copy} would be shorter, but JDK
 * 25.0.3 at times compiles its loop for under 64 bytes wrongly. See
 * journal/bugs/input/small-blocks-are-read-with-zeroed-words.md.
 */
record ArraySlice(Object array, int from, int length) {
  /** Odd, so that multiplying by it loses no bit. */
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  ArraySlice {
    Objects.checkFromIndexSize(from, length, Array.getLength(array));
  }

  long byteSize() {
    return (long) length * elementBytes();
  }

  /** Fills what remains of the buffer, from an offset in bytes on. Its position does not move. */
  void copyTo(long offset, ByteBuffer buffer) {
    ByteBuffer bytes = buffer.order(ByteOrder.nativeOrder());
    int at = from + (int) (offset / elementBytes());
    int count = bytes.remaining() / elementBytes();
    switch (array) {
      case char[] chars -> bytes.asCharBuffer().put(chars, at, count);
      case int[] ints -> bytes.asIntBuffer().put(ints, at, count);
      case float[] floats -> bytes.asFloatBuffer().put(floats, at, count);
      case long[] longs -> bytes.asLongBuffer().put(longs, at, count);
      case double[] doubles -> bytes.asDoubleBuffer().put(doubles, at, count);
      default -> bytes.put(bytes.position(), (byte[]) array, at, count);
    }
  }

  /** The reverse of {@link #copyTo}. */
  void copyFrom(long offset, ByteBuffer buffer) {
    ByteBuffer bytes = buffer.order(ByteOrder.nativeOrder());
    int at = from + (int) (offset / elementBytes());
    int count = bytes.remaining() / elementBytes();
    switch (array) {
      case char[] chars -> bytes.asCharBuffer().get(chars, at, count);
      case int[] ints -> bytes.asIntBuffer().get(ints, at, count);
      case float[] floats -> bytes.asFloatBuffer().get(floats, at, count);
      case long[] longs -> bytes.asLongBuffer().get(longs, at, count);
      case double[] doubles -> bytes.asDoubleBuffer().get(doubles, at, count);
      default -> bytes.get(bytes.position(), (byte[]) array, at, count);
    }
  }

  /**
   * A checksum of the elements where they lie, so that no copy can deceive it. A CRC takes only
   * bytes, so other elements get Fletcher's two sums.
   */
  long checksum() {
    long sum = 0;
    long sumOfSums = 0;
    int end = from + length;
    switch (array) {
      case char[] chars -> {
        for (int i = from; i < end; i++) {
          sumOfSums += sum += chars[i];
        }
      }
      case int[] ints -> {
        for (int i = from; i < end; i++) {
          sumOfSums += sum += ints[i];
        }
      }
      case float[] floats -> {
        for (int i = from; i < end; i++) {
          sumOfSums += sum += Float.floatToRawIntBits(floats[i]);
        }
      }
      case long[] longs -> {
        for (int i = from; i < end; i++) {
          sumOfSums += sum += fold(longs[i]);
        }
      }
      case double[] doubles -> {
        for (int i = from; i < end; i++) {
          sumOfSums += sum += fold(Double.doubleToRawLongBits(doubles[i]));
        }
      }
      default -> {
        CRC32C crc = new CRC32C();
        crc.update((byte[]) array, from, length);
        sum = crc.getValue();
      }
    }
    return fold(fold(sum) * MULTIPLIER + sumOfSums) * MULTIPLIER;
  }

  /** Sums forget their carries, so values such as 2.0, with only high bits, would cancel out. */
  private static long fold(long value) {
    return value ^ value >>> 32;
  }

  private int elementBytes() {
    return switch (array) {
      case byte[] _ -> Byte.BYTES;
      case char[] _ -> Character.BYTES;
      case int[] _, float[] _ -> Integer.BYTES;
      case long[] _, double[] _ -> Long.BYTES;
      default -> throw new IllegalArgumentException("a block cannot hold a " + array.getClass());
    };
  }
}
