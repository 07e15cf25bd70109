package tessera.protocol;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** How one Java type is written and read, worked out once by reflection. */
record Format(BiConsumer<Object, WireWriter> writer, Function<WireReader, Object> reader) {
  private static final ClassValue<Format> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return ofClass(type);
        }
      };

  static Format of(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return BY_CLASS.get((Class<?>) type);
    }
    Type[] arguments = generic.getActualTypeArguments();
    if (generic.getRawType().equals(List.class)) {
      return ofList(of(arguments[0]));
    } else if (generic.getRawType().equals(Optional.class)) {
      return ofOptional(of(arguments[0]));
    } else if (generic.getRawType().equals(Map.class)) {
      return ofMap(of(arguments[0]), of(arguments[1]));
    }
    throw new IllegalArgumentException("no wire format for " + type);
  }

  void write(Object value, WireWriter out) {
    writer.accept(value, out);
  }

  Object read(WireReader in) {
    return reader.apply(in);
  }

  private static Format ofClass(Class<?> type) {
    if (type == long.class || type == Long.class) {
      return new Format((value, out) -> out.number((Long) value), WireReader::number);
    } else if (type == int.class || type == Integer.class) {
      return new Format((value, out) -> out.number((Integer) value), in -> (int) in.number());
    } else if (type == boolean.class) {
      return new Format((value, out) -> out.number((Boolean) value ? 1 : 0), in -> in.below(2) > 0);
    } else if (type == double.class || type == Double.class) {
      return new Format(
          (value, out) -> out.number(Double.doubleToRawLongBits((Double) value)),
          in -> Double.longBitsToDouble(in.number()));
    } else if (type == byte[].class) {
      return new Format((value, out) -> out.bytes((byte[]) value), WireReader::bytes);
    } else if (type == String.class) {
      return new Format(
          (value, out) -> out.bytes(((String) value).getBytes(StandardCharsets.UTF_8)),
          in -> new String(in.bytes(), StandardCharsets.UTF_8));
    } else if (type == int[].class || type == long[].class) {
      return ofNumbers(type == long[].class);
    } else if (type.isEnum()) {
      List<?> constants = List.of(type.getEnumConstants());
      return new Format(
          (value, out) -> out.number(constants.indexOf(value)),
          in -> constants.get(in.below(constants.size())));
    } else if (type.isRecord()) {
      return ofRecord(type);
    } else if (type.isSealed()) {
      return ofChoice(type.getPermittedSubclasses());
    }
    throw new IllegalArgumentException("no wire format for " + type);
  }

  private static Format ofNumbers(boolean wide) {
    return new Format(
        (array, out) -> {
          long[] values =
              wide ? (long[]) array : IntStream.of((int[]) array).asLongStream().toArray();
          out.number(values.length);
          for (long value : values) {
            out.number(value);
          }
        },
        in -> {
          long[] values = new long[in.length()];
          Arrays.setAll(values, index -> in.number());
          return wide ? values : Arrays.stream(values).mapToInt(value -> (int) value).toArray();
        });
  }

  private static Format ofList(Format element) {
    return new Format(
        (list, out) -> {
          out.number(((List<?>) list).size());
          ((List<?>) list).forEach(value -> element.write(value, out));
        },
        in -> {
          List<Object> list = new ArrayList<>();
          for (int left = in.length(); left > 0; left--) {
            list.add(element.read(in));
          }
          return Collections.unmodifiableList(list);
        });
  }

  private static Format ofOptional(Format element) {
    return new Format(
        (optional, out) -> {
          out.number(((Optional<?>) optional).isPresent() ? 1 : 0);
          ((Optional<?>) optional).ifPresent(value -> element.write(value, out));
        },
        in -> in.below(2) > 0 ? Optional.of(element.read(in)) : Optional.empty());
  }

  /** Keys are written in their natural order, so equal maps give equal bytes. */
  private static Format ofMap(Format keys, Format values) {
    return new Format(
        (map, out) -> {
          out.number(((Map<?, ?>) map).size());
          for (Map.Entry<Object, Object> entry :
              new TreeMap<Object, Object>((Map<?, ?>) map).entrySet()) {
            keys.write(entry.getKey(), out);
            values.write(entry.getValue(), out);
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = in.length(); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  /** Each choice's format is looked up when first met, which lets a type contain itself. */
  private static Format ofChoice(Class<?>[] choices) {
    return new Format(
        (value, out) -> {
          int tag = 0;
          while (!choices[tag].isInstance(value)) {
            tag++;
          }
          out.number(tag);
          of(choices[tag]).write(value, out);
        },
        in -> in.nested(of(choices[in.below(choices.length)])));
  }

  private static Format ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Format[] formats = new Format[components.length];
    Method[] accessors = new Method[components.length];
    Class<?>[] types = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      formats[i] = of(components[i].getGenericType());
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      types[i] = components[i].getType();
    }
    Constructor<?> constructor = reflect(type, () -> type.getDeclaredConstructor(types));
    constructor.setAccessible(true);
    return new Format(
        (value, out) -> {
          for (int i = 0; i < formats.length; i++) {
            Method accessor = accessors[i];
            formats[i].write(reflect(type, () -> accessor.invoke(value)), out);
          }
        },
        in -> {
          Object[] values = new Object[formats.length];
          Arrays.setAll(values, i -> formats[i].read(in));
          return reflect(type, () -> constructor.newInstance(values));
        });
  }

  private interface Reflection<T> {
    T call() throws ReflectiveOperationException;
  }

  private static <T> T reflect(Class<?> type, Reflection<T> reflection) {
    try {
      return reflection.call();
    } catch (ReflectiveOperationException e) {
      throw new WireException("not a valid " + type.getSimpleName() + ": " + e.getCause());
    }
  }
}
