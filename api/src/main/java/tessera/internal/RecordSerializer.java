package tessera.internal;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Serializes records by their declared components, with no class names in the bytes. It handles
 * records, sealed interfaces, enums, lists, maps and optionals, none of which may contain itself.
 * Its {@link Primitives} say how numbers, strings and arrays are encoded: there are some for jobs'
 * codecs, and others for Tessera's own messages and metadata. Safe for any thread.
 *
 * @param <O> what is written to
 * @param <I> what is read from
 */
public final class RecordSerializer<O, I> {
  /** Writes values of one type. */
  public interface Writer<O> {
    void write(Object value, O out) throws IOException;
  }

  /** Reads values of one type. */
  public interface Reader<I> {
    Object read(I in) throws IOException;
  }

  /** How one type is written and read. */
  public record Format<O, I>(Writer<O> writer, Reader<I> reader) {}

  /**
   * What all other types are built from.
   *
   * @param basic the formats of primitive types, strings and arrays
   * @param sizes of the Integer that is the size of a list or map
   * @param indexes of the Integer that numbers a subtype or enum constant, or says whether an
   *     optional is present. Neither kind is ever negative
   * @param subtypeOrder in which a sealed interface's subtypes are numbered; equal ones go as
   *     declared
   */
  public record Primitives<O, I>(
      Map<Class<?>, Format<O, I>> basic,
      Format<O, I> sizes,
      Format<O, I> indexes,
      Comparator<Class<?>> subtypeOrder) {}

  /** How records gain fields. Each field dates from a version; those of version 0 always exist. */
  public interface Versions<O, I> {
    int of(RecordComponent field);

    /** Precedes a record that has gained fields, and gives the version of its latest. */
    void write(int version, O out);

    /**
     * Reads what {@link #write} wrote for a record whose fields were gained in the given versions,
     * or returns 0 if the record is older than those.
     */
    int read(I in, int earliest, int latest);

    /** An input from which every type reads as its default. */
    I defaults();
  }

  /** A record's accessor, which takes the record, or its constructor, which takes an array. */
  private interface Member {
    Object call(Object argument) throws Throwable;
  }

  /**
   * Where a type lies in a value.
   *
   * @param layout if there is one, formats are not shared, since it may tell two places apart
   */
  private record Place(List<Type> enclosing, String path, Optional<Schema.Layout> layout) {
    Place within(Type type) {
      List<Type> all = new ArrayList<>(enclosing);
      all.add(type);
      return new Place(all, path, layout);
    }

    Place at(String step) {
      return layout.isEmpty() ? this : new Place(enclosing, path + step, layout);
    }

    void describe(String kind) {
      layout.ifPresent(each -> each.arrange(path, new Schema.Part(kind, List.of())));
    }

    /** The members in the order that the bytes go by. */
    <M> List<M> arrange(String kind, List<M> members, Function<M, String> nameOf) {
      if (layout.isEmpty()) {
        return members;
      }
      List<String> names = members.stream().map(nameOf).toList();
      return layout.get().arrange(path, new Schema.Part(kind, names)).stream()
          .map(name -> members.get(names.indexOf(name)))
          .toList();
    }
  }

  private final Map<Type, Format<O, I>> formats = new ConcurrentHashMap<>();
  private final Primitives<O, I> primitives;
  private final boolean lazy;
  private final Optional<Versions<O, I>> versions;

  /**
   * If {@code lazy}, each subtype of a sealed interface is inspected only when a value of it is
   * first met, and records are accessed by reflection: method handles are faster, but the JVM
   * generates classes for each. That shortens start-up, but reports an unsupported field late.
   */
  public RecordSerializer(
      Primitives<O, I> primitives, boolean lazy, Optional<Versions<O, I>> versions) {
    this.versions = versions;
    this.primitives = primitives;
    this.lazy = lazy;
  }

  /** Throws {@link IllegalArgumentException} if the type cannot be serialized. */
  public Format<O, I> formatOf(Class<?> type) {
    return formatOf(type, new Place(List.of(), "", Optional.empty()));
  }

  /** The same for the part of a value at a path, with names in the order that the layout gives. */
  public Format<O, I> formatOf(Class<?> type, String path, Schema.Layout layout) {
    return formatOf(type, new Place(List.of(), path, Optional.of(layout)));
  }

  private Format<O, I> formatOf(Type type, Place place) {
    if (place.enclosing.contains(type)) {
      throw new IllegalArgumentException(type.getTypeName() + " contains itself");
    } else if (place.layout.isPresent()) {
      return build(type, place.within(type));
    }
    Format<O, I> format = formats.get(type);
    if (format == null) {
      format = build(type, place.within(type));
      formats.put(type, format);
    }
    return format;
  }

  private Format<O, I> build(Type type, Place place) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Place element = place.at(Schema.ELEMENT);
      if (generic.getRawType() == List.class) {
        place.describe(Schema.LIST);
        return ofList(formatOf(arguments[0], element));
      } else if (generic.getRawType() == Optional.class) {
        place.describe("an optional");
        return ofOptional(formatOf(arguments[0], element));
      } else if (generic.getRawType() == Map.class && isComparable(arguments[0])) {
        place.describe(Schema.MAP);
        return ofMap(formatOf(arguments[0], place.at(Schema.KEY)), formatOf(arguments[1], element));
      }
    } else if (type instanceof Class<?> plain) {
      Class<?> unboxed = MethodType.methodType(plain).unwrap().returnType();
      Format<O, I> basic = primitives.basic.get(unboxed);
      if (basic != null) {
        place.describe(unboxed.getSimpleName());
        return basic;
      } else if (plain.isEnum()) {
        return ofEnum(plain, place);
      } else if (plain.isRecord()) {
        return ofRecord(plain, place);
      } else if (plain.isSealed()) {
        return ofSealed(plain, place);
      }
    }
    throw new IllegalArgumentException("no codec is known for " + type);
  }

  private static boolean isComparable(Type type) {
    return type instanceof Class<?> plain && Comparable.class.isAssignableFrom(plain);
  }

  private int readIndex(I in, int limit, Class<?> type) throws IOException {
    int index = (Integer) primitives.indexes.reader.read(in);
    if (index >= limit) {
      throw new IOException(type.getSimpleName() + " has no kind " + index);
    }
    return index;
  }

  private Format<O, I> ofList(Format<O, I> element) {
    return new Format<>(
        (list, out) -> {
          primitives.sizes.writer.write(((List<?>) list).size(), out);
          for (Object value : (List<?>) list) {
            element.writer.write(value, out);
          }
        },
        in -> {
          List<Object> list = new ArrayList<>();
          for (int left = (Integer) primitives.sizes.reader.read(in); left > 0; left--) {
            list.add(element.reader.read(in));
          }
          return list;
        });
  }

  private Format<O, I> ofOptional(Format<O, I> element) {
    return new Format<>(
        (value, out) -> {
          Optional<?> optional = (Optional<?>) value;
          primitives.indexes.writer.write(optional.isPresent() ? 1 : 0, out);
          if (optional.isPresent()) {
            element.writer.write(optional.get(), out);
          }
        },
        in ->
            readIndex(in, 2, Optional.class) == 1
                ? Optional.of(element.reader.read(in))
                : Optional.empty());
  }

  /** Keys are written in their natural order, so equal maps give equal bytes. */
  private Format<O, I> ofMap(Format<O, I> keys, Format<O, I> values) {
    return new Format<>(
        (map, out) -> {
          Map<Object, Object> sorted = new TreeMap<Object, Object>((Map<?, ?>) map);
          if (sorted.size() != ((Map<?, ?>) map).size()) {
            throw new IllegalArgumentException(
                "two keys of a map compare as equal but are not; make compareTo agree with equals");
          }
          primitives.sizes.writer.write(sorted.size(), out);
          for (Map.Entry<Object, Object> entry : sorted.entrySet()) {
            keys.writer.write(entry.getKey(), out);
            values.writer.write(entry.getValue(), out);
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = (Integer) primitives.sizes.reader.read(in); left > 0; left--) {
            map.put(keys.reader.read(in), values.reader.read(in));
          }
          return map;
        });
  }

  private Format<O, I> ofEnum(Class<?> type, Place place) {
    List<?> constants =
        place.arrange(
            Schema.ENUM, List.of(type.getEnumConstants()), each -> ((Enum<?>) each).name());
    return new Format<>(
        (value, out) -> primitives.indexes.writer.write(constants.indexOf(value), out),
        in -> constants.get(readIndex(in, constants.size(), type)));
  }

  private Format<O, I> ofSealed(Class<?> type, Place place) {
    List<Class<?>> declared =
        Stream.<Class<?>>of(type.getPermittedSubclasses()).sorted(primitives.subtypeOrder).toList();
    // Simple names outlast a move to another package.
    boolean simple =
        place.layout.isPresent()
            && declared.stream().map(Class::getSimpleName).distinct().count() == declared.size();
    Function<Class<?>, String> nameOf = simple ? Class::getSimpleName : Class::getName;
    List<Class<?>> subtypes = place.arrange(Schema.SEALED, declared, nameOf);
    IntFunction<Format<O, I>> byIndex =
        lazy && place.layout.isEmpty()
            ? index -> formatOf(subtypes.get(index), place)
            : subtypes.stream()
                    .map(each -> formatOf(each, place.at("." + nameOf.apply(each))))
                    .toList()
                ::get;
    return new Format<>(
        (value, out) -> {
          int index = 0;
          while (!subtypes.get(index).isInstance(value)) {
            index++;
          }
          primitives.indexes.writer.write(index, out);
          byIndex.apply(index).writer.write(value, out);
        },
        in -> byIndex.apply(readIndex(in, subtypes.size(), type)).reader.read(in));
  }

  private Format<O, I> ofRecord(Class<?> type, Place place) {
    List<RecordComponent> declared = List.of(type.getRecordComponents());
    List<RecordComponent> components =
        place.arrange(Schema.RECORD, declared, RecordComponent::getName);
    int[] arguments = components.stream().mapToInt(declared::indexOf).toArray();
    Class<?>[] types = declared.stream().map(RecordComponent::getType).toArray(Class[]::new);
    List<Format<O, I>> fields = new ArrayList<>();
    List<Member> getters = new ArrayList<>();
    try {
      for (RecordComponent component : components) {
        fields.add(formatOf(component.getGenericType(), place.at("." + component.getName())));
        getters.add(getterOf(component.getAccessor()));
      }
      Member factory = factoryOf(type.getDeclaredConstructor(types));
      Format<O, I> whole =
          new Format<>(
              (value, out) -> writeFields(fields, getters, value, out),
              in -> readFields(fields, arguments, factory, in));
      return versions
          .map(each -> growing(each, components, fields, arguments, factory, whole))
          .orElse(whole);
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      throw new IllegalArgumentException("cannot reach the fields of " + type, e);
    }
  }

  private Format<O, I> growing(
      Versions<O, I> scheme,
      List<RecordComponent> components,
      List<Format<O, I>> fields,
      int[] arguments,
      Member factory,
      Format<O, I> whole) {
    int[] since = components.stream().mapToInt(scheme::of).toArray();
    int[] gained = Arrays.stream(since).filter(version -> version > 0).sorted().toArray();
    if (gained.length == 0) {
      return whole;
    }
    int latest = gained[gained.length - 1];
    return new Format<>(
        (value, out) -> {
          scheme.write(latest, out);
          whole.writer.write(value, out);
        },
        in -> {
          int version = scheme.read(in, gained[0], latest);
          Object[] values = new Object[since.length];
          for (int field = 0; field < values.length; field++) {
            values[arguments[field]] =
                fields.get(field).reader.read(since[field] <= version ? in : scheme.defaults());
          }
          return construct(factory, values);
        });
  }

  private Member getterOf(Method accessor) throws IllegalAccessException {
    accessor.setAccessible(true);
    if (lazy) {
      return accessor::invoke;
    }
    MethodHandle handle =
        MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
    return value -> (Object) handle.invokeExact(value);
  }

  private Member factoryOf(Constructor<?> constructor) throws IllegalAccessException {
    constructor.setAccessible(true);
    if (lazy) {
      return values -> {
        try {
          return constructor.newInstance((Object[]) values);
        } catch (InvocationTargetException e) {
          throw e.getCause();
        }
      };
    }
    int arity = constructor.getParameterCount();
    MethodHandle handle =
        MethodHandles.lookup()
            .unreflectConstructor(constructor)
            .asType(MethodType.genericMethodType(arity))
            .asSpreader(Object[].class, arity);
    return values -> (Object) handle.invokeExact((Object[]) values);
  }

  private void writeFields(List<Format<O, I>> fields, List<Member> getters, Object value, O out)
      throws IOException {
    try {
      for (int field = 0; field < fields.size(); field++) {
        fields.get(field).writer.write(getters.get(field).call(value), out);
      }
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IOException(e);
    }
  }

  /** {@code arguments} has each field's place among the constructor's. */
  private Object readFields(List<Format<O, I>> fields, int[] arguments, Member factory, I in)
      throws IOException {
    Object[] values = new Object[fields.size()];
    for (int field = 0; field < values.length; field++) {
      values[arguments[field]] = fields.get(field).reader.read(in);
    }
    return construct(factory, values);
  }

  private static Object construct(Member factory, Object[] values) throws IOException {
    try {
      return factory.call(values);
    } catch (Error e) {
      throw e;
    } catch (Throwable refused) {
      throw new IOException(refused);
    }
  }
}
