package tessera.formats.records;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.formats.records.RecordSink.TextLayout;

/**
 * How the lines of one file are cut into fields. The options decide, and then the file's name. Its
 * first lines overrule the name only where that would give no records, or would leave quotes or
 * separators in every id. All the splits of a file look at the same lines, so they agree.
 *
 * @param separator between fields. In {@link InputKind#TEXT} a space stands for any blanks
 * @param comment starts a comment, or is {@link #NO_COMMENT}
 * @param quotes whether any field of CSV, or of rows between tabs, may be in quotes
 * @param padded whether spaces around a field, and quotes that a writer of TSV added, are no part
 *     of it
 */
record TextDialect(InputKind kind, char separator, int comment, boolean quotes, boolean padded) {
  /** No byte equals it. */
  static final int NO_COMMENT = 1 << 8;

  /** What Hive puts between fields by default. Between the elements of a list it puts the next. */
  static final char HIVE = '\001';

  private static final int SAMPLED_LINES = 64;

  /** Some of the first lines may be bad records. */
  static final double NEARLY_ALL = 0.8;

  /** The earlier ones are never part of a field. */
  private static final String SEPARATORS = "\t\001;|, ";

  private static final Pattern NAMED_JSON =
      Pattern.compile("(?is).*\\.(json|jsonl|ndjson)(\\.[a-z0-9]+)?");
  private static final Pattern JSON_OBJECT = Pattern.compile("\\s*\\{\\s*\"[^\"]*\"\\s*:");
  private static final Pattern OTHER_COMMENT = Pattern.compile("(%|//|;|--)(\\1|\\s)");
  private static final Pattern SPACED_COMMAS = Pattern.compile("[^\\s,]+( ?, +[^\\s,]+)+ *");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile(
          "[^;]+;[^;]+;-?[0-9]+,[0-9]+|([^;,]*+;){2,}+-?[0-9]+,[0-9]+(;(-?[0-9]+,[0-9]+|[^;,]*+))*+");

  /** One tab may be part of a field of CSV, unless it follows a quote or comes before a URL. */
  private static final Pattern TAB_BEFORE_COMMA =
      Pattern.compile("\"[^\"]*+\"\t[^,]|[^\",\t]++\t(\"|\\w++://|[^,\t]*+\t)");

  private static final Pattern TIME =
      Pattern.compile(
          "\\d\\d?[-/.]\\d\\d?[-/.]\\d{1,4} \\d\\d?:\\d\\d[:.\\d]*( ([-+]\\d\\d:?[034][05]|UTC|GMT|[AP]M)\\b)?");
  private static final Pattern TWO_URLS = Pattern.compile(" *\\w+://\\S* +\\w+://");

  /** What jobs write, here and in Hadoop and Spark, has no comments and no padding. */
  private static final Pattern TSV_PART =
      Pattern.compile("(?s)(.*[-/])?part-[0-9]{5,}\\.tsv(\\.[a-z0-9]+)?");

  private static final Pattern TEXT_PART =
      Pattern.compile("(?s)(.*[-/])?part-[0-9]{5,}(\\.tsv)?(\\.(gz|zstd?|bz2|lz4|snappy))?");

  private static final Pattern ID_BEFORE_SEPARATOR = Pattern.compile("#[^#\\s]\\S*?[\001;|,]");
  private static final Pattern URL_AS_SECOND_WORD = Pattern.compile(" *\\S+ +\\w+://");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

  static TextDialect of(OpenSplit input, TextFormat format, RecordSink sink) throws IOException {
    FileInput settings = input.split.settings();
    if (sink.textLayout() == TextLayout.LINES) {
      return new TextDialect(InputKind.LINES, ' ', '#', false, false);
    }
    if (input.split.dialect().isPresent()) {
      Dialect bound = input.split.dialect().get();
      return new TextDialect(
          bound.isCsv() ? InputKind.CSV : InputKind.TEXT,
          (char) bound.separator(),
          bound.comment(),
          bound.quotes(),
          bound.padded());
    }
    boolean rows = sink.textLayout() == TextLayout.ROWS;
    String givenComment = settings.syntax().comment();
    int comment =
        !givenComment.isEmpty() ? givenComment.charAt(0) : format.csv() ? NO_COMMENT : '#';
    char usual = format.csv() ? ',' : format.namedTsv() || sink.hasProse() ? '\t' : ' ';
    if (input.rules.isEarlier()) {
      return new TextDialect(
          format.csv() ? InputKind.CSV : InputKind.TEXT, usual, comment, true, !format.csv());
    }

    String head = input.head(format.compression());
    String given = settings.syntax().separator();
    boolean isPart = !sink.hasNumericIds() && TSV_PART.matcher(input.split.location()).matches();
    boolean isOutput =
        isPart && givenComment.isEmpty() && settings.header().isAbsent() && !head.startsWith("# ");
    if (head.regionMatches(true, 0, MatrixMarket.BANNER, 0, MatrixMarket.BANNER.length())) {
      return new TextDialect(InputKind.MATRIX_MARKET, ' ', '%', false, true);
    } else if (NAMED_JSON.matcher(input.split.location()).matches()
        || JSON_OBJECT.matcher(head).lookingAt()) {
      return new TextDialect(InputKind.JSON, ' ', NO_COMMENT, false, false);
    } else if (isOutput) {
      comment = NO_COMMENT;
    } else if (givenComment.isEmpty() && sink.hasTextIds() && !format.csv()) {
      refuseOtherComments(input, head);
    }

    List<String> lines = firstLines(head, comment);
    if (lines.isEmpty() && sink.checksComments()) {
      lines = commentsLikeRecords(head);
    }
    char separator =
        !given.isEmpty()
            ? given.charAt(0)
            : separatorIn(input.split.location(), lines, usual, sink);
    if (rows && !format.csv()) {
      if (given.isEmpty() && separator != HIVE) {
        refuseUnsplitRows(input, lines);
      }
      return new TextDialect(
          InputKind.TEXT,
          separator,
          comment,
          isQuoted(lines, settings),
          !isPart && separator != HIVE);
    }
    if (!hasHeader(settings) && settings.syntax().headerLine().isEmpty()) {
      if (sink.takesFirstFieldsAsEdge() && settings.header().isAbsent()) {
        RowNumbers.refuseBeforeIds(input.split.location(), lines, separator, sink.ignoresWeights());
      } else if (sink.takesAllFieldsAsVector()) {
        RowNumbers.refuseBeforeVector(input.split.location(), lines, separator);
      }
    }
    boolean blank = separator == ' ' || separator == '\t';
    boolean quoted = !sink.keepsSpaces() && isQuoted(lines, settings);
    boolean lacksTabs = !lines.isEmpty() && lines.stream().noneMatch(line -> line.contains("\t"));
    if (sink.hasProse()
        && (separator == ' ' || (blank && lacksTabs))
        && !quoted
        && !settings.csv()) {
      throw new BadInputException(
          input.split.location()
              + ": spaces cannot separate fields that hold texts; put tabs between them, or add --csv if the texts are in quotes");
    } else if (blank && !quoted && !settings.csv() && !(format.csv() && separator == '\t')) {
      return new TextDialect(
          InputKind.TEXT,
          separator,
          comment == NO_COMMENT && !isOutput ? '#' : comment,
          false,
          !isPart);
    } else if (blank && given.isEmpty()) {
      separator =
          format.namedTsv() || (!lines.isEmpty() && lines.getFirst().contains("\t")) ? '\t' : ' ';
    }
    boolean padded = separator != ' ' && isPadded(lines, separator, settings);
    return new TextDialect(InputKind.CSV, separator, comment, separator != HIVE, padded);
  }

  /** The lines that decide, without the spaces within times, which separate nothing. */
  static List<String> firstLines(String head, int comment) {
    boolean isCut =
        head.length() >= OpenSplit.HEAD_BYTES - TextWindow.BYTE_ORDER_MARK_BYTES
            && head.contains("\n");
    return (isCut ? head.substring(0, head.lastIndexOf('\n')) : head)
        .lines()
        .filter(line -> !line.isBlank() && line.charAt(0) != comment)
        .limit(SAMPLED_LINES)
        .map(line -> TIME.matcher(line).replaceAll(time -> time.group().replace(' ', '_')))
        .toList();
  }

  /** In a file of nothing but comments, those that must be split to see if they are records. */
  private static List<String> commentsLikeRecords(String head) {
    return firstLines(head, NO_COMMENT).stream()
        .filter(line -> ID_BEFORE_SEPARATOR.matcher(line).lookingAt())
        .toList();
  }

  /** Whether a file is named as a job's output, whose quotes between spaces are part of its ids. */
  static boolean isNamedAsOutput(String location) {
    return TEXT_PART.matcher(location).matches();
  }

  boolean isCsv() {
    return kind == InputKind.CSV;
  }

  /** Whether only tabs split fields, whatever a header has. */
  boolean isTsv() {
    return kind == InputKind.TEXT && separator == '\t';
  }

  /** As {@code --separator} takes it. */
  static String spell(char separator) {
    return switch (separator) {
      case ' ' -> "space";
      case '\t' -> "tab";
      case HIVE -> "'\\001'";
      default -> "'" + separator + "'";
    };
  }

  /** A separator that the line has, other than this dialect's. */
  Optional<Character> otherSeparatorIn(String shownLine) {
    String line = shownLine.replace("\\x01", String.valueOf(HIVE));
    if (isCsv() && line.indexOf(separator) >= 0) {
      return Optional.empty();
    }
    return SEPARATORS
        .chars()
        .filter(
            each ->
                each != separator
                    && (each > ' ' || each == HIVE || isCsv())
                    && line.indexOf(each) >= 0)
        .mapToObj(each -> (char) each)
        .findFirst();
  }

  private static char separatorIn(
      String location, List<String> lines, char usual, RecordSink sink) {
    if (lines.isEmpty()) {
      return usual;
    } else if (sink.textLayout() == TextLayout.ROWS) {
      return lines.stream().anyMatch(line -> has(line, HIVE)) ? HIVE : usual;
    } else if (!sink.needsSeveralFields()) {
      return usual;
    } else if (nearlyAll(lines, line -> has(line, HIVE) && !has(line, '\t'))) {
      return HIVE;
    } else if (usual != ',' && nearlyAll(lines, SPACED_COMMAS.asMatchPredicate())) {
      return ',';
    } else if (usual == ','
        && nearlyAll(lines, line -> has(line, ';'))
        && DECIMAL_COMMA.matcher(lines.getFirst()).matches()) {
      return ';';
    } else if (usual == ','
        && nearlyAll(lines, line -> TAB_BEFORE_COMMA.matcher(line).lookingAt())) {
      return '\t';
    }
    Predicate<String> hasUsual =
        line -> usual == ',' ? has(line, ',') : has(line, ' ') || has(line, '\t');
    boolean mostHaveUsual = 2 * lines.stream().filter(hasUsual).count() >= lines.size();
    if (mostHaveUsual && hasUsual.test(lines.getFirst())) {
      return usual == ' ' && sink.skipsColumns() ? separatorBeforeText(location, lines) : usual;
    }
    int[] found =
        SEPARATORS
            .chars()
            .filter(each -> each != usual && !(each == ' ' && mostHaveUsual))
            .filter(
                each -> has(lines.getFirst(), each) && nearlyAll(lines, line -> has(line, each)))
            .toArray();
    boolean clear =
        found.length == 1
            || (found.length > 1 && (found[0] < ' ' || (found.length == 2 && found[1] == ' ')));
    return clear ? (char) found[0] : usual;
  }

  /**
   * The spaces may all be in a later column, such as a title. Then every line has as many of
   * another separator, from its first word on, but its first two words are not alike in that; or
   * that separator joins two URLs at its start. A first word that mostly repeats is a source, and
   * not a whole record. Throws if the lines start so, but the text has that sign too.
   */
  private static char separatorBeforeText(String location, List<String> lines) {
    if (2 * lines.stream().map(line -> line.strip().split(" ", 2)[0]).distinct().count()
        < lines.size()) {
      return ' ';
    }

    boolean urlsFollow = nearlyAll(lines, line -> URL_AS_SECOND_WORD.matcher(line).lookingAt());
    Optional<Character> doubtful = Optional.empty();
    for (char other : ";|,".toCharArray()) {
      ToLongFunction<String> count =
          text ->
              QUOTED.matcher(text).replaceAll("_").chars().filter(each -> each == other).count();
      Function<String, long[]> inWords =
          line -> Stream.of((line.strip() + " ").split(" +", 3)).mapToLong(count).toArray();
      long expected = count.applyAsLong(lines.getFirst());
      Pattern joinedUrls = Pattern.compile("\\w+://\\S*[" + other + "]\\w+://");
      Predicate<String> startsWithFields =
          line ->
              !has(line, '\t') && !TWO_URLS.matcher(line).lookingAt() && inWords.apply(line)[0] > 1;
      Predicate<String> fits =
          line ->
              joinedUrls.matcher(line).lookingAt()
                  || (!urlsFollow
                      && count.applyAsLong(line) == expected
                      && inWords.apply(line)[0] != inWords.apply(line)[1]);
      if (nearlyAll(lines, startsWithFields.and(fits))) {
        return other;
      } else if (!urlsFollow
          && nearlyAll(lines, startsWithFields)
          && !nearlyAll(lines, line -> holdsWithinSecondWord(line, other))
          && lines.stream().anyMatch(line -> count.applyAsLong(line) > inWords.apply(line)[0])) {
        doubtful = Optional.of(other);
      }
    }
    if (doubtful.isPresent()) {
      throw new BadInputException(
          "%s: its columns depend on what separates them; add --separator %s if that does, or --separator space if it is part of the ids"
              .formatted(location, spell(doubtful.get())));
    }
    return ' ';
  }

  /** As a second id would, if the first has that sign within it. */
  private static boolean holdsWithinSecondWord(String line, char sign) {
    String second = (line.strip() + " ").split(" +", 3)[1];
    return second.indexOf(sign) > 0 && second.indexOf(sign) < second.length() - 1;
  }

  /** R quotes all names, and those fields that are not numbers. */
  private static boolean isQuoted(List<String> lines, FileInput settings) {
    Predicate<String> startsQuoted =
        line -> line.startsWith("\"") && line.matches("(?s)\"[^\"]*\"([ \t].*)?");
    return !lines.isEmpty()
        && startsQuoted.test(lines.getFirst())
        && (hasHeader(settings) || lines.stream().allMatch(line -> line.startsWith("\"")));
  }

  /** Whether a space follows every separator, as when a person has typed them. */
  private static boolean isPadded(List<String> lines, char separator, FileInput settings) {
    Predicate<String> padded =
        line -> {
          if (!line.contains(separator + " ")) {
            return false;
          }
          String bare = QUOTED.matcher(line).replaceAll("_");
          return has(bare, separator) && !has(bare.replace(separator + " ", ""), separator);
        };
    return !lines.isEmpty()
        && ((hasHeader(settings) && padded.test(lines.getFirst())) || nearlyAll(lines, padded));
  }

  private static boolean hasHeader(FileInput settings) {
    return settings.header() == FileInput.Header.PRESENT
        || settings.header() == FileInput.Header.AFTER_COMMENTS;
  }

  /** With text ids, such a line would pass for a record. */
  private static void refuseOtherComments(OpenSplit input, String head) {
    if (OTHER_COMMENT.matcher(head).lookingAt()) {
      throw new BadInputException(
          "%s: its first line looks like a comment; add --comment '%c' if it is one, or --comment '#' if it is a record"
              .formatted(input.split.location(), head.charAt(0)));
    }
  }

  /** A whole line or list would pass for one page. */
  private static void refuseUnsplitRows(OpenSplit input, List<String> lines) {
    List<String[]> rows = lines.stream().map(line -> line.strip().split("[ \t]+", 3)).toList();
    if (rows.stream().anyMatch(row -> row.length > 2)) {
      return;
    }
    for (char separator : ",;|".toCharArray()) {
      if (2 * rows.stream().filter(row -> has(row[row.length - 1], separator)).count()
          > rows.size()) {
        throw new BadInputException(
            "%s: its targets seem to have %s between them; add --separator %2$s, or --separator space if that is part of their ids"
                .formatted(input.split.location(), spell(separator)));
      }
    }
  }

  private static boolean has(String line, int separator) {
    return line.strip().indexOf(separator) >= 0;
  }

  private static boolean nearlyAll(List<String> lines, Predicate<String> test) {
    int mayFail = (int) (lines.size() - Math.ceil(NEARLY_ALL * lines.size()));
    return lines.stream().filter(test.negate()).skip(mayFail).findAny().isEmpty();
  }
}
