package tessera.formats.records;

import static tessera.formats.records.FirstLines.most;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput.Header;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Trait;
import tessera.formats.records.Content.Kind;
import tessera.formats.records.RecordSink.Naming;

/**
 * Refuses a first line that may be a header or a record. It is a record if it is spelt as the ids
 * below it are.
 *
 * @param lines the fields of the file's first lines
 */
record HeaderDoubts(String location, List<List<String>> lines, Dialect dialect, RecordSink sink) {
  /** Unlike a host, a path or a time, it has no dot or slash, and starts with no digit. */
  private static final Pattern PLAIN_WORDS = Pattern.compile("[^0-9./][^./]*+");

  private static final Pattern DOTTED_NAME = Pattern.compile("[^0-9./:@][^/:@]*+");

  /** As Hadoop, Spark and Hive name the pieces that they cut a table into. */
  private static final Pattern PART =
      Pattern.compile("(?s)(.*/)?(part[-_.]?([mr]-)?[0-9][^/]*|[0-9]+(_[0-9]+)?(\\.[^/]*)?)");

  /** Whether the ids of a line are words such as {@code url}, beside no number or URL. */
  static boolean arePlainWords(List<String> line, Content content) {
    return content.idsIn(line).stream().allMatch(PLAIN_WORDS.asMatchPredicate()) && !hasData(line);
  }

  private static boolean hasData(List<String> line) {
    return line.stream().anyMatch(field -> Doubts.isDigits(field) || FirstLines.isUrl(field));
  }

  /**
   * For a file that is not said to have a header.
   *
   * @param isFirst false for a later file, whose first line is just one record of many
   * @param detected whether that line is nonetheless read as a header
   */
  void refuseFirstLine(Header header, boolean isFirst, boolean detected) {
    if (!mayBeHeader(header, isFirst, detected)) {
      return;
    }
    String word = Printable.of(lines.getFirst().getFirst());
    String remedy =
        switch (sink.content().kind()) {
          case REDIRECTS ->
              "add --redirects-columns OLD,NEW with the names of two columns, or --redirects-columns 0,1 if it is a redirect from "
                  + word;
          case VERTICES ->
              "add --vertices-column %s if it is a header, or else %s"
                  .formatted(
                      word, header == Header.ABSENT ? "--no-header" : "put the header id above it");
          case IDS, VALUES -> "remove it if it is a header, or else add --no-header";
          default ->
              isFirst
                  ? "add --header or --no-header"
                  : "add --no-header if it is a record; otherwise remove it, or give every file a header and add --header";
        };
    throw new BadInputException(
        location + ": its first line may be a header or a record; " + remedy);
  }

  /**
   * For a later file that is said to have a header. One that a cut has left without it would lose
   * its first record, so names that the first file lacks must not be able to be ids.
   */
  void refuseLackOfHeader(Dialect usual) {
    Content content = sink.content();
    List<String> names = dialect.firstLine().orElseThrow().names();
    List<String> known = usual.firstLine().orElseThrow().names();
    // pandas saves an empty frame as the one line "". A missing name is refused anyway.
    if (known.containsAll(names)
        || Stream.of(names, known).anyMatch(line -> String.join("", line).isEmpty())
        || !content.chosen().stream().limit(names.size()).allMatch(ChosenColumns::isPosition)
        || (content.numericIds() && !names.stream().allMatch(Doubts::isDigits))
        || !(content.areLinks() || content.choosesColumns())) {
      return;
    }
    boolean isUnnamed = sink.naming(lines.getFirst()) == Naming.UNKNOWN;
    boolean isUnlike = usual.has(Trait.WORDS) && !dialect.has(Trait.WORDS);
    if (content.choosesColumns()
        ? isUnnamed && (isUnlike || isNumberedAsBelow() || comesAgain())
        : isUnnamed || usual.has(Trait.NAMES) != dialect.has(Trait.NAMES)) {
      throw new BadInputException(
          location
              + ": its first line is not the header that the first file has, and may be a record; give each file that header"
              + (content.choosesColumns() ? "" : ", or add --columns 0,1 if each has its own"));
    }
  }

  private boolean mayBeHeader(Header header, boolean isFirst, boolean detected) {
    Content content = sink.content();
    List<String> first = lines.getFirst();
    List<List<String>> later = lines.stream().skip(1).limit(FirstLines.SAMPLED).toList();
    Predicate<List<String>> plain = line -> arePlainWords(line, content);
    Naming naming = sink.naming(first);
    boolean links = content.areLinks();
    if (header == Header.NONE || header == Header.NAMED) {
      return naming == Naming.DOUBTFUL && content.kind() == Kind.REDIRECTS;
    } else if (detected) {
      // One word above others may be the first of them.
      boolean lone =
          content.isList()
              && first.size() == 1
              && (header == Header.ABSENT || naming != Naming.KNOWN);
      return lone && (later.isEmpty() || later.stream().anyMatch(plain));
    } else if (content.kind() == Kind.RECORDS) {
      // A job's own parser sees the line.
      return false;
    } else if (!isFirst && links && content.kind() != Kind.REDIRECTS && dialect.ids().haveUrls()) {
      // Readers take a header for a bad record. A file's own may give its columns another order.
      return plain.test(first)
          && (naming == Naming.PARTIAL
              || (naming == Naming.UNKNOWN && !PART.matcher(location).matches()));
    } else if (naming == Naming.KNOWN || (naming == Naming.DOUBTFUL && isFirst)) {
      return true;
    } else if (isFirst
        ? !links && content.kind() != Kind.VERTICES && !content.hasProse()
        : content.isList() || content.kind() == Kind.ROWS) {
      return false;
    } else if (IntStream.range(0, first.size()).allMatch(at -> first.get(at).equals(at + ""))) {
      // pandas writes 0,1 above any text.
      return !later.isEmpty() && below().noneMatch(Doubts::isDigits);
    } else if (hasData(first) || isNumberedAsBelow()) {
      return false;
    } else if ((isFirst || plain.test(first))
        && most(later, line -> content.idsIn(line).stream().anyMatch(FirstLines::isUrl))) {
      return ids().stream().allMatch(name -> name.matches("[^:/][^:]*"));
    } else if (content.hasProse()) {
      return !later.isEmpty()
          && later.stream().noneMatch(plain)
          && first.stream().allMatch(PLAIN_WORDS.asMatchPredicate());
    } else if (!isFirst && naming != Naming.DOUBTFUL) {
      // A part may begin at any link, so there it takes the name of a column.
      boolean apart = !later.isEmpty() && later.stream().noneMatch(this::startsWithWord);
      return plain.test(first)
          && apart
          && !comesAgain()
          && (naming != Naming.UNKNOWN || !PART.matcher(location).matches());
    }
    return plain.test(first) ? mayBeNames(later) : links && mayBeSignedNames(later);
  }

  /** For plain words. Writers of CSV and TSV add a header, and Hive adds none. */
  private boolean mayBeNames(List<List<String>> later) {
    boolean hive = dialect.separator() == Dialect.HIVE;
    boolean blanks = dialect.separator() == ' ' || sink.content().kind() == Kind.ROWS;
    boolean declared = !hive && !blanks && dialect.splitting() != Dialect.Splitting.TABS_IF_ANY;
    if (declared || !sink.content().areLinks()) {
      return declared;
    } else if (!hive && digitsIn(String.join("", ids())) == 0) {
      return true;
    } else if ((!hive && !blanks)
        || (!later.isEmpty() && later.stream().noneMatch(this::startsWithWord))) {
      return !comesAgain();
    }
    // The word u1 comes again in u7. One with digits within it is rather a hash.
    List<String> stems = ids().stream().map(HeaderDoubts::stemOf).toList();
    return !later.isEmpty()
        && digitsIn(String.join("", stems)) == 0
        && below().map(HeaderDoubts::stemOf).noneMatch(stems::contains);
  }

  /** As {@code buyer.nick} is, above plain words or where no label comes again, as a host's do. */
  private boolean mayBeSignedNames(List<List<String>> later) {
    List<String> labels = ids().stream().flatMap(id -> Stream.of(id.split("\\.", -1))).toList();
    if (later.isEmpty() || !ids().stream().allMatch(name -> name.matches("[^:/][^:]*"))) {
      return false;
    }
    return later.stream().allMatch(line -> arePlainWords(line, sink.content()))
        || (sink.content().kind() != Kind.REDIRECTS
            && dialect.separator() != Dialect.HIVE
            && ids().stream().allMatch(DOTTED_NAME.asMatchPredicate())
            && below().flatMap(id -> Stream.of(id.split("\\.", -1))).noneMatch(labels::contains));
  }

  /**
   * Whether an id has several digits, and either one below differs only in its number, as with
   * {@code user17}, or the digits are within it and most ids below are as long, as with hashes and
   * UUIDs.
   */
  private boolean isNumberedAsBelow() {
    for (String id : ids()) {
      Predicate<String> isAsLong = other -> digitsIn(other) > 1 && other.length() == id.length();
      boolean isHash = digitsIn(stemOf(id)) > 0 && most(below().toList(), isAsLong);
      if (digitsIn(id) > 1
          && (isHash || below().map(HeaderDoubts::stemOf).anyMatch(stemOf(id)::equals))) {
        return true;
      }
    }
    return false;
  }

  private boolean comesAgain() {
    return below().anyMatch(ids()::contains);
  }

  private boolean startsWithWord(List<String> line) {
    return PLAIN_WORDS.matcher(sink.content().idsIn(line).getFirst()).matches();
  }

  private List<String> ids() {
    return sink.content().idsIn(lines.getFirst());
  }

  /** In rows, every field is an id. */
  private Stream<String> below() {
    boolean rows = sink.content().kind() == Kind.ROWS;
    return lines.stream()
        .skip(1)
        .flatMap(line -> (rows ? line : sink.content().idsIn(line)).stream());
  }

  private static long digitsIn(String text) {
    return text.chars().filter(Character::isDigit).count();
  }

  private static String stemOf(String word) {
    return word.replaceFirst("[0-9]+$", "#");
  }
}
