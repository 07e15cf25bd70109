package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.InputRules;
import tessera.formats.compression.Compression;

/**
 * The names of a text or CSV file's columns.
 *
 * @param names empty if the file has no header
 * @param tabSeparated whether tabs are between the names
 */
record HeaderLine(List<String> names, boolean tabSeparated) {
  static final HeaderLine NONE = new HeaderLine(List.of(), false);

  /** Whether a split that does not start the file must read its first lines too. */
  static boolean mayExist(TextDialect dialect, FileInput settings) {
    return !settings.header().isAbsent()
        || !settings.syntax().headerLine().isEmpty()
        || dialect.kind() == InputKind.MATRIX_MARKET;
  }

  /** Reads any header at the window's cursor, and leaves the cursor at the first record. */
  static HeaderLine read(
      TextWindow window,
      TextDialect dialect,
      OpenSplit input,
      Compression compression,
      RecordSink sink)
      throws IOException {
    Split split = input.split;
    if (sink.textLayout() != RecordSink.TextLayout.LINES && window.lineHasCarriageReturn()) {
      throw new BadInputException(
          split.location() + ": its lines end in CR alone; convert them to LF or CRLF");
    } else if (dialect.kind() == InputKind.MATRIX_MARKET) {
      sink.beginMatrix(MatrixMarket.read(window, split.location()), split.location());
      return NONE;
    } else if (dialect.kind() == InputKind.JSON || !mayExist(dialect, split.settings())) {
      return NONE;
    } else if (split.settings().header().isAbsent()) {
      return of(split.settings().syntax().headerLine().getBytes(UTF_8), dialect, input, sink);
    }
    boolean inComment =
        split.settings().header() == FileInput.Header.LAST_COMMENT
            && dialect.comment() != TextDialect.NO_COMMENT;
    HeaderLine lastComment = NONE;
    while (!window.atEnd()) {
      boolean wholeLine = window.hasWholeLine();
      byte first = window.buffer[window.cursor];
      boolean comment = first == dialect.comment();
      boolean content = !comment && first != '\n' && first != '\r';
      if (content && inComment) {
        return lastComment.orRefuse(split);
      } else if (!wholeLine) {
        throw notNames(split);
      } else if (content) {
        return chooseHeader(
            window, dialect, split, at(window, 0, dialect, input, sink), lastComment, sink);
      }
      if (comment
          && mayBeFirstRecord(window, input, sink)
          && !followsComments(dialect, input, compression, sink)) {
        return NONE;
      }
      lastComment = comment ? at(window, 1, dialect, input, sink) : lastComment;
      window.skipLine(Long.MAX_VALUE);
    }
    return NONE;
  }

  /** Where no header need follow, the sink must see a comment that ends in a number. */
  private static boolean mayBeFirstRecord(TextWindow window, OpenSplit input, RecordSink sink) {
    return input.split.settings().header() == FileInput.Header.DETECTED
        && sink.checksComments()
        && !input.rules.isEarlier()
        && FieldRanges.mayStartWithId(window.buffer, window.cursor)
        && new String(
                window.buffer,
                window.cursor,
                window.endOfLine(window.cursor) - window.cursor,
                UTF_8)
            .matches("(?s).*[0-9]\\W*");
  }

  /** Whether the first line that is no comment is a header that the sink knows. */
  private static boolean followsComments(
      TextDialect dialect, OpenSplit input, Compression compression, RecordSink sink)
      throws IOException {
    List<String> lines = TextDialect.firstLines(input.head(compression), dialect.comment());
    return !lines.isEmpty()
        && sink.knowsHeader(of(lines.getFirst().getBytes(ISO_8859_1), dialect, input, sink).names);
  }

  private static HeaderLine of(byte[] line, TextDialect dialect, OpenSplit input, RecordSink sink)
      throws IOException {
    TextWindow apart = new TextWindow(new ByteArrayInputStream(line), 0, line.length);
    return apart.hasWholeLine() ? at(apart, 0, dialect, input, sink) : NONE;
  }

  /** The names in the line at the cursor, after so many bytes. */
  private static HeaderLine at(
      TextWindow window, int skipped, TextDialect dialect, OpenSplit input, RecordSink sink)
      throws IOException {
    if (dialect.isCsv()) {
      window.cursor += skipped;
      return new HeaderLine(new CsvReader(window, dialect, input.split).peekNames(), false);
    }
    boolean tsv = dialect.isTsv() && !input.rules.isFirst();
    boolean onlyTabs = tsv && sink.textLayout() == RecordSink.TextLayout.PHRASES;
    return ofText(window.buffer, window.cursor + skipped, tsv, onlyTabs, input.rules);
  }

  /**
   * The header is the line at the cursor, which is then skipped, or the comment before it, or none.
   */
  private static HeaderLine chooseHeader(
      TextWindow window,
      TextDialect dialect,
      Split split,
      HeaderLine line,
      HeaderLine lastComment,
      RecordSink sink)
      throws IOException {
    boolean placed = split.settings().header() == FileInput.Header.AFTER_COMMENTS;
    boolean optional =
        split.settings().header() == FileInput.Header.DETECTED || (placed && sink.mayLackHeader());
    if (optional
        && !(line.isWords() && sink.mayBeHeader(line.names))
        && !sink.knowsHeader(line.names)) {
      return NONE;
    }
    if (!placed && !lastComment.names.isEmpty() && !(optional && sink.knowsHeader(line.names))) {
      if (!sink.hasNumericIds()) {
        throw new BadInputException(
            split.location()
                + ": the file starts with comments, so its header could be either of two lines; add"
                + " --header-line after-comments or --header-line last-comment");
      } else if (!line.isWords()) {
        return lastComment;
      }
    }
    if (line.isData()) {
      throw notNames(split);
    }
    if (dialect.isCsv()) {
      new CsvReader(window, dialect, split).skipRecord();
    } else {
      window.skipLine(Long.MAX_VALUE);
    }
    return line;
  }

  private static HeaderLine ofText(
      byte[] text, int start, boolean namedTsv, boolean onlyTabs, InputRules rules) {
    FieldRanges fields = new FieldRanges();
    fields.splitAtTabs(text, start, /* trim= */ true);
    fields.dropEmptyBeyond(rules.isFirst() ? Integer.MAX_VALUE : 0);
    List<String> names = fields.toStrings(text);
    if (onlyTabs
        || (names.size() > 1 && (namedTsv || !names.subList(1, names.size()).contains("")))) {
      return new HeaderLine(names, true);
    }
    fields.splitAtBlanks(text, start);
    return new HeaderLine(fields.toStrings(text), false);
  }

  private HeaderLine orRefuse(Split split) {
    if (names.isEmpty()) {
      throw new BadInputException(
          split.location() + ": expected a comment with column names, as --header-line says");
    }
    return this;
  }

  private boolean isWords() {
    return !names.isEmpty()
        && names.stream().allMatch(name -> name.matches("[\\p{L}_][\\p{L}\\p{N}_ ]*"));
  }

  /** Whether it is all numbers or URLs. pandas calls columns without names 0, 1 and so on. */
  private boolean isData() {
    boolean positions =
        !names.isEmpty()
            && IntStream.range(0, names.size()).allMatch(i -> names.get(i).equals(i + ""));
    return !positions && names.stream().allMatch(name -> name.matches("-?[0-9.]+|https?://.*"));
  }

  private static BadInputException notNames(Split split) {
    return new BadInputException(
        split.location()
            + ": expected a first line of column names; leave out --header if the file has none");
  }
}
