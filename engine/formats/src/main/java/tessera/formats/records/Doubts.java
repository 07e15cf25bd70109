package tessera.formats.records;

import static tessera.formats.records.FirstLines.at;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Trait;
import tessera.formats.records.Content.Kind;
import tessera.formats.records.RecordSink.Naming;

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

  /** Unlike a host, a path or a time, it has no dot or slash, and starts with no digit. */
  private static final Pattern PLAIN_WORDS = Pattern.compile("[^0-9./][^./]*+");

  private static final Pattern DOTTED_NAME = Pattern.compile("[^0-9./:@][^/:@]*+");
  private static final Pattern DOT = Pattern.compile("\\.");
  private static final Pattern LAST_DIGITS = Pattern.compile("[0-9]+$");

  /** As Hadoop, Spark and Hive name the pieces that they cut a table into. */
  private static final Pattern PART =
      Pattern.compile("(?s)(.*/)?(part[-_.]?([mr]-)?[0-9][^/]*|[0-9]+(_[0-9]+)?(\\.[^/]*)?)");

  private static final Pattern OTHER_COMMENT = Pattern.compile("(%|//|;|--)(\\1|\\s)");
  private static final Pattern OPEN_BRACKET = Pattern.compile("(?s).*(\\([^)]*|\\[[^\\]]*)");

  /** With text ids, such a line would pass for a record. */
  static void refuseOtherComments(String location, String text) {
    if (OTHER_COMMENT.matcher(text).lookingAt()) {
      throw new BadInputException(
          "%s: its first line looks like a comment; add --comment '%c' if it is one, or --comment '#' if it is a record"
              .formatted(location, text.charAt(0)));
    }
  }

  /** Whether the ids of a line are words such as {@code url}, beside no number or URL. */
  static boolean arePlainWords(List<String> fields, Content content) {
    return idsOf(fields, content).stream().allMatch(PLAIN_WORDS.asMatchPredicate())
        && fields.stream().noneMatch(each -> isDigits(each) || FirstLines.isUrl(each));
  }

  static boolean areUrls(List<String> fields, Content content) {
    return idsOf(fields, content).stream().anyMatch(FirstLines::isUrl);
  }

  private static List<String> idsOf(List<String> fields, Content content) {
    return at(fields, content.idPositions());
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
    if (!content.numericIds() && mayBeHeader(records, detected)) {
      throw refusal(
          "its first line may be a header or a record; " + howToStateHeader(records.getFirst()));
    } else if (detected) {
      return;
    }
    refuseSpacedWeights(records);
    boolean stated = !settings.syntax().separator().isEmpty();
    if (content.kind() == Kind.ROWS) {
      if (!stated && dialect.separator() != Dialect.HIVE && settings.syntax().lists().isEmpty()) {
        refuseUnsplitRows();
      }
    } else if (content.areLinks() && !content.choosesColumns()) {
      refuseKeys(records);
    }
    if (!stated
        && !content.numericIds()
        && content.needsSeveralFields()
        && (isFirst || records.size() > 1)) {
      refuseTuples(records);
    }
  }

  /**
   * For a later file that is said to have a header. One that a cut has left without it would lose
   * its first record, so names that differ from the first file's must not be able to be ids.
   */
  void refuseLackOfHeader(Dialect usual) {
    Content content = sink.content();
    List<String> names = dialect.firstLine().orElseThrow().names();
    // pandas saves an empty frame as the one line "". A missing name is refused anyway.
    if (usual.firstLine().orElseThrow().names().containsAll(names)
        || String.join("", names).isEmpty()
        || String.join("", usual.firstLine().orElseThrow().names()).isEmpty()
        || !content.chosen().stream().limit(names.size()).allMatch(ChosenColumns::isPosition)
        || (content.numericIds() && !names.stream().allMatch(Doubts::isDigits))
        || (usual.has(Trait.NAMES) && dialect.has(Trait.NAMES))) {
      return;
    }
    List<String> first = records().findFirst().orElseThrow();
    boolean isUnnamed = sink.naming(first) == Naming.UNKNOWN;
    if ((content.areLinks() && !content.choosesColumns())
        ? isUnnamed || usual.has(Trait.NAMES) != dialect.has(Trait.NAMES)
        : isUnnamed
            && (content.areLinks() || content.choosesColumns())
            && ((usual.has(Trait.WORDS) && !dialect.has(Trait.WORDS))
                || isSpeltAsIds(first)
                || comesAgain(first))) {
      throw refusal(
          "its first line is not the header that the first file has, and may be a record; give each file that header"
              + (content.choosesColumns()
                  ? ""
                  : ", or add --columns 0,1 if each has one of its own"));
    }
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
    head.commentsLikeIds()
        .filter(line -> areUrls(fieldsOf(line), content))
        .findFirst()
        .ifPresent(
            line -> {
              throw refusal(Comments.doubtAbout('"' + Printable.of(line) + '"'));
            });
  }

  private Stream<List<String>> records() {
    return head.all().map(this::fieldsOf);
  }

  private List<String> fieldsOf(String line) {
    return FirstLines.fieldsOf(
        line, sink.content().kind() == Kind.ROWS ? ' ' : dialect.separator());
  }

  private boolean mayBeHeader(List<List<String>> records, boolean detected) {
    Content content = sink.content();
    List<String> first = records.getFirst();
    List<List<String>> later = records.subList(1, records.size());
    Predicate<List<String>> plain = fields -> arePlainWords(fields, content);
    Naming naming = sink.naming(first);
    FileInput.Header header = settings.header();
    if (header == FileInput.Header.NONE || header == FileInput.Header.NAMED) {
      return naming == Naming.DOUBTFUL && content.kind() == Kind.REDIRECTS;
    } else if (detected) {
      // One word above others may be the first of them.
      boolean announced = header != FileInput.Header.ABSENT && naming == Naming.KNOWN;
      return content.isList()
          && first.size() == 1
          && !announced
          && (later.isEmpty() || later.stream().anyMatch(plain));
    } else if (content.kind() == Kind.RECORDS) {
      // A job's own parser sees the line, and no option may reach the file.
      return false;
    } else if (!isFirst
        && dialect.ids().haveUrls()
        && content.areLinks()
        && content.kind() != Kind.REDIRECTS) {
      // The readers of a crawl take a header for a bad record, wherever it stands.
      return false;
    } else if (naming == Naming.KNOWN || (naming == Naming.DOUBTFUL && isFirst)) {
      return true;
    } else if ((!content.areLinks() && content.kind() != Kind.VERTICES && !content.hasProse())
        || (!isFirst && content.kind() == Kind.ROWS)
        || isSpeltAsIds(first)) {
      return false;
    } else if (standsApart(first, later) || (!later.isEmpty() && hasLoneDottedNames(first))) {
      return true;
    } else if (!plain.test(first)) {
      return false;
    } else if (content.hasProse()) {
      return !later.isEmpty() && later.stream().noneMatch(plain) && allPlain(first);
    }
    boolean delimited = isFirst && dialect.separator() != ' ' && content.kind() != Kind.ROWS;
    if (delimited && isDeclared()) {
      return true;
    }
    if (!content.areLinks()) {
      return false;
    }
    // A part may begin at any link, so it takes the name of a column, or nothing but URLs below.
    if (!isFirst && naming == Naming.UNKNOWN && PART.matcher(head.location()).matches()) {
      return !later.isEmpty() && later.stream().allMatch(line -> areUrls(line, content));
    }
    List<String> names = idsOf(first, content);
    if (isFirst
        && dialect.separator() != Dialect.HIVE
        && String.join("", names).chars().noneMatch(Character::isDigit)) {
      return true;
    }
    // Hive writes no header, and ids are often numbered. There it takes words that do not come
    // again.
    if ((delimited && dialect.separator() == '\t')
        || (!later.isEmpty() && later.stream().noneMatch(this::startsWithWord))) {
      return !comesAgain(first);
    }
    return isFirst && !later.isEmpty() && areAlone(names);
  }

  private boolean comesAgain(List<String> first) {
    return records().skip(1).flatMap(List::stream).anyMatch(idsOf(first, sink.content())::contains);
  }

  /**
   * Whether an id has several digits, which few names do, and one below it is as long or differs
   * only in its number. So it is with hashes, UUIDs and {@code user17}.
   */
  private boolean isSpeltAsIds(List<String> first) {
    Predicate<String> numbered = id -> id.chars().filter(Character::isDigit).count() > 1;
    for (int column : sink.content().idPositions()) {
      String id = at(first, List.of(column)).getFirst();
      if (numbered.test(id)
          && PLAIN_WORDS.matcher(id).matches()
          && records()
              .skip(1)
              .flatMap(line -> idsOf(line, sink.content()).stream())
              .anyMatch(
                  other ->
                      stemOf(other).equals(stemOf(id))
                          || (numbered.test(other) && other.length() == id.length()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether no later line has any of these words, even with another number at its end, as {@code
   * u7} has for {@code u1}. One with digits within it, such as a hash, is no name.
   */
  private boolean areAlone(List<String> words) {
    List<String> stems = words.stream().map(Doubts::stemOf).toList();
    return stems.stream().flatMapToInt(String::chars).noneMatch(Character::isDigit)
        && records().skip(1).flatMap(List::stream).map(Doubts::stemOf).noneMatch(stems::contains);
  }

  /**
   * Whether an input begins with names such as {@code buyer.nick} or {@code src.ip}, no part of
   * which comes again. The labels of hosts do, as {@code com} or {@code www}.
   */
  private boolean hasLoneDottedNames(List<String> first) {
    Content content = sink.content();
    List<String> names = idsOf(first, content);
    if (!isFirst
        || !content.areLinks()
        || content.kind() == Kind.REDIRECTS
        || dialect.separator() == Dialect.HIVE
        || arePlainWords(first, content)
        || !names.stream().allMatch(DOTTED_NAME.asMatchPredicate())
        || first.stream().anyMatch(each -> isDigits(each) || FirstLines.isUrl(each))) {
      return false;
    }
    List<String> labels = names.stream().flatMap(DOT::splitAsStream).toList();
    return records()
        .skip(1)
        .flatMap(List::stream)
        .flatMap(DOT::splitAsStream)
        .noneMatch(labels::contains);
  }

  private static String stemOf(String word) {
    return LAST_DIGITS.matcher(word).replaceFirst("#");
  }

  private boolean startsWithWord(List<String> fields) {
    return PLAIN_WORDS.matcher(idsOf(fields, sink.content()).getFirst()).matches();
  }

  /** Whether it is CSV or TSV by an option, its name or its signs, which writers give a header. */
  private boolean isDeclared() {
    return dialect.splitting() != Dialect.Splitting.TABS_IF_ANY
        && dialect.separator() != Dialect.HIVE;
  }

  private static boolean allPlain(List<String> fields) {
    return fields.stream().allMatch(PLAIN_WORDS.asMatchPredicate());
  }

  /** As {@code page.url,link.url} is, or the {@code 0,1} that pandas writes above any text. */
  private boolean standsApart(List<String> first, List<List<String>> later) {
    Content content = sink.content();
    Predicate<List<String>> urls = fields -> areUrls(fields, content);
    if (later.isEmpty()) {
      return false;
    } else if (IntStream.range(0, first.size()).allMatch(at -> first.get(at).equals(at + ""))) {
      return later.stream()
          .flatMap(fields -> idsOf(fields, content).stream())
          .noneMatch(Doubts::isDigits);
    }
    boolean isDotted = content.areLinks() && !arePlainWords(first, content);
    Predicate<List<String>> unlike = urls.or(fields -> isDotted && arePlainWords(fields, content));
    // A later file may start with a link between hosts, so there it takes the names of ids.
    return (isFirst || sink.naming(first) == Naming.DOUBTFUL)
        && ((dialect.isCsv() && later.stream().anyMatch(urls)) || later.stream().allMatch(unlike))
        && idsOf(first, content).stream().allMatch(name -> name.matches("[^:/][^:]*"))
        && first.stream().noneMatch(each -> isDigits(each) || FirstLines.isUrl(each));
  }

  private String howToStateHeader(List<String> first) {
    boolean announced = settings.header() != FileInput.Header.ABSENT;
    return switch (sink.content().kind()) {
      case REDIRECTS ->
          "add --redirects-columns OLD,NEW with the names of two columns, or --redirects-columns 0,1 if it is a redirect from %s"
              .formatted(Printable.of(first.getFirst()));
      case VERTICES ->
          "add --vertices-column %s if it is a header, or else %s"
              .formatted(
                  Printable.of(first.getFirst()),
                  announced ? "put the header id above it" : "--no-header");
      case IDS, VALUES -> "remove it if it is a header, or else add --no-header";
      default ->
          isFirst
              ? "add --header or --no-header"
              : "add --no-header if it is a record; otherwise remove it, or give every file a header and add --header";
    };
  }

  /** For a later file that looks like the first: it takes many lines whose first numbers rise. */
  void refuseRowNumbers() {
    if (!sink.content().areLinks() || sink.content().choosesColumns()) {
      return;
    }
    double[] last = {Double.NEGATIVE_INFINITY};
    List<List<String>> rising =
        records()
            .limit(FirstLines.SAMPLED)
            .takeWhile(
                line -> {
                  double before = last[0];
                  last[0] = isWhole(line.getFirst()) ? Double.parseDouble(line.getFirst()) : before;
                  return last[0] > before;
                })
            .toList();
    if (rising.size() >= FEWEST_KEYS) {
      refuseKeys(rising);
    }
  }

  /**
   * Three whole numbers may be a key or row number, a source and a target. They are not if the
   * first repeats with another second, which no key can and nearly every list of links does.
   */
  private void refuseKeys(List<List<String>> first) {
    if (settings.syntax().lists().isPresent()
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
        column ->
            lines.stream()
                .mapToDouble(line -> Double.parseDouble(line.get(column)))
                .max()
                .orElse(0);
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
    int falls = 0;
    for (int at = 1; at < keys.size() && falls < 2; at++) {
      String last = keys.get(at - 1);
      String next = keys.get(at);
      int order =
          last.length() == next.length() ? last.compareTo(next) : last.length() - next.length();
      falls = order > 0 ? falls + 1 : 0;
    }
    return falls == 2;
  }

  /** As Spark's {@code saveAsTextFile} writes pairs. */
  private void refuseTuples(List<List<String>> records) {
    if (records.stream()
        .allMatch(
            fields ->
                fields.size() > 1
                    && OPEN_BRACKET.matcher(fields.getFirst()).matches()
                    && fields.getLast().matches("(?s).*[)\\]]"))) {
      throw refusal(
          "its lines are tuples in brackets; write the fields alone, with tabs between them, or add --separator %s if the brackets are part of the ids"
              .formatted(TextBinding.spell(dialect.separator())));
    }
  }

  /** A whole line or list would pass for one page. */
  private void refuseUnsplitRows() {
    List<List<String>> rows = records().limit(FirstLines.SAMPLED).toList();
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
