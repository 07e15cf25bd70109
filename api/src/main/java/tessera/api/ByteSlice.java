package tessera.api;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tessera.internal.Schema;
import tessera.internal.Varints;

/**
 * A range of an array, which can be pointed at another range. A table encodes a key as soon as it
 * is given one, so a kernel can use one slice for all its keys and allocate nothing for each.
 */
public final class ByteSlice {
  /** The same encoding as {@link Codec#BYTES}. */
  public static final Codec<ByteSlice> CODEC =
      new Schema.BuiltIn<>(
          (slice, out) -> {
            Varints.write(slice.length, out);
            out.write(slice.array, slice.offset, slice.length);
          },
          in -> {
            byte[] bytes = Encoding.readBytes(in);
            return new ByteSlice().set(bytes, 0, bytes.length);
          });

  private byte[] array = {};
  private int offset;
  private int length;

  /** Points this slice at a range, without copying it, and returns this slice. */
  public ByteSlice set(byte[] newArray, int newOffset, int newLength) {
    offset = Objects.checkFromIndexSize(newOffset, newLength, newArray.length);
    length = newLength;
    array = newArray;
    return this;
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** The bytes as UTF-8 text. */
  @Override
  public String toString() {
    return new String(array, offset, length, StandardCharsets.UTF_8);
  }
}
