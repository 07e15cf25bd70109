package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import tessera.internal.RecordSerializer;
import tessera.internal.RecordSerializer.Format;
import tessera.internal.RecordSerializer.Primitives;
import tessera.internal.Schema;
import tessera.internal.Varints;

/** The encoding of {@link Codec#ofRecord}. Saved tables depend on it, so it must not change. */
final class RecordCodecs {
  private static final Map<Class<?>, Format<DataOutput, DataInput>> BASIC =
      Map.of(
          boolean.class,
          new Format<>((value, out) -> out.writeBoolean((Boolean) value), DataInput::readBoolean),
          int.class,
          new Format<>(
              (value, out) -> writeVarint((Integer) value, out), in -> (int) readVarint(in)),
          long.class,
          new Format<>((value, out) -> writeVarint((Long) value, out), RecordCodecs::readVarint),
          double.class,
          new Format<>((value, out) -> out.writeDouble((Double) value), DataInput::readDouble),
          String.class,
          new Format<>(
              (value, out) -> Encoding.writeString((String) value, out), Encoding::readString),
          byte[].class,
          using(Codec.BYTES),
          int[].class,
          using(Codec.INTS),
          long[].class,
          using(Codec.LONGS),
          float[].class,
          using(Codec.FLOATS),
          double[].class,
          using(Codec.DOUBLES));

  private static final Format<DataOutput, DataInput> COUNTS =
      new Format<>((count, out) -> Varints.write((Integer) count, out), Varints::readLength);

  private RecordCodecs() {}

  private static final Primitives<DataOutput, DataInput> PRIMITIVES =
      new Primitives<>(BASIC, COUNTS, COUNTS, Comparator.comparing(Class::getName));

  /** Only builds formats that have a layout, and so keeps none, nor any job's classes. */
  private static final RecordSerializer<DataOutput, DataInput> REBUILDER =
      new RecordSerializer<>(PRIMITIVES, /* lazy= */ false, Optional.empty());

  private record RecordCodec<T>(Class<T> type, Format<DataOutput, DataInput> format)
      implements Schema.Composite<T> {
    @Override
    public void write(T value, DataOutput out) throws IOException {
      format.writer().write(value, out);
    }

    @Override
    @SuppressWarnings("unchecked") // The format was built from this type.
    public T read(DataInput in) throws IOException {
      return (T) format.reader().read(in);
    }

    @Override
    public Codec<T> rebuild(String path, Schema.Layout layout) {
      return new RecordCodec<>(type, REBUILDER.formatOf(type, path, layout));
    }
  }

  static <T> Codec<T> of(Class<T> type) {
    try {
      var serializer = new RecordSerializer<>(PRIMITIVES, /* lazy= */ false, Optional.empty());
      return new RecordCodec<>(type, serializer.formatOf(type));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + "; write its codec with Codec.of", e);
    }
  }

  @SuppressWarnings("unchecked") // It is given only fields of the codec's type.
  private static <T> Format<DataOutput, DataInput> using(Codec<T> codec) {
    return new Format<>((value, out) -> codec.write((T) value, out), codec::read);
  }

  /** Zigzag, then seven bits a byte: numbers near zero take one byte. */
  private static void writeVarint(long value, DataOutput out) throws IOException {
    Varints.write(Varints.zigzag(value), out);
  }

  private static long readVarint(DataInput in) throws IOException {
    return Varints.unzigzag(Varints.read(in));
  }
}
