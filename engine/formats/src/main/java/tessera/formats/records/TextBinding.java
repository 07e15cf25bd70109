package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.formats.records.FirstLines.has;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Ids;
import tessera.core.input.Dialect.Shape;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Dialect.Trait;
import tessera.core.input.Split;
import tessera.formats.records.Content.Kind;

/**
 * Binds the dialect of a text file, from the options, its name and its first lines, or refuses it.
 * The rules are those of {@code docs/reference/input.md}.
 *
 * <p>The driver does this once for each kind of file in an input; see {@link RecordFiles#bind}. A
 * reader does it only for a list that nobody has bound. If its file's first line has another {@link
 * Shape} than the input's, it looks whether the file as a whole has another writer.
 */
public final class TextBinding {
  private static final Pattern STARTS_QUOTED = Pattern.compile("(?s)(\"[^\"]*+\")++([ \t].*)?");
  private static final Pattern ONLY_SOURCE_QUOTED = Pattern.compile("\"[^\"#\t]++\"\t[^\"\\s]");
  private static final Pattern ID_BEFORE_SEPARATOR = Pattern.compile("#[^#\\s]\\S*?[\001;|,]");

  private static final Pattern PAGE_OR_NULL = Pattern.compile("(?s).*[:/].*|NA|NULL|\\\\N|");

  /** How many of a crawl's first lines may be stray, and how many may have an odd source. */
  private static final int ODD_LINES = 2;

  /** How many first lines show the usual shape. Any odd one among them is outnumbered. */
  private static final int SHAPED = 5;

  private final String location;
  private final FileInput settings;
  private final TextFormat format;
  private final RecordSink sink;
  private final Content content;
  private final String text;
  private final boolean startsFile;
  private final boolean isCut;
  private @Nullable List<String> sampled;

  /**
   * @param head as {@link OpenSplit#head} gives it
   */
  TextBinding(Split split, TextFormat format, String head, RecordSink sink) {
    location = split.location();
    settings = split.settings();
    startsFile = split.start() == 0;
    this.format = format;
    this.sink = sink;
    content = sink.content();
    isCut = head.length() >= OpenSplit.HEAD_BYTES - TextWindow.BYTE_ORDER_MARK_BYTES;
    int end = isCut && head.contains("\n") ? head.lastIndexOf('\n') : head.length();
    String whole = new String(head.substring(0, end).getBytes(ISO_8859_1), UTF_8);
    if (isCut && end == head.length()) {
      // A long line has lost the end of its list, and of any quotes around that.
      whole += whole.matches("(?s)[^\\]}]*[\\[{][^\\]}]*") ? "]" : "";
      whole += FirstLines.hasOddQuotes(whole) ? "\"" : "";
    }
    text = settings.backslashEscapes() ? whole.replace("\\\\", "_").replace("\\\"", "_") : whole;
  }

  /** The dialect of the input, unless this file as a whole has another. */
  Dialect obeying(Optional<Dialect> bound) {
    if (bound.isEmpty()) {
      return bind(List.of());
    }
    Dialect usual = bound.get();
    FirstLines head = head(usual.comment());
    Optional<Shape> first = head.all().findFirst().map(line -> shapeOf(line, usual.separator()));
    if (first.equals(usual.firstLine())) {
      if (startsFile && !statesHeader() && usual.fields() == 3) {
        new Doubts(head, usual, settings, sink, false).refuseRowNumbers();
      }
      return usual;
    }
    List<String> records = records();
    char sign = (char) usual.separator();
    char separator =
        statedSeparator()
            .orElseGet(() -> choiceIn(records).inPlaceOf(sign, usual.ids() == Ids.ONLY_URLS));
    // One line cannot show that tabs, which separate all others, have given way to spaces.
    boolean obeys = separator == sign && usual.has(Trait.TABS) && header().isEmpty() && !hasTabs();
    Dialect own = obeys ? usual : dialectAt(separator, usual.padded(), usual.ids());
    return checked(own, bound);
  }

  /** Whether the file has anything to bind a dialect from. */
  boolean hasLines() {
    return head(comment()).all().findAny().isPresent();
  }

  /** Whether the first lines of these files are enough to bind their input. */
  static boolean areEnough(List<TextBinding> files) {
    return files.stream().anyMatch(file -> file.isCut)
        || files.stream().flatMap(file -> file.lines().stream()).count() >= FirstLines.SAMPLED;
  }

  /** For the first file of an input. The lines of these further ones count as its own. */
  Dialect bind(List<TextBinding> further) {
    List<String> records = records();
    List<String> all =
        Stream.concat(records.stream(), further.stream().flatMap(file -> file.records().stream()))
            .toList();
    char common = statedSeparator().orElseGet(() -> choiceIn(all).betweenFields(Optional.empty()));
    char separator =
        further.isEmpty() || statedSeparator().isPresent()
            ? common
            : choiceIn(records).inPlaceOf(common, idsIn(all, common) == Ids.ONLY_URLS);
    // The first file may be one odd line.
    TextBinding model =
        further.stream()
            .filter(file -> separator == '\t' && !hasTabs() && file.hasTabs())
            .findFirst()
            .orElse(this);
    Dialect dialect =
        model.dialectAt(
            separator,
            FirstLines.most(all, line -> isPadded(line, separator)),
            idsIn(separator == common ? all : records, separator));
    return checked(dialect, Optional.empty());
  }

  /** A later file has the input's dialect to compare with. */
  private Dialect checked(Dialect dialect, Optional<Dialect> usual) {
    Doubts doubts = new Doubts(head(comment()), dialect, settings, sink, usual.isEmpty());
    if (!statesHeader()) {
      doubts.check(isDetected(lines(), (char) dialect.separator()));
    } else if (usual.isPresent()) {
      doubts.headers().refuseLackOfHeader(usual.get());
    }
    doubts.refuseCommentsLikeLinks();
    return dialect;
  }

  private List<String> lines() {
    if (sampled == null) {
      sampled = head(comment()).sample();
    }
    // Comments must be split to see if they are records.
    return sampled.isEmpty() && sink.checksComments()
        ? head(Dialect.NO_COMMENT).sample().stream()
            .filter(line -> ID_BEFORE_SEPARATOR.matcher(line).lookingAt())
            .toList()
        : sampled;
  }

  private boolean hasTabs() {
    return Stream.concat(header().stream(), lines().stream()).anyMatch(line -> line.contains("\t"));
  }

  private List<String> records() {
    if (settings.syntax().comment().isEmpty()
        && content.areLinks()
        && !content.numericIds()
        && !format.csv()) {
      Doubts.refuseOtherComments(location, text);
    }
    List<String> lines = lines();
    boolean headed = header().isPresent() && !lines.isEmpty() && headerIsFirstLine();
    return lines.subList(headed ? 1 : 0, lines.size());
  }

  private int comment() {
    String given = settings.syntax().comment();
    return !given.isEmpty() ? given.charAt(0) : format.csv() ? Dialect.NO_COMMENT : '#';
  }

  private FirstLines head(int comment) {
    return new FirstLines(location, text, comment, format.csv());
  }

  private char named() {
    return format.csv() && !format.namedTsv()
        ? ','
        : format.namedTsv() || content.hasProse() ? '\t' : ' ';
  }

  private boolean statesHeader() {
    return switch (settings.header()) {
      case PRESENT, LAST_COMMENT -> true;
      case AFTER_COMMENTS -> !HeaderLine.isOptional(settings, content);
      case ABSENT, NONE, DETECTED, NAMED -> !settings.syntax().headerLine().isEmpty();
    };
  }

  private boolean headerIsFirstLine() {
    return settings.header() != FileInput.Header.LAST_COMMENT
        && settings.syntax().headerLine().isEmpty();
  }

  private Optional<String> header() {
    List<String> lines = lines();
    if (!settings.syntax().headerLine().isEmpty()) {
      return Optional.of(FirstLines.masked(settings.syntax().headerLine()));
    } else if (settings.header() == FileInput.Header.LAST_COMMENT) {
      return head(comment()).lastComment().or(() -> lines.stream().findFirst());
    }
    return lines.stream()
        .findFirst()
        .filter(
            first ->
                statesHeader()
                    || isDetected(
                        lines, choiceIn(lines.subList(1, lines.size())).afterName(first)));
  }

  /** Whether the first line is a header that need not be there. */
  private boolean isDetected(List<String> lines, char separator) {
    return !lines.isEmpty()
        && HeaderLine.isOptional(settings, content)
        && HeaderLine.isDetected(FirstLines.fieldsOf(lines.getFirst(), separator), settings, sink);
  }

  private SeparatorChoice choiceIn(List<String> records) {
    return new SeparatorChoice(location, records, content, named(), settings.syntax().lists());
  }

  /** That of the option, or of the header. */
  private Optional<Character> statedSeparator() {
    String given = settings.syntax().separator();
    return given.isEmpty()
        ? header()
            .filter(_ -> content.kind() != Kind.ROWS)
            .map(header -> choiceIn(records()).afterName(header))
        : Optional.of(given.charAt(0));
  }

  /**
   * @param usuallyPadded decides if as many records have spaces after their separators as lack them
   */
  private Dialect dialectAt(char separator, boolean usuallyPadded, Ids ids) {
    Optional<String> header = header();
    List<String> records = records();
    boolean quoted = isQuoted(header, records);
    Dialect dialect =
        content.kind() == Kind.ROWS && !format.csv()
            ? dialect(Splitting.BLANKS, separator, comment(), quoted, separator != Dialect.HIVE)
            : ofColumns(separator, header, records, usuallyPadded);
    List<Shape> shapes =
        head(dialect.comment())
            .all()
            .limit(header.isPresent() ? 1 : SHAPED)
            .map(line -> shapeOf(line, dialect.separator()))
            .toList();
    Shape usual =
        shapes.stream()
            .max(Comparator.comparingInt(shape -> Collections.frequency(shapes, shape)))
            .orElse(new Shape(0, List.of(), List.of()));
    return dialect.boundFrom(usual, ids);
  }

  private Dialect ofColumns(
      char separator, Optional<String> header, List<String> records, boolean usuallyPadded) {
    boolean given = !settings.syntax().separator().isEmpty();
    boolean blank = separator == ' ' || separator == '\t';
    boolean quoted = !content.keepsSpaces() && isQuoted(header, records);
    if (quoted && header.isEmpty() && separator == '\t' && quotesMayBeText()) {
      if (!given) {
        throw new BadInputException(
            location
                + ": its sources are in quotes and its targets are not; add --csv to remove the quotes, or --separator tab if they are part of the ids");
      }
      quoted = false;
    }
    boolean hasTabs = hasTabs();
    if (content.hasProse()
        && (separator == ' ' || (blank && !hasTabs && hasLines()))
        && !quoted
        && !settings.csv()) {
      throw new BadInputException(
          location
              + ": spaces cannot separate fields that hold texts; put tabs between them, or add --csv if the texts are in quotes");
    } else if (blank && !quoted && !settings.csv() && !(format.csv() && hasTabs)) {
      boolean tabs = separator == '\t' || content.kind() == Kind.NAMES;
      boolean declared = named() == '\t' || header.isPresent() || !content.needsSeveralFields();
      // Edges between spaces are often in a file named *.tsv. A number has no space in it.
      boolean spacesToo =
          content.numericIds()
              || !declared
              || (!hasTabs && content.needsSeveralFields() && !content.hasPhrases());
      return dialect(
          !tabs ? Splitting.BLANKS : spacesToo && !given ? Splitting.TABS_IF_ANY : Splitting.TABS,
          separator,
          comment() == Dialect.NO_COMMENT ? '#' : comment(),
          false,
          true);
    }
    char single = !blank || given ? separator : format.namedTsv() || hasTabs ? '\t' : ' ';
    long lead =
        2 * records.stream().filter(line -> isPadded(line, single)).count() - records.size();
    boolean padded =
        header.filter(line -> isPadded(line, single)).isPresent()
            || (lead == 0 ? usuallyPadded : lead > 0);
    return dialect(Splitting.CSV, single, comment(), single != Dialect.HIVE, padded);
  }

  private static Dialect dialect(
      Splitting splitting, char separator, int comment, boolean quotes, boolean padded) {
    return new Dialect(splitting, separator, comment, quotes, padded, Optional.empty(), Ids.OTHER);
  }

  /**
   * Leaves out what may be a header, a rule or a footer. Beside other ids, a stray line has no
   * digit.
   */
  private Ids idsIn(List<String> records, char separator) {
    List<List<String>> lines =
        records.stream()
            .filter(Predicate.not(header().orElse("")::equals))
            .map(line -> content.idsIn(fieldsOf(line, separator)))
            .filter(ids -> sink.naming(ids) == RecordSink.Naming.UNKNOWN)
            .toList();
    Predicate<List<String>> hasUrl = ids -> ids.stream().anyMatch(FirstLines::isUrl);
    List<List<String>> urls = lines.stream().filter(hasUrl).toList();
    List<String> strays =
        lines.stream()
            .filter(hasUrl.negate().and(ids -> !ids.contains("")))
            .map(ids -> String.join(" ", ids))
            .filter(line -> !line.matches("[-+=(].*"))
            .distinct()
            .toList();
    long mixed =
        urls.stream()
            .filter(ids -> !ids.stream().allMatch(PAGE_OR_NULL.asMatchPredicate()))
            .count();
    long oddSources =
        urls.stream().filter(ids -> !PAGE_OR_NULL.matcher(ids.getFirst()).matches()).count();
    if (strays.size() <= Math.min(ODD_LINES, urls.size() - 1)) {
      if (content.areLinks() && oddSources <= ODD_LINES && 2 * mixed < urls.size()) {
        return Ids.ONLY_URLS;
      } else if (strays.stream().noneMatch(line -> line.matches(".*[0-9].*"))) {
        return Ids.URLS;
      }
    }
    return lines.stream().flatMap(List::stream).anyMatch(Doubts::isDigits)
        ? Ids.NUMBERS
        : Ids.OTHER;
  }

  private List<String> fieldsOf(String line, int separator) {
    return FirstLines.fieldsOf(line, content.kind() == Kind.ROWS ? ' ' : separator);
  }

  /** R quotes all names, and those fields that are not numbers. */
  private static boolean isQuoted(Optional<String> header, List<String> records) {
    return header.isPresent()
        ? STARTS_QUOTED.matcher(header.get()).matches()
        : !records.isEmpty()
            && STARTS_QUOTED.matcher(records.getFirst()).matches()
            && records.stream().allMatch(line -> line.startsWith("\""));
  }

  /** A writer that quotes {@code "Heroes"} without need would quote a word beside it too. */
  private boolean quotesMayBeText() {
    return content.areLinks()
        && content.kind() != Kind.REDIRECTS
        && !content.numericIds()
        && !format.csv()
        && content.idPositions().equals(List.of(0, 1))
        && head(comment())
            .unmasked()
            .limit(FirstLines.SAMPLED)
            .allMatch(
                line ->
                    ONLY_SOURCE_QUOTED.matcher(line).lookingAt()
                        && !FirstLines.isNumber(FirstLines.fieldsOf(line, '\t').get(1)));
  }

  /** Whether a space follows every separator, as when a person has typed them. */
  private static boolean isPadded(String line, int separator) {
    return separator != ' '
        && has(line, separator)
        && !has(line.replace((char) separator + " ", ""), separator);
  }

  private Shape shapeOf(String line, int separator) {
    boolean rows = content.kind() == Kind.ROWS;
    List<String> fields = fieldsOf(line, separator);
    List<Trait> traits = new ArrayList<>(List.of(Trait.values()));
    traits.removeIf(
        trait ->
            !switch (trait) {
              case QUOTED -> STARTS_QUOTED.matcher(line).matches();
              case TABS -> !rows && has(line, '\t');
              case PADDED -> !rows && isPadded(line, separator);
              case WORDS -> HeaderDoubts.arePlainWords(fields, content);
              case URLS -> content.idsIn(fields).stream().anyMatch(FirstLines::isUrl);
              case NAMES -> sink.naming(fields) == RecordSink.Naming.KNOWN;
              case HEADER -> isDetected(List.of(line), (char) separator);
            });
    // A text after the chosen columns has any number of words.
    int counted =
        separator == ' ' && content.choosesColumns()
            ? Collections.max(content.positions()) + 1
            : Integer.MAX_VALUE;
    List<String> names =
        statesHeader() && headerIsFirstLine()
            ? content.idsIn(fields).stream().map(name -> name.toLowerCase(Locale.ROOT)).toList()
            : List.of();
    return new Shape(rows ? 0 : Math.min(counted, fields.size()), traits, names);
  }

  /** The options that state how a split is read; empty if it is not bound as text. */
  public static Optional<String> asOptions(Split split) {
    FileInput settings = split.settings();
    String header =
        switch (settings.header()) {
          case ABSENT, NONE -> settings.syntax().headerLine().isEmpty() ? " --no-header" : "";
          case PRESENT -> " --header";
          case AFTER_COMMENTS -> " --header-line after-comments";
          case LAST_COMMENT -> " --header-line last-comment";
          case DETECTED, NAMED -> "";
        };
    return split
        .dialect()
        .filter(dialect -> dialect.firstLine().isPresent())
        .map(dialect -> asOptions(dialect, header));
  }

  private static String asOptions(Dialect dialect, String header) {
    String options = "--separator " + spell(dialect.separator()) + header;
    if (dialect.splitting() == Splitting.TABS_IF_ANY) {
      return options + ", but a line without tabs is split at spaces";
    }
    boolean isUsual = dialect.comment() == (dialect.isCsv() ? Dialect.NO_COMMENT : '#');
    return (dialect.isCsv() ? "--csv " : "")
        + options
        + (isUsual ? "" : " --comment " + spell(dialect.comment()));
  }

  /** As {@code --separator} takes it. */
  static String spell(int separator) {
    return switch (separator) {
      case ' ' -> "space";
      case '\t' -> "tab";
      case Dialect.HIVE -> "'\\001'";
      default -> "'" + (char) separator + "'";
    };
  }
}
