package tessera.formats.records;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A type in which floats can be kept, if all of them fit it. Checkpoints store these by position.
 * The loops are plain enough for the compiler to use SIMD.
 */
public enum Width {
  FLOAT32(Float.BYTES),
  FLOAT16(Short.BYTES),
  INT8(1),
  UINT8(1);

  private static final VarHandle FLOATS =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  public final int bytes;

  Width(int bytes) {
    this.bytes = bytes;
  }

  /** One that holds the values of both. */
  public Width with(Width other) {
    return this == other ? this : this == FLOAT32 || other == FLOAT32 ? FLOAT32 : FLOAT16;
  }

  /** Stores values, whether or not they fit. Only {@link #unpack} shows that. */
  public void pack(float[] values, byte[] into, int at) {
    switch (this) {
      case FLOAT32 -> {
        for (int i = 0; i < values.length; i++) {
          FLOATS.set(into, at + i * Float.BYTES, values[i]);
        }
      }
      case FLOAT16 -> {
        for (int i = 0; i < values.length; i++) {
          SHORTS.set(into, at + i * Short.BYTES, Float.floatToFloat16(values[i]));
        }
      }
      case INT8, UINT8 -> {
        for (int i = 0; i < values.length; i++) {
          into[at + i] = (byte) (int) values[i];
        }
      }
    }
  }

  /** Reads so many values. */
  public void unpack(byte[] packed, int at, float[] into, int offset, int count) {
    switch (this) {
      case FLOAT32 -> unpackFloats(packed, at, into, offset, count);
      case FLOAT16 -> unpackHalves(packed, at, into, offset, count);
      case INT8 -> unpackBytes(packed, at, -1, into, offset, count);
      case UINT8 -> unpackBytes(packed, at, 0xff, into, offset, count);
    }
  }

  private static void unpackFloats(byte[] packed, int at, float[] into, int offset, int count) {
    for (int i = 0; i < count; i++) {
      into[offset + i] = (float) FLOATS.get(packed, at + i * Float.BYTES);
    }
  }

  private static void unpackHalves(byte[] packed, int at, float[] into, int offset, int count) {
    for (int i = 0; i < count; i++) {
      into[offset + i] = Float.float16ToFloat((short) SHORTS.get(packed, at + i * Short.BYTES));
    }
  }

  private static void unpackBytes(
      byte[] packed, int at, int mask, float[] into, int offset, int count) {
    for (int i = 0; i < count; i++) {
      into[offset + i] = (float) (packed[at + i] & mask);
    }
  }
}
