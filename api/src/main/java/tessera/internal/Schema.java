package tessera.internal;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Codec;

/**
 * How a codec lays a value out, as far as Tessera has built that codec. A job's schemas are saved
 * with its data. Code that declares the same names in another order is given codecs that keep the
 * saved order, so no saved byte is ever rewritten, and keys keep their hashes.
 *
 * @param parts by their paths, such as {@code value.links[].url}
 */
public record Schema(Map<String, Part> parts) {
  /** The path of the whole value. */
  public static final String ROOT = "value";

  /**
   * The steps of a path. The names of a record's fields and an interface's subtypes follow a dot.
   */
  public static final String ELEMENT = "[]";

  public static final String KEY = "{key}";

  /** The kinds of part that have names. Schemas are saved, so these words must not change. */
  static final String RECORD = "a record";

  static final String ENUM = "an enum";
  static final String SEALED = "a sealed interface";

  public static final String LIST = "a list";
  public static final String MAP = "a map";

  private static final String HAND_WRITTEN = "encoded by hand";

  private static final Map<Codec<?>, String> CONSTANTS =
      Map.ofEntries(
          Map.entry(Codec.NOTHING, "Codec.NOTHING"),
          Map.entry(Codec.BOOLEAN, "Codec.BOOLEAN"),
          Map.entry(Codec.INT, "Codec.INT"),
          Map.entry(Codec.LONG, "Codec.LONG"),
          Map.entry(Codec.DOUBLE, "Codec.DOUBLE"),
          Map.entry(Codec.BYTES, "Codec.BYTES"),
          Map.entry(Codec.STRING, "Codec.STRING"),
          Map.entry(Codec.INTS, "Codec.INTS"),
          Map.entry(Codec.LONGS, "Codec.LONGS"),
          Map.entry(Codec.DOUBLES, "Codec.DOUBLES"),
          Map.entry(Codec.FLOATS, "Codec.FLOATS"));

  /**
   * One level of a value.
   *
   * @param names of its fields, constants or subtypes, in the order that the bytes go by
   */
  public record Part(String kind, List<String> names) {}

  /** Is shown each part of a codec that is being built, and decides the order of its names. */
  public interface Layout {
    List<String> arrange(String path, Part declared);

    /** Is also told of each part that the job's own code writes and reads. */
    default void foundOpaque(String path) {}
  }

  /** One of Tessera's own codecs that is written by hand. No job's jar can change it. */
  public record BuiltIn<T>(Codec.Writer<T> writer, Codec.Reader<T> reader) implements Codec<T> {
    @Override
    public void write(T value, DataOutput out) throws IOException {
      writer.write(value, out);
    }

    @Override
    public T read(DataInput in) throws IOException {
      return reader.read(in);
    }
  }

  /** A codec that is made of parts, and can be made again with their names in another order. */
  public interface Composite<T> extends Codec<T> {
    Codec<T> rebuild(String path, Layout layout);
  }

  /** The codec, or an equivalent with the layout's order, for the part of a value at that path. */
  public static <T> Codec<T> rebuild(Codec<T> codec, String path, Layout layout) {
    if (codec instanceof Composite<T> composite && !CONSTANTS.containsKey(codec)) {
      return composite.rebuild(path, layout);
    }
    layout.arrange(path, new Part(CONSTANTS.getOrDefault(codec, HAND_WRITTEN), List.of()));
    if (!CONSTANTS.containsKey(codec) && !(codec instanceof BuiltIn)) {
      layout.foundOpaque(path);
    }
    return codec;
  }

  /** Whether only the job's code knows how some part of a value is laid out. */
  public static boolean isOpaque(Codec<?> codec) {
    List<String> opaque = new ArrayList<>();
    rebuild(
        codec,
        ROOT,
        new Layout() {
          @Override
          public List<String> arrange(String path, Part declared) {
            return declared.names;
          }

          @Override
          public void foundOpaque(String path) {
            opaque.add(path);
          }
        });
    return !opaque.isEmpty();
  }

  /** Of a codec as it was declared. */
  public static Schema of(Codec<?> codec) {
    Map<String, Part> parts = new TreeMap<>();
    rebuild(
        codec,
        ROOT,
        (path, declared) -> {
          parts.put(path, declared);
          return declared.names;
        });
    return new Schema(parts);
  }

  /** Whether it says nothing about the bytes of some part. */
  public boolean hasPartByHand() {
    return parts.values().stream().anyMatch(part -> part.kind.equals(HAND_WRITTEN));
  }

  /**
   * The first reason that values of the saved schema cannot be read by a codec of this one. Names
   * may have moved, and an enum or an interface may have gained some.
   */
  public Optional<String> whyNotReading(Schema saved) {
    for (Map.Entry<String, Part> entry : new TreeMap<>(saved.parts).entrySet()) {
      String path = entry.getKey();
      Part then = entry.getValue();
      Part now = parts.getOrDefault(path, new Part("missing", List.of()));
      if (!now.kind.equals(then.kind)) {
        return Optional.of("%s was %s, and is now %s".formatted(path, then.kind, now.kind));
      }
      boolean fits;
      if (now.kind.equals(RECORD)) {
        fits = Set.copyOf(now.names).equals(Set.copyOf(then.names));
      } else if (now.kind.equals(ENUM) && path.contains(KEY)) {
        // A map's entries are written in the order of their keys.
        fits = now.names.stream().filter(then.names::contains).toList().equals(then.names);
      } else {
        fits = now.names.containsAll(then.names);
      }
      if (!fits) {
        return Optional.of("%s had %s, and now has %s".formatted(path, then.names, now.names));
      }
    }
    return Optional.empty();
  }

  /** This schema with the saved order, and any new names last. It must be able to read that. */
  public Schema inOrderOf(Schema saved) {
    Map<String, Part> ordered = new TreeMap<>();
    parts.forEach(
        (path, now) -> {
          List<String> names = new ArrayList<>(saved.parts.getOrDefault(path, now).names);
          now.names.stream().filter(name -> !names.contains(name)).forEach(names::add);
          ordered.put(path, new Part(now.kind, names));
        });
    return new Schema(ordered);
  }

  /**
   * A codec that reads and writes the declared one's values as this schema has saved them.
   *
   * @throws IllegalArgumentException if there can be none
   */
  public <T> Codec<T> applyTo(Codec<T> codec) {
    Schema declared = of(codec);
    Optional<String> misfit = declared.whyNotReading(this);
    if (misfit.isPresent()) {
      throw new IllegalArgumentException(misfit.get());
    }
    Schema ordered = declared.inOrderOf(this);
    return ordered.equals(declared)
        ? codec
        : rebuild(codec, ROOT, (path, part) -> ordered.parts.getOrDefault(path, part).names);
  }
}
