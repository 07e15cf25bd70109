package tessera.graph.links;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Times;
import tessera.formats.expressions.Values;
import tessera.formats.records.Printable;
import tessera.protocol.Wire;

/**
 * Gives the column of {@code --latest-by} one type in each of a scan's inputs. Each task notes the
 * kinds of value that it meets, and the driver {@linkplain #bind binds} the type that fits them
 * all. So no value is compared as anything but its whole column is, and a mixed column is refused.
 */
public final class VersionTypes {
  enum Kind {
    NUMBER,
    TIME,
    WORD,

    /** Such as {@code 01/02/2027}, {@code 9:05} or {@code 9,5}, whose order is not that of text. */
    UNREADABLE,

    /** {@code NaN} or blanks, which are null beside numbers or times, and words beside words. */
    MISSING,

    /** A number beside numbers, and a word beside words. */
    INFINITY
  }

  /** The first value of a kind in an input. It is untyped if the file has it as text. */
  record Example(int input, Kind kind, String value, boolean untyped) {}

  record Examples(List<Example> all) {}

  /** The inputs whose versions are text. Those of the others are numbers, or else times. */
  public record Bound(List<Integer> inputsOfText) {
    public boolean isText(int input) {
      return inputsOfText.contains(input);
    }
  }

  /** Digits and signs, unless they are a year and then pairs, as in {@code 2027-01-04-10}. */
  private static final Pattern FIGURES =
      Pattern.compile("(?!\\d{4}(?:[-_](?:\\d\\d)+)+$)[^\\p{L}\\d]*\\d\\P{L}*");

  private final boolean isCast;
  private final SortedMap<Integer, Map<Kind, Example>> examples = new TreeMap<>();

  /**
   * For one task.
   *
   * @param isCast whether the user has stated the type
   */
  public VersionTypes(boolean isCast) {
    this.isCast = isCast;
  }

  /** Returns a version as it will be compared, if its column is accepted. */
  Object note(int input, Object version) {
    boolean untyped = !isCast && version instanceof String;
    // Parsing a time is most of the work, so it is done once.
    Object value =
        untyped ? Times.parse(version.toString()).map(Object.class::cast).orElse(version) : version;
    Values.Type type =
        untyped && value instanceof String text
            ? Values.Type.spelledBy(text)
            : Values.Type.of(value);
    Kind kind =
        switch (type) {
          case NUMBER ->
              version instanceof Double real && real.isNaN() ? Kind.MISSING : Kind.NUMBER;
          case TIME -> Kind.TIME;
          default -> untyped ? kindOfWord(version.toString()) : Kind.WORD;
        };
    if (!kindsOf(input).containsKey(kind)) {
      kindsOf(input).put(kind, new Example(input, kind, Printable.of(version.toString()), untyped));
    }
    return kind == Kind.NUMBER ? Values.number(value) : value;
  }

  private Map<Kind, Example> kindsOf(int input) {
    return examples.computeIfAbsent(input, _ -> new EnumMap<>(Kind.class));
  }

  private static Kind kindOfWord(String word) {
    if (word.isBlank() || Values.isNotFinite(word)) {
      return besideNumbers(word) == null ? Kind.MISSING : Kind.INFINITY;
    }
    return Times.resemblesTime(word) || FIGURES.matcher(word).matches()
        ? Kind.UNREADABLE
        : Kind.WORD;
  }

  /** The only words that a column of numbers or times can have. */
  static @Nullable Number besideNumbers(String word) {
    return word.isBlank() || Double.isNaN(Values.number(word).doubleValue())
        ? null
        : Values.number(word);
  }

  /** What the task tells the driver. */
  public byte[] summary() {
    return Wire.encode(
        Examples.class,
        new Examples(examples.values().stream().flatMap(each -> each.values().stream()).toList()));
  }

  /** In the driver. Each type that no schema states is noted as the option that would state it. */
  public static Bound bind(String column, List<byte[]> summaries, Consumer<String> notes) {
    VersionTypes all = new VersionTypes(/* isCast= */ false);
    for (byte[] summary : summaries) {
      for (Example example : Wire.decode(Examples.class, summary).all) {
        all.kindsOf(example.input).putIfAbsent(example.kind, example);
      }
    }
    List<Integer> inputsOfText = new ArrayList<>();
    Set<String> options = new LinkedHashSet<>();
    all.examples.forEach(
        (input, kinds) -> {
          Values.Type type = typeOf(column, kinds);
          if (type == Values.Type.TEXT) {
            inputsOfText.add(input);
          }
          if (kinds.values().stream().anyMatch(Example::untyped)) {
            boolean hasNulls = type != Values.Type.TEXT && kinds.containsKey(Kind.MISSING);
            options.add(option(hasNulls ? "TRY_" : "", column, type));
          }
        });
    options.forEach(option -> notes.accept("Reading the versions as with " + option));
    return new Bound(inputsOfText);
  }

  private static Values.Type typeOf(String column, Map<Kind, Example> kinds) {
    Example unreadable = kinds.get(Kind.UNREADABLE);
    if (unreadable != null) {
      throw new BadInputException(
          "--latest-by: %s has \"%s\", which is no plain number, and is not ISO 8601; write numbers as 1234.5 and times as 2027-01-31 23:59:00+01:00, or give %s if the order of their characters is right"
              .formatted(column, unreadable.value, option("", column, Values.Type.TEXT)));
    }
    List<Example> deciding =
        kinds.values().stream()
            .filter(each -> each.kind != Kind.MISSING)
            .filter(each -> each.kind != Kind.INFINITY || kinds.containsKey(Kind.TIME))
            .toList();
    if (deciding.size() > 1) {
      Values.Type typed = kinds.containsKey(Kind.TIME) ? Values.Type.TIME : Values.Type.NUMBER;
      throw new BadInputException(
          "--latest-by: %s has both \"%s\" and \"%s\", which cannot be compared; give %s to order all as text, or %s to take the others for null"
              .formatted(
                  column,
                  deciding.get(0).value,
                  deciding.get(1).value,
                  option("", column, Values.Type.TEXT),
                  option("TRY_", column, typed)));
    }
    return kinds.containsKey(Kind.WORD)
        ? Values.Type.TEXT
        : kinds.containsKey(Kind.TIME) ? Values.Type.TIME : Values.Type.NUMBER;
  }

  private static String option(String prefix, String column, Values.Type type) {
    return "--latest-by '%s%s'".formatted(prefix, Expression.cast(column, type.inSql()));
  }
}
