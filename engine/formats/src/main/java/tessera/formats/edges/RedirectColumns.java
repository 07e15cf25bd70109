package tessera.formats.edges;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.formats.records.Schema;

/**
 * Which way the names of a table of redirects lead. Those that {@link EdgeColumnNames#oldAndNew}
 * knows decide. Others are split into words, however they are spelt, and one of those may give a
 * name an age. A redirect leads from the older column to the newer.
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

  private static final Set<String> NOUNS =
      setOf(
          "node vertex page url uri host domain site user id key name address path link href slug title permalink route location");

  private static final Set<String> VERBS = setOf("redirect redirects redirected moved");

  private static final Pattern KNOWN_WORD =
      Pattern.compile(
          Stream.concat(DIRECTIONS.stream().map(Direction::words), Stream.of(NOUNS, VERBS))
              .flatMap(Set::stream)
              .sorted(Comparator.comparingInt(String::length).reversed())
              .collect(Collectors.joining("|")));

  /**
   * @param others its words, without those that give its age
   */
  private record Name(Age age, List<String> others) {
    static Name of(String name) {
      List<String> words =
          EdgeColumnNames.wordsIn(name).stream().flatMap(RedirectColumns::partsOf).toList();
      Direction direction =
          DIRECTIONS.stream()
              .filter(each -> !Collections.disjoint(words, each.words))
              .findFirst()
              .orElse(new Direction(Age.NONE, Set.of()));
      return new Name(
          direction.age, words.stream().filter(word -> !direction.words.contains(word)).toList());
    }

    boolean isKnown() {
      return others.stream().allMatch(word -> NOUNS.contains(word) || VERBS.contains(word));
    }

    /** A bare {@code id} may number the rows. */
    boolean isBareId() {
      return age == Age.NONE && others.equals(List.of("id"));
    }

    boolean isAlike(Name other) {
      return !others.isEmpty() && others.equals(other.others);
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
  boolean mayBeHeader(boolean numericIds) {
    return EdgeColumnNames.oldAndNew(header)
        .or(this::onlyPair)
        .map(ends -> header.size() > 2 || ends.getFirst() > 0)
        .orElseGet(() -> leadsBackwards(numericIds));
  }

  /** The positions of a redirect's ends, if the names tell them. Throws if they leave a doubt. */
  Optional<List<Integer>> ends(Schema schema, boolean numericIds) {
    Optional<List<Integer>> ends = EdgeColumnNames.oldAndNew(header).or(this::onlyPair);
    boolean isHeader = numericIds || schema.isTyped();
    if (!ends.map(this::hasRival).orElseGet(() -> leadsBackwards(isHeader))) {
      return ends;
    } else if (names.size() == 2 && isHeader) {
      return Optional.of(List.of(1, 0));
    }
    throw new BadInputException(
        "%s: %s leaves in doubt which way the redirects lead; name their columns from and to%s"
            .formatted(
                schema.location(),
                String.join(",", header),
                names.size() == 2 ? ", above that line if it is a redirect" : ""));
  }

  /**
   * Two names that differ only in age, as {@code newPath,oldPath} do, if no others may be the ends.
   * Any two columns before them may.
   */
  private Optional<List<Integer>> onlyPair() {
    List<Integer> known =
        IntStream.range(0, names.size())
            .filter(column -> names.get(column).isKnown() && !names.get(column).isBareId())
            .boxed()
            .sorted(Comparator.comparing(column -> names.get(column).age))
            .toList();
    if (known.size() != 2 || Collections.max(known) > 2) {
      return Optional.empty();
    }
    Name from = names.get(known.getFirst());
    Name to = names.get(known.getLast());
    return from.isAlike(to) && from.age != to.age && from.age != Age.NONE && to.age != Age.NONE
        ? Optional.of(known)
        : Optional.empty();
  }

  /**
   * Whether the ends name different things, and a third column fits better. That is so in {@code
   * id,old_path,new_url} and {@code url,redirect_url,target_host}.
   */
  private boolean hasRival(List<Integer> ends) {
    Name from = names.get(ends.getFirst());
    Name to = names.get(ends.getLast());
    return from.age == Age.NONE
        && !to.others.isEmpty()
        && !to.others.containsAll(from.others)
        && IntStream.range(0, names.size())
            .filter(column -> !ends.contains(column))
            .mapToObj(names::get)
            .filter(Name::isKnown)
            .anyMatch(
                third ->
                    from.isBareId()
                        ? third.age == Age.OLD
                        : third.others.containsAll(from.others)
                            && !Collections.disjoint(third.others, VERBS));
  }

  /**
   * Whether the columns that would be read in order have the newer first. If the line may be a
   * redirect, such as {@code Final_Fantasy Original_Sin}, their other words must be the same or all
   * known. Names with dots are hosts.
   */
  private boolean leadsBackwards(boolean isHeader) {
    if (names.size() < 2
        || names.size() > 3
        || String.join("", header).contains(".")
        || EdgeColumnNames.sourceAndTarget(header).isPresent()) {
      return false;
    }
    Name first = names.get(0);
    Name second = names.get(1);
    boolean bothHaveAges = first.age != Age.NONE && second.age != Age.NONE;
    return first.age.compareTo(second.age) > 0
        && (first.isAlike(second)
            || (bothHaveAges && (isHeader || (first.isKnown() && second.isKnown()))));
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
