package tessera.formats.edges;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.spi.InputRules;
import tessera.formats.records.RecordSink.Naming;
import tessera.formats.records.Schema;

/**
 * The names that choose a column without {@code --columns}, as {@code docs/reference/input.md}
 * lists them. Case and the signs between words do not count. Any other name chooses nothing, but a
 * word in it may have the file refused.
 */
final class EdgeColumnNames {
  /** The names of source and target that are looked for first. */
  static final List<List<String>> USUAL =
      List.of(List.of("src", "dst"), List.of("source", "target"), List.of("from", "to"));

  private static final String SOURCE = "src|source|from|origin|start";
  private static final String TARGET = "dst|dest|destination|target|tgt|to|end";
  private static final String OLD = SOURCE + "|old|original|(moved|redirect(ed)?)from";
  private static final String NEW = TARGET + "|new|final|canonical|(moved|redirect(s|ed)?)to";
  private static final String THING = "node|vertex|page|url|uri|host|domain|site|user|path|address";
  private static final String KEY = "id|key|name|url|path";
  private static final String ID = "(" + THING + ")?(" + KEY + ")?";
  private static final List<String> WEIGHTS =
      List.of(
          "weight",
          "weights",
          "w",
          "wt",
          "cost",
          "count",
          "dist",
          "distance",
          "length",
          "duration",
          "price",
          "score",
          "value");

  private static final Pattern ID_NAME = Pattern.compile("(?=.)" + ID);
  private static final Pattern SOURCE_NAME = beside(SOURCE);
  private static final Pattern TARGET_NAME = beside(TARGET);
  private static final Pattern OLD_NAME = beside(OLD);
  private static final Pattern NEW_NAME = beside(NEW);

  // These only ever refuse.
  private static final Pattern OLD_WORD =
      beside(OLD + "|orig|prev|previous|former|legacy|alias|requested");
  private static final Pattern NEW_WORD = beside(NEW + "|current|resolved|location");
  private static final Pattern ROW_NUMBER =
      Pattern.compile("(?i)|unnamed.*|index|row.*|(edge.?)?id");

  private static final Pattern WORD_BOUNDARY = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])");

  private EdgeColumnNames() {}

  private static Pattern beside(String words) {
    return Pattern.compile("(%1$s)%2$s|%2$s(%1$s)".formatted(words, ID));
  }

  static boolean isWeight(String name) {
    return !Collections.disjoint(wordsIn(name), WEIGHTS)
        || name.toLowerCase(Locale.ROOT).endsWith("weight");
  }

  /** Whether it is a name such as {@code page} or {@code node_id}. */
  static boolean namesVertices(String name) {
    return name.matches("(?i)(node|vertex|page|url|uri)s?.?(id|url)?|(host|domain)s?");
  }

  static boolean isRowNumber(String name) {
    return Schema.ROW_COUNTER.matcher(name).matches();
  }

  /** Whether these, and no others, were a header to the releases that knew no other names. */
  static boolean areUsual(String first, String second) {
    return USUAL.contains(List.of(first.toLowerCase(Locale.ROOT), second.toLowerCase(Locale.ROOT)));
  }

  /** The positions of the only name of a source, and of the only one of a target. */
  static Optional<List<Integer>> sourceAndTarget(List<String> names) {
    return pair(matching(names, SOURCE_NAME), matching(names, TARGET_NAME));
  }

  /**
   * Whether these names of source and target may bound a link's time instead. They may beside two
   * names such as {@code node1} and {@code node2}, and {@code start} may after any two of ids.
   */
  static boolean mayBeTimes(List<String> ends, List<String> names) {
    String pair = String.join(" ", ends).toLowerCase(Locale.ROOT);
    List<String> stems =
        names.stream()
            .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[0-9]|[\\W_][abij]$", ""))
            .toList();
    boolean twins =
        matching(stems, ID_NAME).stream()
            .anyMatch(at -> Collections.frequency(stems, stems.get(at)) > 1);
    long before =
        names.stream()
            .takeWhile(name -> !ends.contains(name))
            .filter(name -> !isWeight(name) && !ROW_NUMBER.matcher(name).matches())
            .count();
    return pair.equals("start end") ? twins || before > 1 : pair.equals("from to") && twins;
  }

  /**
   * The positions of a redirect's ends. Of just two names, one may give no direction, as in {@code
   * canonical,url}.
   */
  static Optional<List<Integer>> oldAndNew(List<String> names) {
    List<Integer> olds = matching(names, OLD_NAME);
    List<Integer> news = matching(names, NEW_NAME);
    List<Integer> plain = names.size() == 2 ? matching(names, ID_NAME) : List.of();
    return sourceAndTarget(names)
        .or(() -> pair(olds.isEmpty() ? plain : olds, news.isEmpty() ? plain : news));
  }

  /** What a first line of links says of itself. */
  static Naming ofLinks(List<String> line) {
    // "start end" is as likely a link.
    boolean known =
        areWords(line)
            && !line.equals(List.of("start", "end"))
            && sourceAndTarget(line).isPresent();
    // R makes Linked.Domain of a name with a space, and that is a host too.
    boolean dotted =
        line.size() > 1
            && line.stream()
                .limit(2)
                .allMatch(
                    name ->
                        name.matches("[A-Za-z.]+\\.[A-Za-z]+")
                            && ID_NAME.matcher(wordsIn(name).getLast()).matches());
    if (known || dotted) {
      return known ? Naming.KNOWN : Naming.DOUBTFUL;
    }
    boolean partial =
        areWords(line)
            && Stream.of(ID_NAME, SOURCE_NAME, TARGET_NAME)
                .anyMatch(name -> !matching(line, name).isEmpty());
    return partial ? Naming.PARTIAL : Naming.UNKNOWN;
  }

  /** Every name of an id, a source or a target, in small letters and without signs. */
  static Stream<String> all() {
    return choices(THING)
        .flatMap(thing -> choices(KEY).map(key -> thing + key))
        .flatMap(id -> choices(SOURCE + "|" + TARGET).flatMap(end -> Stream.of(end + id, id + end)))
        .filter(name -> !name.isEmpty());
  }

  /** With the empty one. */
  private static Stream<String> choices(String words) {
    return Stream.of(("|" + words).split("\\|", -1));
  }

  /** The same for redirects. In the usual order, a header would do no harm as a record. */
  static Naming ofRedirects(List<String> line) {
    if (!areWords(line)) {
      return Naming.UNKNOWN;
    }
    if (oldAndNew(line).isPresent()) {
      return Naming.KNOWN;
    } else if (line.size() < 2) {
      return Naming.UNKNOWN;
    }
    // One such word alone is common in titles.
    boolean newFirst = hasWord(line.get(0), NEW_WORD);
    boolean oldSecond = hasWord(line.get(1), OLD_WORD);
    boolean opposite = newFirst && oldSecond;
    boolean alike =
        (newFirst || oldSecond)
            && !hasWord(line.get(0), OLD_WORD)
            && !hasWord(line.get(1), NEW_WORD)
            && !Collections.disjoint(wordsIn(line.get(0)), wordsIn(line.get(1)));
    return opposite || alike ? Naming.DOUBTFUL : Naming.UNKNOWN;
  }

  /** The same for a list of ids. */
  static Naming ofIds(List<String> line) {
    return areWords(line) && line.size() <= 2 && !matching(line, ID_NAME).isEmpty()
        ? Naming.KNOWN
        : Naming.UNKNOWN;
  }

  /**
   * Whether two names, or two and that of a weight, can be read in order. Of any other three, each
   * could be the odd one out.
   */
  static boolean areInOrder(List<String> names, InputRules rules) {
    boolean three = names.size() == 3;
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      boolean source = hasEnd(name, SOURCE);
      boolean target = hasEnd(name, TARGET);
      boolean notAnId = isWeight(name) || ROW_NUMBER.matcher(name).matches();
      if ((source && column != 0)
          || (target && column != 1)
          || (three && column < 2 && notAnId && !source && !target && !rules.isEarlier())) {
        return false;
      }
    }
    return rules.isEarlier()
        || (!isRowNumber(names.get(0))
            && !names.get(1).isEmpty()
            && (!three || isWeight(names.get(2))));
  }

  private static boolean hasEnd(String name, String words) {
    return wordsIn(name).stream().anyMatch(word -> word.matches("(" + words + ")(id|node|url)?"));
  }

  private static boolean hasWord(String name, Pattern word) {
    return wordsIn(name).stream().anyMatch(word.asMatchPredicate());
  }

  /** Digits and slashes are for ids, and so is a dot, unless the line names both ends. */
  private static boolean areWords(List<String> line) {
    String all = String.join("", line);
    return all.chars().noneMatch(each -> each == '/' || Character.isDigit(each))
        && (!all.contains(".") || sourceAndTarget(line).isPresent());
  }

  private static List<String> wordsIn(String name) {
    return Stream.of(WORD_BOUNDARY.split(name)).map(word -> word.toLowerCase(Locale.ROOT)).toList();
  }

  private static Optional<List<Integer>> pair(List<Integer> from, List<Integer> to) {
    return from.size() == 1 && to.size() == 1 && !from.equals(to)
        ? Optional.of(List.of(from.getFirst(), to.getFirst()))
        : Optional.empty();
  }

  /** Neo4j puts the kind of an id in brackets after its name. */
  private static List<Integer> matching(List<String> names, Pattern name) {
    return IntStream.range(0, names.size())
        .filter(
            at ->
                name.matcher(
                        names
                            .get(at)
                            .toLowerCase(Locale.ROOT)
                            .replaceAll("(?<=_id)\\(.*\\)$|\\P{L}", ""))
                    .matches())
        .boxed()
        .toList();
  }
}
