package tessera.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Encodes records by their declared components: numbers, strings, enums, arrays of bytes, ints and
 * longs, lists, maps, optionals, other records, and sealed interfaces over those. The bytes never
 * name a class, and a length is believed only if that many bytes follow.
 *
 * <p>Components, enum constants and permitted types go by position, so changing any of them changes
 * the format. If the type is stored, {@code StoredFormatsTest} then asks for a new format number.
 */
public final class Wire {
  private Wire() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    WireWriter out = new WireWriter();
    Format.of(type).write(value, out);
    return out.toArray();
  }

  /** Decodes all of the bytes, or throws {@link WireException}. */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    T value = read(type, in);
    if (in.hasRemaining()) {
      throw new WireException(in.remaining() + " bytes after a " + type.getSimpleName());
    }
    return value;
  }

  static <T> T read(Class<T> type, ByteBuffer in) {
    return read(type, in, Long.MAX_VALUE);
  }

  /** Refuses a value whose lists, maps and arrays of numbers together have more elements. */
  static <T> T read(Class<T> type, ByteBuffer in, long maxElements) {
    try {
      return type.cast(Format.of(type).read(new WireReader(in, maxElements)));
    } catch (BufferUnderflowException e) {
      throw new WireException("a " + type.getSimpleName() + " was cut short");
    }
  }
}
