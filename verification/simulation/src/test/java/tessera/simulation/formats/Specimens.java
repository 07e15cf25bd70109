package tessera.simulation.formats;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes up a value of a stored type, in which every component is present and differs. */
final class Specimens {
  private int count;

  /** All that the bytes go by the position of, and the names that tell it apart. */
  static String shapeOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      return shapeOf(generic.getRawType())
          + join(Stream.of(generic.getActualTypeArguments()).map(Specimens::shapeOf), "<", ">");
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return join(
          Stream.of(plain.getRecordComponents())
              .map(each -> each.getName() + ": " + shapeOf(each.getGenericType())),
          "(",
          ")");
    } else if (plain.isEnum()) {
      return Arrays.toString(plain.getEnumConstants());
    } else if (plain.isSealed() && !plain.isArray()) {
      return join(Stream.of(plain.getPermittedSubclasses()).map(Specimens::shapeOf), "{", "}");
    }
    return plain.getSimpleName();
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
      case "byte[]" -> new byte[] {(byte) number, -1};
      case "int[]" -> new int[] {number, -1};
      case "long[]" -> new long[] {number, -1};
      default -> makeComposite(plain);
    };
  }

  private Object makeComposite(Class<?> type) {
    if (type.isEnum()) {
      return List.of(type.getEnumConstants()).getLast();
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
          components.stream().map(each -> make(each.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no specimen of " + type, e);
    }
  }

  private static List<Type> choices(Type type) {
    return type instanceof Class<?> plain && plain.isInterface() && plain.isSealed()
        ? List.of(plain.getPermittedSubclasses())
        : List.of(type);
  }

  private static String join(Stream<String> parts, String before, String after) {
    return parts.collect(Collectors.joining(", ", before, after));
  }
}
