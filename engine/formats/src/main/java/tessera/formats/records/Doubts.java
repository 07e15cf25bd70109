package tessera.formats.records;

import static tessera.formats.records.FirstLines.at;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.formats.records.Content.Kind;

/**
 * Refuses a file whose first lines have a second reading, and names the option that settles it.
 * These checks choose nothing: a file that passes is read as its options and its dialect say.
 *
 * @param isFirst false for a later file of an input, whose first line is just one record of many
 */
record Doubts(
    FirstLines head, Dialect dialect, FileInput settings, RecordSink sink, boolean isFirst) {
  /** Where something already speaks for weights, fewer lines than this raise no doubt. */
  private static final int FEWEST_KEYS = 20;

  private static final Pattern OTHER_COMMENT = Pattern.compile("(%|//|;|--)(\\1|\\s)");

  /** Fields, one a line, of which the first leaves a bracket open and the last closes one. */
  private static final Pattern TUPLE =
      Pattern.compile("(?s)[^\n]*(\\([^)\n]*|\\[[^\\]\n]*)\n.*[)\\]]");

  /** With text ids, such a line would pass for a record. */
  static void refuseOtherComments(String location, String text) {
    if (OTHER_COMMENT.matcher(text).lookingAt()) {
      throw new BadInputException(
          "%s: its first line looks like a comment; add --comment '%c' if it is one, or --comment '#' if it is a record"
              .formatted(location, text.charAt(0)));
    }
  }

  static boolean isDigits(String field) {
    return FirstLines.isNumber(field) && !Character.isLetter(field.charAt(0));
  }

  /**
   * For a file that is not said to have a header.
   *
   * @param detected whether its first line is nonetheless read as one
   */
  void check(boolean detected) {
    Content content = sink.content();
    List<List<String>> records = records().limit(FirstLines.SAMPLED).toList();
    // Rows in CSV are refused anyway.
    if (records.isEmpty() || (content.kind() == Kind.ROWS && dialect.isCsv())) {
      return;
    }
    if (!content.numericIds()) {
      headers().refuseFirstLine(settings.header(), isFirst, detected);
    }
    if (detected) {
      return;
    }
    refuseSpacedWeights(records);
    boolean stated = !settings.syntax().separator().isEmpty();
    if (content.kind() == Kind.ROWS) {
      if (!stated && dialect.separator() != Dialect.HIVE && settings.syntax().lists().isEmpty()) {
        refuseUnsplitRows(records);
      }
    } else {
      refuseKeys(records);
    }
    if (!stated
        && !content.numericIds()
        && content.needsSeveralFields()
        && (isFirst || records.size() > 1)) {
      refuseTuples(records);
    }
  }

  HeaderDoubts headers() {
    return new HeaderDoubts(head.location(), records().toList(), dialect, sink);
  }

  /**
   * Whether {@code a<TAB>b 1} may be a link with a weight, as well as one to {@code b 1}. No
   * option, header or suffix has said that only tabs separate.
   */
  static boolean mayHaveSpacedWeights(Dialect dialect, Content content, FileInput settings) {
    return dialect.splitting() == Dialect.Splitting.TABS_IF_ANY
        && content.areLinks()
        && !content.numericIds()
        && settings.syntax().lists().isEmpty()
        && content.idPositions().equals(List.of(0, 1));
  }

  /** Whether a field has a space, and a number after the last. */
  static boolean endsInNumber(String field) {
    int word = field.lastIndexOf(' ') + 1;
    return word > 0 && isDigits(field.substring(word));
  }

  static String doubtAboutWeight(String target) {
    return "the target \"%s\" may end in a weight; add --separator tab if the number is part of the id, or --separator space if it is a weight"
        .formatted(Printable.of(target));
  }

  /** Readers refuse them anywhere, except in a crawl, where only the first lines are in doubt. */
  private void refuseSpacedWeights(List<List<String>> records) {
    if (isFirst
        && dialect.fields() == 2
        && mayHaveSpacedWeights(dialect, sink.content(), settings)) {
      for (List<String> fields : records) {
        if (fields.size() == 2 && endsInNumber(fields.getLast())) {
          throw refusal(doubtAboutWeight(fields.getLast()));
        }
      }
    }
  }

  /**
   * With or without a header. A source such as {@code #top} would vanish with its links. Readers
   * refuse such a line anywhere, except in a crawl, where only the first lines are in doubt.
   */
  void refuseCommentsLikeLinks() {
    Content content = sink.content();
    if (!isFirst
        || !dialect.ids().haveUrls()
        || !content.areLinks()
        || content.kind() == Kind.REDIRECTS
        || !settings.syntax().comment().isEmpty()) {
      return;
    }
    for (String line : head.commentsLikeIds().toList()) {
      if (content.idsIn(fieldsOf(line)).stream().anyMatch(FirstLines::isUrl)) {
        throw refusal(Comments.doubtAbout('"' + Printable.of(line) + '"'));
      }
    }
  }

  private Stream<List<String>> records() {
    return head.all().map(this::fieldsOf);
  }

  private List<String> fieldsOf(String line) {
    return FirstLines.fieldsOf(
        line, sink.content().kind() == Kind.ROWS ? ' ' : dialect.separator());
  }

  /** For a later file that looks like the first: it takes many lines whose first numbers rise. */
  void refuseRowNumbers() {
    List<List<String>> first = records().limit(FEWEST_KEYS).toList();
    double[] keys =
        first.stream()
            .map(List::getFirst)
            .filter(Doubts::isWhole)
            .mapToDouble(Double::parseDouble)
            .toArray();
    if (keys.length == FEWEST_KEYS
        && IntStream.range(1, keys.length).allMatch(at -> keys[at - 1] < keys[at])) {
      refuseKeys(records().limit(FirstLines.SAMPLED).toList());
    }
  }

  /**
   * Three whole numbers may be a key or row number, a source and a target. They are not if the
   * first repeats with another second, which no key can and nearly every list of links does.
   */
  private void refuseKeys(List<List<String>> first) {
    if (!sink.content().areLinks()
        || sink.content().choosesColumns()
        || settings.syntax().lists().isPresent()
        || (sink.content().kind() == Kind.WEIGHTED_LINKS && !endInLinks(first))) {
      return;
    }
    List<String> keys = new ArrayList<>();
    Map<String, String> seconds = new HashMap<>();
    boolean repeats = false;
    for (Iterator<List<String>> lines = records().iterator(); lines.hasNext(); ) {
      List<String> line = lines.next();
      boolean isBad =
          line.size() < 2
              || line.size() > 3
              || line.contains("")
              || (sink.content().numericIds() && !isWhole(line.get(1)));
      if (isBad) {
        continue;
      } else if (line.size() == 2 || !mayEndInId(line)) {
        return;
      }
      String earlier = seconds.put(line.get(0), line.get(1));
      boolean differs = earlier != null && !earlier.equals(line.get(1));
      if (differs && keys.getLast().equals(line.get(0))) {
        return;
      }
      repeats |= differs;
      keys.add(line.get(0));
    }
    if (!keys.isEmpty() && !(repeats && isShuffled(keys))) {
      throw refusal(
          sink.content().kind() == Kind.REDIRECTS
              ? "any of its three columns may hold ids; add --redirects-columns 0,1 or 1,2"
              : "its first column may be a key that counts the rows; add --columns 1,2 if the other two are source and target, or --columns 0,1,2 if they are target and weight");
    }
  }

  /**
   * A job that uses weights has asked for the third column. It is doubted only if every link would
   * be a loop of its own weight, or if the last two columns are as a list of links is, and of one
   * range.
   */
  private static boolean endInLinks(List<List<String>> lines) {
    if (lines.size() < 2
        || !lines.stream()
            .allMatch(line -> line.size() == 3 && line.stream().allMatch(Doubts::isWhole))) {
      return false;
    }
    IntToDoubleFunction greatest =
        at -> lines.stream().mapToDouble(line -> Double.parseDouble(line.get(at))).max().orElse(0);
    boolean loops = lines.stream().allMatch(line -> line.get(0).equals(line.get(1)));
    return (loops && lines.stream().map(List::getLast).distinct().count() > 1)
        || (lines.size() >= FEWEST_KEYS
            && greatest.applyAsDouble(2) >= greatest.applyAsDouble(1)
            && IntStream.range(1, lines.size())
                .anyMatch(
                    at ->
                        lines.get(at).get(1).equals(lines.get(at - 1).get(1))
                            && !lines.get(at).get(2).equals(lines.get(at - 1).get(2))));
  }

  /** Whether a line of three fields may be a key and two ids. Any number is a text id. */
  private boolean mayEndInId(List<String> line) {
    if (!sink.content().numericIds() && isWhole(line.get(0))) {
      return FirstLines.isNumber(line.get(2));
    }
    return isWhole(line.get(1)) && isWhole(line.get(2));
  }

  private static boolean isWhole(String field) {
    return FirstLines.isNumber(field)
        && Character.isDigit(field.charAt(field.length() - 1))
        && Double.parseDouble(field) % 1 == 0;
  }

  /** Row numbers do repeat where frames were joined, but never fall twice in a row. */
  private static boolean isShuffled(List<String> keys) {
    Comparator<String> order = Comparator.comparingInt(String::length).thenComparing(key -> key);
    IntPredicate falls = at -> order.compare(keys.get(at - 1), keys.get(at)) > 0;
    return IntStream.range(2, keys.size()).anyMatch(falls.and(at -> falls.test(at - 1)));
  }

  /** As Spark's {@code saveAsTextFile} writes pairs. */
  private void refuseTuples(List<List<String>> records) {
    if (records.stream()
        .map(fields -> String.join("\n", fields))
        .allMatch(TUPLE.asMatchPredicate())) {
      throw refusal(
          "its lines are tuples in brackets; write the fields alone, with tabs between them, or add --separator %s if the brackets are part of the ids"
              .formatted(TextBinding.spell(dialect.separator())));
    }
  }

  /** A whole line or list would pass for one page. */
  private void refuseUnsplitRows(List<List<String>> rows) {
    List<String> innerTargets =
        rows.stream()
            .filter(row -> row.size() > 2)
            .flatMap(row -> row.subList(1, row.size() - 1).stream())
            .toList();
    for (String sign : List.of(",", ";", "|")) {
      Predicate<String> isList =
          Pattern.compile("^(?!.*://).*[%1$s]|://.*[%1$s]\\w+://".formatted(sign)).asPredicate();
      if (innerTargets.isEmpty()
          ? rows.stream().map(List::getLast).anyMatch(isList)
          : innerTargets.stream().allMatch(target -> target.endsWith(sign))) {
        throw refusal(
            "its targets may have %s between them; add --separator %1$s, or --separator space if that is part of their ids"
                .formatted(TextBinding.spell(sign.charAt(0))));
      }
    }
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(head.location() + ": " + reason);
  }
}
