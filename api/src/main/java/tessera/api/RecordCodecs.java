package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The reflection behind {@link Codec#ofRecord}. */
final class RecordCodecs {
  private static final Codec<Long> SHORTENED_LONG =
      Codec.of(RecordCodecs::writeShortened, RecordCodecs::readShortened);

  private static final Map<Type, Codec<?>> SIMPLE =
      Map.of(
          boolean.class, Codec.BOOLEAN,
          int.class, SHORTENED_LONG.as(Long::intValue, Integer::longValue),
          long.class, SHORTENED_LONG,
          double.class, Codec.DOUBLE,
          String.class, Codec.STRING,
          byte[].class, Codec.BYTES,
          int[].class, Codec.INTS,
          long[].class, Codec.LONGS,
          float[].class, Codec.FLOATS,
          double[].class, Codec.DOUBLES);

  /** The records whose fields are being looked at. */
  private final Set<Class<?>> enclosing = new HashSet<>();

  private RecordCodecs() {}

  static <T> Codec<T> of(Class<T> type) {
    return new RecordCodecs().codecOf(type);
  }

  @SuppressWarnings("unchecked")
  private <T> Codec<T> codecOf(Type type) {
    Codec<?> simple = SIMPLE.get(unboxed(type));
    return (Codec<T>) (simple != null ? simple : compositeOf(type));
  }

  private Codec<?> compositeOf(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return Codec.listOf(codecOf(list.getActualTypeArguments()[0]));
    } else if (type instanceof ParameterizedType optional
        && optional.getRawType() == Optional.class) {
      return optionalOf(codecOf(optional.getActualTypeArguments()[0]));
    } else if (type instanceof Class<?> record && record.isRecord()) {
      return fieldsOf(record);
    } else if (type instanceof Class<?> sealed && sealed.isSealed()) {
      return choiceOf(sealed);
    }
    throw unsupported("no codec is known for " + type);
  }

  private static Type unboxed(Type type) {
    return type instanceof Class<?> plain
        ? MethodType.methodType(plain).unwrap().returnType()
        : type;
  }

  private static Codec<Optional<Object>> optionalOf(Codec<Object> present) {
    return Codec.of(
        (value, out) -> {
          out.writeBoolean(value.isPresent());
          if (value.isPresent()) {
            present.write(value.get(), out);
          }
        },
        in -> in.readBoolean() ? Optional.of(present.read(in)) : Optional.empty());
  }

  private Codec<Object> choiceOf(Class<?> sealed) {
    List<Class<?>> kinds = new ArrayList<>(List.of(sealed.getPermittedSubclasses()));
    kinds.sort(Comparator.comparing(Class::getName));
    List<Codec<Object>> codecs = kinds.stream().map(this::<Object>codecOf).toList();
    return Codec.of(
        (value, out) -> {
          int kind = 0;
          while (!kinds.get(kind).isInstance(value)) {
            kind++;
          }
          Encoding.writeLength(kind, out);
          codecs.get(kind).write(value, out);
        },
        in -> {
          int kind = Encoding.readLength(in);
          if (kind >= codecs.size()) {
            throw new IOException(sealed.getSimpleName() + " has no kind " + kind);
          }
          return codecs.get(kind).read(in);
        });
  }

  private Codec<Object> fieldsOf(Class<?> record) {
    if (!enclosing.add(record)) {
      throw unsupported(record.getName() + " contains itself");
    }
    RecordComponent[] fields = record.getRecordComponents();
    Class<?>[] types = Arrays.stream(fields).map(RecordComponent::getType).toArray(Class[]::new);
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(record, MethodHandles.lookup());
      List<Codec<Object>> codecs = new ArrayList<>();
      List<MethodHandle> getters = new ArrayList<>();
      for (RecordComponent field : fields) {
        codecs.add(codecOf(field.getGenericType()));
        getters.add(lookup.unreflect(field.getAccessor()).asType(MethodType.genericMethodType(1)));
      }
      MethodHandle constructor =
          lookup
              .unreflectConstructor(record.getDeclaredConstructor(types))
              .asType(MethodType.genericMethodType(fields.length))
              .asSpreader(Object[].class, fields.length);
      enclosing.remove(record);
      return new Fields(codecs, getters, constructor);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot reach the fields of " + record, e);
    }
  }

  private static IllegalArgumentException unsupported(String cause) {
    return new IllegalArgumentException(cause + "; write its codec with Codec.of");
  }

  private record Fields(
      List<Codec<Object>> codecs, List<MethodHandle> getters, MethodHandle constructor)
      implements Codec<Object> {
    @Override
    public void write(Object value, DataOutput out) throws IOException {
      try {
        for (int field = 0; field < codecs.size(); field++) {
          codecs.get(field).write((Object) getters.get(field).invokeExact(value), out);
        }
      } catch (IOException | RuntimeException | Error e) {
        throw e;
      } catch (Throwable e) {
        throw new IOException(e);
      }
    }

    @Override
    public Object read(DataInput in) throws IOException {
      Object[] values = new Object[codecs.size()];
      for (int field = 0; field < values.length; field++) {
        values[field] = codecs.get(field).read(in);
      }
      try {
        return (Object) constructor.invokeExact(values);
      } catch (Error e) {
        throw e;
      } catch (Throwable refused) {
        throw new IOException(refused);
      }
    }
  }

  /** Zigzag, then seven bits a byte: numbers near zero take one byte. */
  private static void writeShortened(long value, DataOutput out) throws IOException {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  private static long readShortened(DataInput in) throws IOException {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IOException("malformed number");
  }
}
