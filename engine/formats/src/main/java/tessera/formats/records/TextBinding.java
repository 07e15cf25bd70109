package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.formats.records.FirstLines.has;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
 * <p>The driver does this for the first file of each kind in an input; see {@link
 * RecordFiles#bind}. A reader does it only for a list that nobody has bound, or for a file whose
 * first line has another {@link Shape}, and so another writer.
 */
public final class TextBinding {
  private static final Pattern STARTS_QUOTED = Pattern.compile("(?s)(\"[^\"]*+\")++([ \t].*)?");
  private static final Pattern ONLY_SOURCE_QUOTED = Pattern.compile("\"[^\"#\t]++\"\t[^\"\\s]");
  private static final Pattern ID_BEFORE_SEPARATOR = Pattern.compile("#[^#\\s]\\S*?[\001;|,]");

  private final String location;
  private final FileInput settings;
  private final TextFormat format;
  private final RecordSink sink;
  private final Content content;
  private final String text;
  private final boolean startsFile;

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
    boolean isCut = head.length() >= OpenSplit.HEAD_BYTES - TextWindow.BYTE_ORDER_MARK_BYTES;
    int end = isCut && head.contains("\n") ? head.lastIndexOf('\n') : head.length();
    String whole = new String(head.substring(0, end).getBytes(ISO_8859_1), UTF_8);
    text = settings.backslashEscapes() ? whole.replace("\\\\", "_").replace("\\\"", "_") : whole;
  }

  /** The dialect of the input, unless this file cannot have it. */
  Dialect obeying(Optional<Dialect> bound) {
    if (bound.isEmpty()) {
      return bind(/* isFirst= */ true);
    }
    Dialect dialect = bound.get();
    Optional<Shape> own = shapeIn(dialect.separator(), dialect.comment());
    if (own.equals(dialect.firstLine())) {
      if (startsFile && !statesHeader() && own.orElseThrow().fields() == 3) {
        new Doubts(head(dialect.comment()), dialect, settings, sink, false).refuseRowNumbers();
      }
      return dialect;
    }
    Dialect another = bind(/* isFirst= */ false);
    if (settings.header() == FileInput.Header.PRESENT
        && content.areLinks()
        && !content.numericIds()
        && !content.choosesColumns()
        && own.isPresent()
        && hasColumns(dialect)
        && hasColumns(another)
        && hasNames(dialect) != hasNames(another)) {
      throw new BadInputException(
          location
              + (hasNames(dialect)
                  ? ": its first line does not name source and target, as the first file's does"
                  : ": its first line names source and target, and the first file's does not")
              + "; give each file that header, or add --columns 0,1 if each has one of its own");
    }
    return another;
  }

  /** pandas saves an empty frame as the one line {@code ""}. */
  private static boolean hasColumns(Dialect dialect) {
    return dialect.firstLine().filter(shape -> shape.fields() != 1).isPresent();
  }

  private static boolean hasNames(Dialect dialect) {
    return dialect.firstLine().filter(shape -> shape.traits().contains(Trait.NAMES)).isPresent();
  }

  /** Whether the file has anything to bind a dialect from. */
  boolean hasLines() {
    return head(comment()).all().findAny().isPresent();
  }

  Dialect bind(boolean isFirst) {
    if (settings.syntax().comment().isEmpty()
        && content.areLinks()
        && !content.numericIds()
        && !format.csv()) {
      Doubts.refuseOtherComments(location, text);
    }
    FirstLines head = head(comment());
    List<String> lines = head.sample();
    if (lines.isEmpty() && sink.checksComments()) {
      // These must be split to see if they are records.
      lines =
          head(Dialect.NO_COMMENT).sample().stream()
              .filter(line -> ID_BEFORE_SEPARATOR.matcher(line).lookingAt())
              .toList();
    }
    Optional<String> header = headerOf(head, lines);
    boolean inFirstLine = header.isPresent() && !lines.isEmpty() && headerIsFirstLine();
    List<String> records = lines.subList(inFirstLine ? 1 : 0, lines.size());
    char separator = separatorOf(header, records);
    Dialect dialect =
        (content.kind() == Kind.ROWS && !format.csv()
                ? ofRows(separator, header, records)
                : ofColumns(separator, header, records))
            .withIds(idsIn(header, records, separator));
    Doubts doubts = new Doubts(head, dialect, settings, sink, isFirst);
    if (!statesHeader()) {
      doubts.check(isDetected(lines, separator));
    }
    doubts.refuseCommentsLikeLinks();
    return dialect;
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

  private Optional<String> headerOf(FirstLines head, List<String> lines) {
    if (!settings.syntax().headerLine().isEmpty()) {
      return Optional.of(FirstLines.masked(settings.syntax().headerLine()));
    } else if (settings.header() == FileInput.Header.LAST_COMMENT) {
      return head.lastComment().or(() -> lines.stream().findFirst());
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

  private char separatorOf(Optional<String> header, List<String> records) {
    String given = settings.syntax().separator();
    if (!given.isEmpty()) {
      return given.charAt(0);
    } else if (content.kind() == Kind.ROWS) {
      // A page without links may have no separator, and any one target may have that byte.
      boolean hive =
          records.stream()
              .anyMatch(line -> has(line.strip().split("[ \t]", 2)[0] + "_", Dialect.HIVE));
      return hive ? Dialect.HIVE : named();
    }
    return header.isPresent()
        ? choiceIn(records).afterName(header.get())
        : choiceIn(records).betweenFields();
  }

  private Dialect ofRows(char separator, Optional<String> header, List<String> records) {
    return dialect(
        Splitting.BLANKS,
        separator,
        comment(),
        isQuoted(header, records),
        separator != Dialect.HIVE);
  }

  private Dialect ofColumns(char separator, Optional<String> header, List<String> records) {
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
    List<String> lines = Stream.concat(header.stream(), records.stream()).toList();
    boolean hasTabs = lines.stream().anyMatch(line -> line.contains("\t"));
    if (content.hasProse()
        && (separator == ' ' || (blank && !hasTabs && !lines.isEmpty()))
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
    boolean padded =
        Stream.concat(header.stream(), records.stream().limit(1))
            .anyMatch(line -> isPadded(line, single));
    return dialect(Splitting.CSV, single, comment(), single != Dialect.HIVE, padded);
  }

  private Dialect dialect(
      Splitting splitting, char separator, int comment, boolean quotes, boolean padded) {
    Shape shape = shapeIn(separator, comment).orElse(new Shape(0, List.of()));
    return new Dialect(
        splitting, separator, comment, quotes, padded, Optional.of(shape), Ids.OTHER);
  }

  /** Leaves out lines that may be headers, which are judged by what the others have. */
  private Ids idsIn(Optional<String> header, List<String> records, char separator) {
    List<List<String>> lines =
        records.stream()
            .filter(line -> !header.equals(Optional.of(line)))
            .map(line -> fieldsOf(line, separator))
            .filter(
                fields ->
                    sink.naming(FirstLines.at(fields, content.idPositions()))
                        == RecordSink.Naming.UNKNOWN)
            .toList();
    Predicate<List<String>> hasUrl = fields -> Doubts.areUrls(fields, content);
    if (lines.stream().anyMatch(hasUrl)
        && lines.stream().filter(fields -> fields.size() > 1).allMatch(hasUrl)) {
      return Ids.URLS;
    }
    return lines.stream()
            .flatMap(fields -> FirstLines.at(fields, content.idPositions()).stream())
            .anyMatch(Doubts::isDigits)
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

  /** That of the first line that is no comment. */
  private Optional<Shape> shapeIn(int separator, int comment) {
    return head(comment).all().findFirst().map(line -> shapeOf(line, separator));
  }

  private Shape shapeOf(String line, int separator) {
    boolean rows = content.kind() == Kind.ROWS;
    List<String> fields = fieldsOf(line, separator);
    List<Trait> traits = new ArrayList<>();
    if (STARTS_QUOTED.matcher(line).matches()) {
      traits.add(Trait.QUOTED);
    }
    if (!rows && has(line, '\t')) {
      traits.add(Trait.TABS);
    }
    if (!rows && isPadded(line, separator)) {
      traits.add(Trait.PADDED);
    }
    if (Doubts.arePlainWords(fields, content)) {
      traits.add(Trait.WORDS);
    } else if (Doubts.areUrls(fields, content)) {
      traits.add(Trait.URLS);
    }
    if (sink.naming(fields) == RecordSink.Naming.KNOWN) {
      traits.add(Trait.NAMES);
    }
    if (isDetected(List.of(line), (char) separator)) {
      traits.add(Trait.HEADER);
    }
    // A text after the chosen columns has any number of words.
    int counted =
        separator == ' ' && content.choosesColumns()
            ? Collections.max(content.positions()) + 1
            : Integer.MAX_VALUE;
    return new Shape(rows ? 0 : Math.min(counted, fields.size()), traits);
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
