package tessera.formats.edges;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.formats.records.Schema;

/**
 * Which way the names of a table of redirects lead. A name is split into words, however it is
 * spelt, and one of those may give it an age. A redirect leads from the older column to the newer.
 */
final class RedirectColumns {
  private enum Age {
    OLD,
    NONE,
    CURRENT,
    NEW
  }

  private record Direction(Age age, Set<String> words) {}

  /** The first that fits counts, so {@code old_target} is old. */
  private static final List<Direction> DIRECTIONS =
      List.of(
          new Direction(
              Age.OLD, setOf("old orig original prev previous former legacy requested alias")),
          new Direction(Age.NEW, setOf("new final canonical resolved")),
          new Direction(Age.CURRENT, setOf("current")),
          new Direction(Age.OLD, setOf("src source from origin start")),
          new Direction(Age.NEW, setOf("dst dest destination target tgt to end location")));

  private static final Set<String> IDS =
      setOf("node vertex page url uri host domain site user id key name");

  /** These may name ids, or other columns beside those. */
  private static final Set<String> PLACES =
      setOf("address path link href slug title permalink route");

  /** These mean something only beside a direction. */
  private static final Set<String> VERBS = setOf("redirect redirects redirected moved");

  private static final Pattern KNOWN_WORD =
      Pattern.compile(
          Stream.concat(DIRECTIONS.stream().map(Direction::words), Stream.of(IDS, PLACES, VERBS))
              .flatMap(Set::stream)
              .sorted(Comparator.comparingInt(String::length).reversed())
              .collect(Collectors.joining("|")));

  /**
   * @param others its words that give no direction
   */
  private record Name(Age age, List<String> others) {
    static Name of(String name) {
      List<String> words =
          EdgeColumnNames.wordsIn(name).stream().flatMap(RedirectColumns::partsOf).toList();
      Age age =
          DIRECTIONS.stream()
              .filter(direction -> words.stream().anyMatch(direction.words::contains))
              .map(Direction::age)
              .findFirst()
              .orElse(Age.NONE);
      return new Name(
          age,
          words.stream()
              .filter(word -> DIRECTIONS.stream().noneMatch(each -> each.words.contains(word)))
              .toList());
    }

    boolean isMadeOf(Predicate<String> nouns) {
      return age == Age.NONE
          ? !others.isEmpty() && others.stream().allMatch(nouns)
          : others.stream().allMatch(nouns.or(VERBS::contains));
    }
  }

  private final List<String> header;

  /** Empty if the line has digits or slashes, as ids do. */
  private final List<Name> names;

  RedirectColumns(List<String> header) {
    this.header = header;
    names = EdgeColumnNames.mayBeIds(header) ? List.of() : header.stream().map(Name::of).toList();
  }

  /** Whether the line must not pass for a redirect. {@code old new} does no harm as one. */
  boolean mayBeHeader() {
    List<List<Integer>> readings = readings();
    return readings.isEmpty()
        ? leadsBackwards()
        : names.size() > 2 || readings.getFirst().getFirst() > 0;
  }

  /** The positions of a redirect's ends, if the names tell them. Throws if they leave a doubt. */
  Optional<List<Integer>> ends(Schema schema, boolean numericIds) {
    List<List<Integer>> readings = readings();
    if (readings.size() == 1 || (readings.isEmpty() && !leadsBackwards())) {
      return readings.stream().findFirst();
    } else if (names.size() == 2 && (numericIds || schema.isTyped())) {
      return Optional.of(List.of(1, 0));
    }
    throw new BadInputException(
        "%s: %s leaves in doubt which way the redirects lead; name their columns from and to%s"
            .formatted(
                schema.location(),
                String.join(",", header),
                names.size() == 2 ? ", above that line if it is a redirect" : ""));
  }

  /** By the names whose words are all known, without and with {@link #PLACES}. */
  private List<List<Integer>> readings() {
    return Stream.of(
            endsAmong(IDS::contains),
            endsAmong(word -> IDS.contains(word) || PLACES.contains(word)))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private Optional<List<Integer>> endsAmong(Predicate<String> nouns) {
    List<List<Integer>> directed =
        Stream.of(Age.OLD, Age.CURRENT, Age.NEW)
            .map(age -> columnsOf(age, nouns))
            .filter(columns -> !columns.isEmpty())
            .toList();
    List<Integer> ends =
        Stream.concat(
                directed.stream().flatMap(List::stream),
                directed.size() == 1 ? columnsOf(Age.NONE, nouns).stream() : Stream.empty())
            .sorted(Comparator.comparing(column -> names.get(column).age))
            .toList();
    return ends.size() == 2 && names.get(ends.getFirst()).age != names.get(ends.getLast()).age
        ? Optional.of(ends)
        : Optional.empty();
  }

  private List<Integer> columnsOf(Age age, Predicate<String> nouns) {
    return IntStream.range(0, names.size())
        .filter(column -> names.get(column).age == age && names.get(column).isMadeOf(nouns))
        .boxed()
        .toList();
  }

  /**
   * Whether the columns that would be read in order have the newer first, among any words. {@code
   * New_Testament Old_Testament} has, and may yet be a redirect. Names with dots are hosts.
   */
  private boolean leadsBackwards() {
    if (names.size() < 2 || names.size() > 3 || String.join("", header).contains(".")) {
      return false;
    }
    Name first = names.get(0);
    Name second = names.get(1);
    return first.age.compareTo(second.age) > 0
        && (first.others.equals(second.others)
            || (first.age != Age.NONE && second.age != Age.NONE));
  }

  /** Known words may be written as one, as in {@code newurl}. */
  private static Stream<String> partsOf(String word) {
    List<String> parts = KNOWN_WORD.matcher(word).results().map(MatchResult::group).toList();
    return String.join("", parts).equals(word) ? parts.stream() : Stream.of(word);
  }

  private static Set<String> setOf(String words) {
    return Set.of(words.split(" ", -1));
  }
}
