package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.internal.RecordSerializer;
import tessera.internal.Varints;

/** The encoding of {@link Codec#ofRecord}. Saved tables depend on it, so it must not change. */
final class RecordCodecs extends RecordSerializer<DataOutput, DataInput> {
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

  private RecordCodecs() {
    super(/* lazy= */ false);
  }

  @SuppressWarnings("unchecked") // The format was built from this type.
  static <T> Codec<T> of(Class<T> type) {
    try {
      Format<DataOutput, DataInput> format = new RecordCodecs().formatOf(type);
      return Codec.of(format.writer()::write, in -> (T) format.reader().read(in));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + "; write its codec with Codec.of", e);
    }
  }

  @SuppressWarnings("unchecked") // It is given only fields of the codec's type.
  private static <T> Format<DataOutput, DataInput> using(Codec<T> codec) {
    return new Format<>((value, out) -> codec.write((T) value, out), codec::read);
  }

  @Override
  protected Optional<Format<DataOutput, DataInput>> basicFormat(Class<?> type) {
    return Optional.ofNullable(BASIC.get(type));
  }

  @Override
  protected List<Class<?>> subtypesOf(Class<?> sealed) {
    return Stream.<Class<?>>of(sealed.getPermittedSubclasses())
        .sorted(Comparator.comparing(Class::getName))
        .toList();
  }

  @Override
  protected void writeCount(int count, DataOutput out) throws IOException {
    Varints.write(count, out);
  }

  @Override
  protected int readSize(DataInput in) throws IOException {
    return Varints.readLength(in);
  }

  @Override
  protected int readIndex(DataInput in) throws IOException {
    return Varints.readLength(in);
  }

  /** Zigzag, then seven bits a byte: numbers near zero take one byte. */
  private static void writeVarint(long value, DataOutput out) throws IOException {
    Varints.write(Varints.zigzag(value), out);
  }

  private static long readVarint(DataInput in) throws IOException {
    return Varints.unzigzag(Varints.read(in));
  }
}
