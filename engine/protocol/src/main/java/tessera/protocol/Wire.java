package tessera.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import tessera.internal.ByteSink;
import tessera.internal.RecordSerializer;
import tessera.internal.RecordSerializer.Format;
import tessera.internal.RecordSerializer.Primitives;
import tessera.internal.RecordSerializer.Writer;
import tessera.internal.Varints;

/**
 * The encoding of messages and metadata: records by their declared components, as {@link
 * RecordSerializer} describes, with every number a zigzag varint. Decoding trusts no input. A
 * length is believed only if that many bytes follow.
 *
 * <p>Components, enum constants and permitted types go by position. A type that is stored may gain
 * them as {@link Since} describes, and {@code StoredFormatsTest} refuses any other change to it.
 */
public final class Wire {
  private static final Writer<ByteSink> INTS = (value, out) -> writeNumber((Integer) value, out);
  private static final Map<Class<?>, Format<ByteSink, Input>> BASIC =
      Map.of(
          long.class, new Format<>((value, out) -> writeNumber((Long) value, out), Input::number),
          int.class, new Format<>(INTS, in -> (int) in.number()),
          boolean.class,
              new Format<>(
                  (value, out) -> writeNumber((Boolean) value ? 1 : 0, out), in -> in.below(2) > 0),
          double.class,
              new Format<>(
                  (value, out) -> writeNumber(Double.doubleToRawLongBits((Double) value), out),
                  in -> Double.longBitsToDouble(in.number())),
          byte[].class, new Format<>((value, out) -> writeBytes((byte[]) value, out), Input::bytes),
          String.class,
              new Format<>(
                  (value, out) ->
                      writeBytes(((String) value).getBytes(StandardCharsets.UTF_8), out),
                  in -> new String(in.bytes(), StandardCharsets.UTF_8)),
          long[].class,
              new Format<>((value, out) -> writeNumbers((long[]) value, out), Input::numbers),
          int[].class,
              new Format<>(
                  (value, out) ->
                      writeNumbers(Arrays.stream((int[]) value).asLongStream().toArray(), out),
                  in -> Arrays.stream(in.numbers()).mapToInt(value -> (int) value).toArray()));
  private static final Primitives<ByteSink, Input> PRIMITIVES =
      new Primitives<>(
          BASIC,
          new Format<>(INTS, Input::size),
          new Format<>(INTS, in -> in.below(Integer.MAX_VALUE)),
          /* subtypeOrder= */ (one, other) -> 0);
  private static final RecordSerializer<ByteSink, Input> SERIALIZER =
      new RecordSerializer<>(PRIMITIVES, /* lazy= */ true, Optional.of(new FormatMarks()));

  private Wire() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    return encode(type, value, 64);
  }

  /** The same for a large value, which then takes less memory on the way. */
  public static <T> byte[] encode(Class<T> type, T value, int expectedBytes) {
    ByteSink out = new ByteSink(expectedBytes);
    write(type, value, out);
    return out.toArray();
  }

  /** Decodes all of the bytes, or throws {@link WireException}. */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    T value = read(type, in, Long.MAX_VALUE);
    if (in.hasRemaining()) {
      throw new WireException(in.remaining() + " bytes after a " + type.getSimpleName());
    }
    return value;
  }

  /** Applies a function to two encoded values, and encodes its result. */
  public static <T> byte[] combine(
      Class<T> type, byte[] one, byte[] other, BinaryOperator<T> function) {
    return encode(type, function.apply(decode(type, one), decode(type, other)));
  }

  static <T> void write(Class<T> type, T value, ByteSink out) {
    try {
      SERIALIZER.formatOf(type).writer().write(value, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses a value whose lists, maps and arrays of numbers together have more elements. */
  static <T> T read(Class<T> type, ByteBuffer in, long maxElements) {
    try {
      return type.cast(SERIALIZER.formatOf(type).reader().read(new Input(in, maxElements)));
    } catch (BufferUnderflowException e) {
      throw new WireException("a " + type.getSimpleName() + " was cut short");
    } catch (IOException e) {
      throw new WireException("not a valid " + type.getSimpleName() + ": " + e.getMessage());
    }
  }

  private static void writeNumber(long value, ByteSink out) {
    out.writeVarint(Varints.zigzag(value));
  }

  private static void writeNumbers(long[] values, ByteSink out) {
    writeNumber(values.length, out);
    for (long value : values) {
      writeNumber(value, out);
    }
  }

  private static void writeBytes(byte[] value, ByteSink out) {
    writeNumber(value.length, out);
    out.write(value, 0, value.length);
  }

  /**
   * A record that has gained fields begins with a <em>mark</em>: a zero spelt with two bytes, with
   * which no value begins, and then the format of its latest field. So bytes of any format are read
   * without being told their format, however deep they lie in other bytes.
   */
  private static final class FormatMarks implements RecordSerializer.Versions<ByteSink, Input> {
    private static final byte[] MARK = {(byte) 0x80, 0};

    /** Zeros read as 0, false, the empty value or the first choice. No record has more fields. */
    private static final byte[] ZEROS = new byte[1 << 10];

    @Override
    public int of(RecordComponent field) {
      Since since = field.getAnnotation(Since.class);
      return since == null ? 0 : since.value();
    }

    @Override
    public void write(int format, ByteSink out) {
      out.write(MARK, 0, MARK.length);
      writeNumber(format, out);
    }

    @Override
    public int read(Input input, int earliest, int latest) {
      ByteBuffer in = input.in;
      int start = in.position();
      if (in.remaining() > MARK.length && in.get() == MARK[0] && in.get() == MARK[1]) {
        int format = input.below(latest + 1);
        if (format >= earliest) {
          return format;
        }
        // This record had no mark yet, so the mark is that of its first field.
      }
      in.position(start);
      return 0;
    }

    @Override
    public Input defaults() {
      return new Input(ByteBuffer.wrap(ZEROS), 0);
    }
  }

  /** The bytes being decoded, and how many more elements they may hold. */
  private static final class Input {
    private final ByteBuffer in;
    private long elementsLeft;

    Input(ByteBuffer in, long maxElements) {
      this.in = in;
      elementsLeft = maxElements;
    }

    long number() {
      return Varints.unzigzag(Varints.read(in));
    }

    /** A number from 0 to just under the limit. */
    int below(int limit) {
      long value = number();
      if (value < 0 || value >= limit) {
        throw new WireException("expected a number below " + limit + ", found " + value);
      }
      return (int) value;
    }

    /** How many elements follow, each of at least a byte. */
    int size() {
      int size = below(in.remaining());
      elementsLeft -= size;
      if (elementsLeft < 0) {
        throw new WireException("the message has too many elements");
      }
      return size;
    }

    long[] numbers() {
      long[] values = new long[size()];
      Arrays.setAll(values, index -> number());
      return values;
    }

    byte[] bytes() {
      byte[] bytes = new byte[below(in.remaining())];
      in.get(bytes);
      return bytes;
    }
  }
}
