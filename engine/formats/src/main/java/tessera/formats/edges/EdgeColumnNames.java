package tessera.formats.edges;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.spi.InputRules;
import tessera.formats.records.Schema;

/** What the names of columns say about source, target and weight. */
final class EdgeColumnNames {
  /** The names of source and target that are looked for first. */
  static final List<List<String>> USUAL =
      List.of(List.of("src", "dst"), List.of("source", "target"), List.of("from", "to"));

  /** Weights are sometimes stored as strings, or in types that cannot be read. */
  private static final Pattern WEIGHT =
      Pattern.compile("(?i)w|wt|.*(weight|cost|dist|length|price|score|value|duration).*");

  private static final Pattern AMOUNT =
      Pattern.compile(
          "(?i)n|val|cnt|km|.*(count|freq|amount|rating|strength|clicks|prob|capacity|similarity|seconds|minutes).*");

  private static final Pattern WORD_BOUNDARY = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])");
  private static final String SOURCE_WORDS = "(?:src|source|from|origin|start)";
  private static final String TARGET_WORDS = "(?:dst|dest|destination|target|tgt|to|end)";
  private static final String IDS =
      "((?:node|vertex|page|url|uri|host|domain|site|user)?(?:id|key|name)?)";
  private static final Pattern SOURCE_WORD = Pattern.compile(SOURCE_WORDS + "(id|node|url)?");
  private static final Pattern TARGET_WORD = Pattern.compile(TARGET_WORDS + "(id|node|url)?");
  private static final Pattern SOURCE_NAME = idsWith(SOURCE_WORDS);
  private static final Pattern TARGET_NAME = idsWith(TARGET_WORDS);

  private static final String OLD_WORDS =
      "(?:old|orig|original|prev|previous|former|legacy|requested|alias)";
  private static final String NEW_WORDS =
      "(?:new|final|current|canonical|resolved|location|(?:redirects?|redirected|moved)to)";
  private static final Pattern OLD_NAME = idsWith("(?:" + OLD_WORDS + "|" + SOURCE_WORDS + ")");
  private static final Pattern NEW_NAME = idsWith("(?:" + NEW_WORDS + "|" + TARGET_WORDS + ")");

  /** In lower case only, since {@code New_Testament Old_Testament} may be a record. */
  private static final Pattern NEW_BEFORE_OLD =
      Pattern.compile(
          NEW_WORDS
              + "([-_ ][-_ a-z]+),"
              + OLD_WORDS
              + "\\1|([-_ a-z]+[-_ ])"
              + NEW_WORDS
              + ",\\2"
              + OLD_WORDS);

  private static final Pattern PLAIN_NAME = Pattern.compile("(?=.)" + IDS);

  /** What pandas, R and databases call a column of row numbers. */
  private static final Pattern ROW_NUMBER =
      Pattern.compile("(?i)|unnamed.*|index|row.*|(edge.?)?id");

  /** What is no id even beside just one other column. */
  private static final Pattern COUNTER =
      Pattern.compile(Schema.ROW_COUNTER.pattern() + "|date|day|time(stamp)?");

  /** Two names, in lower case, that belong together. Those that end in 1 and 2 also do. */
  private static final Pattern PAIR =
      Pattern.compile(
          "(.*)a \\1b|(.*)0 \\2[1]|(.*)1 \\3[2]|u v|i j|x y|s [td]|row col(umn)?|head tail|tail head|parent child|child parent"
              + "|follower follow(ee|ed|ing)|citing cited|sender re(ceiver|cipient)|(page|url) (out)?link");

  private EdgeColumnNames() {}

  private static Pattern idsWith(String words) {
    return Pattern.compile(words + IDS + "|" + IDS + words);
  }

  static boolean isWeight(String name) {
    return WEIGHT.matcher(name).matches();
  }

  /** Whether it is a name such as {@code page} or {@code node_id}. */
  static boolean namesVertices(String name) {
    return name.matches("(?i)(node|vertex|page|url|uri)s?.?(id|url)?|(host|domain)s?");
  }

  static boolean isRowNumber(String name) {
    return Schema.ROW_COUNTER.matcher(name).matches();
  }

  /** Whether a first line that starts so is a header. */
  static boolean areSourceAndTarget(String first, String second, InputRules rules) {
    return rules.isEarlier()
        ? USUAL.contains(List.of(first.toLowerCase(Locale.ROOT), second.toLowerCase(Locale.ROOT)))
        : first.length() + second.length() < 64
            && !(first + second).matches("(?is).*[0-9/].*|startend")
            && sourceAndTarget(List.of(first, second)).isPresent();
  }

  /**
   * The positions of the only name like {@code src_host} and the only one like {@code dst_host}.
   */
  static Optional<List<Integer>> sourceAndTarget(List<String> names) {
    List<Integer> sources = matching(names, SOURCE_NAME);
    List<Integer> targets = matching(names, TARGET_NAME);
    return sources.size() == 1 && targets.size() == 1
        ? Optional.of(List.of(sources.getFirst(), targets.getFirst()))
        : Optional.empty();
  }

  /**
   * The positions of a redirect's ends, among names such as {@code new_url,old_url}. One of the two
   * may say nothing of its direction, as in {@code canonical,url}.
   */
  static Optional<List<Integer>> oldAndNew(List<String> names) {
    if (NEW_BEFORE_OLD.matcher(String.join(",", names)).matches()) {
      return Optional.of(List.of(1, 0));
    }
    List<Integer> olds = matching(names, OLD_NAME);
    List<Integer> news = matching(names, NEW_NAME);
    List<Integer> from = olds.isEmpty() ? matching(names, PLAIN_NAME) : olds;
    List<Integer> to = news.isEmpty() ? matching(names, PLAIN_NAME) : news;
    return from.size() == 1 && to.size() == 1 && !from.equals(to) && !mayBeIds(names)
        ? Optional.of(List.of(from.getFirst(), to.getFirst()))
        : Optional.empty();
  }

  static boolean mayBeIds(List<String> names) {
    return String.join("", names).matches("(?s).*[0-9/].*");
  }

  /** Whether a line is a header such as {@code to-url,from-url} or {@code moved_to,moved_from}. */
  static boolean nameBothEnds(List<String> names) {
    if (mayBeIds(names)) {
      return false;
    }
    // Two ids in the usual order, such as Source_code Target_code, do no harm as a record.
    List<String> sources = names.size() == 2 ? names.subList(1, 2) : names;
    return sourceAndTarget(names).isPresent()
        || !Collections.disjoint(besideWord(sources, SOURCE_WORD), besideWord(names, TARGET_WORD));
  }

  /** The other words of each name that has such a word. */
  private static List<List<String>> besideWord(List<String> names, Pattern word) {
    // With a dot it may be a host, such as target.com.
    return names.stream()
        .filter(name -> !name.contains("."))
        .map(EdgeColumnNames::wordsIn)
        .filter(words -> words.stream().anyMatch(word.asMatchPredicate()))
        .map(words -> words.stream().filter(word.asMatchPredicate().negate()).toList())
        .toList();
  }

  /** Whether it is a name such as {@code page-url}. */
  static boolean namesIds(String name) {
    return name.matches("(?i)(?=[a-z])" + IDS + "([-.]" + IDS + ")+");
  }

  static List<String> wordsIn(String name) {
    return Stream.of(WORD_BOUNDARY.split(name)).map(word -> word.toLowerCase(Locale.ROOT)).toList();
  }

  private static List<Integer> matching(List<String> names, Pattern name) {
    return IntStream.range(0, names.size())
        .filter(
            at ->
                name.matcher(names.get(at).toLowerCase(Locale.ROOT).replaceAll("[^a-z]", ""))
                    .matches())
        .boxed()
        .toList();
  }

  /**
   * Whether two or three names are those of source, target and weight, in that order. Of three, any
   * one could be the odd one out, so something must speak for the order.
   */
  static boolean areInOrder(List<String> names, InputRules rules) {
    boolean three = names.size() == 3;
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      List<String> words = wordsIn(name);
      boolean source = words.stream().anyMatch(SOURCE_WORD.asMatchPredicate());
      boolean target = words.stream().anyMatch(TARGET_WORD.asMatchPredicate());
      boolean notAnId = isWeight(name) || ROW_NUMBER.matcher(name).matches();
      if ((source && column != 0)
          || (target && column != 1)
          || (three && column < 2 && notAnId && !source && !target)) {
        return false;
      }
    }
    if (rules.isEarlier()) {
      return true;
    }
    boolean pair =
        PAIR.matcher((names.get(0) + " " + names.get(1)).toLowerCase(Locale.ROOT)).matches();
    return !COUNTER.matcher(names.get(0)).matches()
        && !names.get(1).isEmpty()
        && (!three || pair || isWeight(names.get(2)) || AMOUNT.matcher(names.get(2)).matches());
  }
}
