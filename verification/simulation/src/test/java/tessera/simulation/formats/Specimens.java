package tessera.simulation.formats;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Column;
import tessera.protocol.Since;

/** Makes up a value of a stored type, in which every component is present and differs. */
final class Specimens {
  private int count;

  /** Of the values that are made: what a later format added is left out of the count. */
  private final int format;

  Specimens(int format) {
    this.format = format;
  }

  /** All that the bytes of the format go by the position of, and the names that tell it apart. */
  String shapeOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      return shapeOf(generic.getRawType())
          + join(Stream.of(generic.getActualTypeArguments()).map(this::shapeOf), "<", ">");
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return join(
          fieldsOf(plain).map(each -> each.getName() + ": " + shapeOf(each.getGenericType())),
          "(",
          ")");
    } else if (plain.isEnum()) {
      return constantsOf(plain).toString();
    } else if (plain.isSealed() && !plain.isArray()) {
      return join(subtypesOf(plain).stream().map(this::shapeOf), "{", "}");
    }
    return plain.getSimpleName();
  }

  /** What the format holds of a value, in a form that {@code equals} compares. */
  Object contentOf(Object value) {
    return switch (value) {
      case Record record -> fieldsOf(record.getClass()).map(at -> valueOf(at, record)).toList();
      case List<?> list -> list.stream().map(this::contentOf).toList();
      case Optional<?> optional -> optional.map(this::contentOf);
      case Map<?, ?> map ->
          List.of(contentOf(List.copyOf(map.keySet())), contentOf(List.copyOf(map.values())));
      default -> Arrays.deepToString(new Object[] {value});
    };
  }

  private Object valueOf(RecordComponent field, Record record) {
    try {
      Method accessor = field.getAccessor();
      accessor.setAccessible(true);
      return contentOf(accessor.invoke(record));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot read " + field, e);
    }
  }

  private boolean exists(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= format;
  }

  private Stream<RecordComponent> fieldsOf(Class<?> type) {
    return Stream.of(type.getRecordComponents()).filter(this::exists);
  }

  /** One that was added anywhere but at the end hides those after it, and so changes the shape. */
  private List<?> constantsOf(Class<?> type) {
    long count =
        Stream.of(type.getDeclaredFields())
            .filter(Field::isEnumConstant)
            .takeWhile(this::exists)
            .count();
    return List.of(type.getEnumConstants()).subList(0, (int) count);
  }

  private List<Class<?>> subtypesOf(Class<?> type) {
    return Stream.of(type.getPermittedSubclasses()).takeWhile(this::exists).toList();
  }

  Object make(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] of = generic.getActualTypeArguments();
      return switch (((Class<?>) generic.getRawType()).getSimpleName()) {
        case "List" -> choices(of[0]).stream().map(this::make).toList();
        case "Optional" -> Optional.of(make(of[0]));
        case "Map" -> Map.of(make(of[0]), make(of[1]));
        default -> throw new IllegalArgumentException("no specimen of " + type);
      };
    }
    Class<?> plain = (Class<?>) type;
    int number = ++count * 77;
    return switch (plain.getSimpleName()) {
      case "int", "Integer" -> number;
      case "long", "Long" -> (long) number << 30;
      case "double", "Double" -> number / 8.0;
      case "boolean" -> true;
      case "String" -> "é" + count;
      case "Column" -> Column.int64("c" + count);
      case "byte[]" -> new byte[] {(byte) number, -1};
      case "int[]" -> new int[] {number, -1};
      case "long[]" -> new long[] {number, -1};
      default -> makeComposite(plain);
    };
  }

  private Object makeComposite(Class<?> type) {
    if (type.isEnum()) {
      return constantsOf(type).getLast();
    } else if (!type.isRecord()) {
      return make(type.getPermittedSubclasses()[0]);
    }
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(
          components.stream()
              .map(
                  each -> (exists(each) ? this : new Specimens(format)).make(each.getGenericType()))
              .toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no specimen of " + type, e);
    }
  }

  private List<? extends Type> choices(Type type) {
    return type instanceof Class<?> plain && plain.isInterface() && plain.isSealed()
        ? subtypesOf(plain)
        : List.of(type);
  }

  private static String join(Stream<String> parts, String before, String after) {
    return parts.collect(Collectors.joining(", ", before, after));
  }
}
