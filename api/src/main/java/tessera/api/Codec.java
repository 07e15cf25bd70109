package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tessera.internal.BigEndian;
import tessera.internal.ByteSink;
import tessera.internal.ByteSource;

/** Turns values into bytes and back. Equal values must give equal bytes. */
public interface Codec<T> {
  Codec<Nothing> NOTHING = of((nothing, out) -> {}, in -> Nothing.NOTHING);
  Codec<Boolean> BOOLEAN = of((value, out) -> out.writeBoolean(value), DataInput::readBoolean);
  Codec<Integer> INT = of((value, out) -> out.writeInt(value), DataInput::readInt);
  Codec<Long> LONG =
      new Codec<>() {
        @Override
        public void write(Long value, DataOutput out) throws IOException {
          out.writeLong(value);
        }

        @Override
        public Long read(DataInput in) throws IOException {
          return in.readLong();
        }

        // Counts are decoded for every merge, so this reads straight from the array.
        @Override
        public Long decode(byte[] bytes, int offset, int length) {
          if (length != Long.BYTES) {
            return Codec.super.decode(bytes, offset, length);
          }
          return (long) BigEndian.LONGS.get(bytes, offset);
        }
      };
  Codec<Double> DOUBLE = of((value, out) -> out.writeDouble(value), DataInput::readDouble);
  Codec<byte[]> BYTES = of(Encoding::writeBytes, Encoding::readBytes);
  Codec<String> STRING = of(Encoding::writeString, Encoding::readString);
  Codec<int[]> INTS = BYTES.as(Encoding::toInts, Encoding::fromInts);
  Codec<long[]> LONGS = BYTES.as(Encoding::toLongs, Encoding::fromLongs);
  Codec<double[]> DOUBLES = BYTES.as(Encoding::toDoubles, Encoding::fromDoubles);
  Codec<float[]> FLOATS = BYTES.as(Encoding::toFloats, Encoding::fromFloats);

  void write(T value, DataOutput out) throws IOException;

  /** Reads exactly the bytes that {@link #write} wrote. */
  T read(DataInput in) throws IOException;

  default byte[] encode(T value) {
    ByteSink bytes = new ByteSink(32);
    try {
      write(value, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] array = bytes.array();
    return array.length == bytes.length() ? array : Arrays.copyOf(array, bytes.length());
  }

  /** Decodes what {@link #encode} made, or throws {@link java.io.UncheckedIOException}. */
  default T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** Decodes part of an array. */
  default T decode(byte[] bytes, int offset, int length) {
    ByteSource in = new ByteSource(bytes, offset, length);
    try {
      T value = read(in);
      if (in.available() > 0) {
        throw new IOException("a codec left " + in.available() + " of " + length + " bytes unread");
      }
      return value;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A hash of the value's bytes, the same on every node. */
  default long hash(T value) {
    byte[] bytes = encode(value);
    return KeyHash.of(bytes, 0, bytes.length);
  }

  /** A codec for another type, by converting to and from this one. */
  default <U> Codec<U> as(Function<T, U> from, Function<U, T> to) {
    return new Encoding.Converting<>(this, from, to);
  }

  /** A codec from its two halves. */
  static <T> Codec<T> of(Writer<T> writer, Reader<T> reader) {
    return new Codec<>() {
      @Override
      public void write(T value, DataOutput out) throws IOException {
        writer.write(value, out);
      }

      @Override
      public T read(DataInput in) throws IOException {
        return reader.read(in);
      }
    };
  }

  /**
   * A codec for a record, or a sealed interface of records, that does not contain itself. Fields
   * may be booleans, ints, longs, doubles, strings, arrays of bytes, ints, longs, floats or
   * doubles, enums, other such records, and lists, optionals or maps of any of these, such as
   * {@code List<Long>}. A map's keys must be comparable, in an order that agrees with {@code
   * equals}. Nothing may be null. The bytes follow the order of a record's fields and of an enum's
   * constants, and the names of an interface's records. A job's tables keep the order that they
   * were first saved in, so a later jar may move those, and may add constants and records. It may
   * not add, remove, rename or retype a field.
   *
   * @throws IllegalArgumentException if a field is of any other type
   */
  static <T> Codec<T> ofRecord(Class<T> type) {
    return RecordCodecs.of(type);
  }

  /** A codec for a list, in its order. */
  static <T> Codec<List<T>> listOf(Codec<T> element) {
    return new Encoding.ListCodec<>(element);
  }

  /** A codec for a small map. Entries are written in the order of their keys. */
  static <K extends Comparable<K>, V> Codec<Map<K, V>> mapOf(Codec<K> keys, Codec<V> values) {
    return new Encoding.MapCodec<>(keys, values);
  }

  /** The argument of a kernel that needs none. */
  enum Nothing {
    NOTHING
  }

  /** The writing half of a codec. */
  @FunctionalInterface
  interface Writer<T> {
    void write(T value, DataOutput out) throws IOException;
  }

  /** The reading half of a codec. */
  @FunctionalInterface
  interface Reader<T> {
    T read(DataInput in) throws IOException;
  }
}
