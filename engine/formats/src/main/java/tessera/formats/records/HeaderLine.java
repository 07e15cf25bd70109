package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Trait;
import tessera.core.input.Split;

/**
 * The names of a text or CSV file's columns.
 *
 * @param names empty if the file has no header
 * @param tabSeparated whether tabs are between the names
 * @param text the line as it is written, if it is no comment
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record HeaderLine(List<String> names, boolean tabSeparated, byte[] text) {
  static final HeaderLine NONE = new HeaderLine(List.of(), false, new byte[0]);

  /** Whether a split that does not start the file must read its first lines too. */
  static boolean mayExist(InputKind kind, Dialect dialect, FileInput settings, Content content) {
    boolean stated = dialect.firstLine().isEmpty();
    return !settings.header().isAbsent()
        || !settings.syntax().headerLine().isEmpty()
        || kind == InputKind.MATRIX_MARKET
        || (!stated && isOptional(settings, content));
  }

  /** Whether the file has a header only if its first line {@linkplain #isDetected shows so}. */
  static boolean isOptional(FileInput settings, Content content) {
    return switch (settings.header()) {
      case DETECTED, NAMED -> true;
      case PRESENT, LAST_COMMENT, NONE -> false;
      case ABSENT -> content.isList() && settings.syntax().headerLine().isEmpty();
      // A list has the options of the links, but needs a header only if a column is named.
      case AFTER_COMMENTS ->
          content.isList()
              && !content.rules().isFirst()
              && content.chosen().stream().allMatch(ChosenColumns::isPosition);
    };
  }

  /** Whether a first line of these fields is such a header. */
  static boolean isDetected(List<String> fields, FileInput settings, RecordSink sink) {
    Content content = sink.content();
    boolean byNamesAlone =
        settings.header() == FileInput.Header.ABSENT
            || (settings.header() == FileInput.Header.NAMED && !content.numericIds())
            || (content.areLinks() && !content.numericIds());
    boolean cannotBeRecord =
        content.kind() == Content.Kind.REDIRECTS
            && content.numericIds()
            && fields.stream().noneMatch(field -> field.matches("[-+]?[0-9].*"));
    return sink.naming(fields) == RecordSink.Naming.KNOWN
        || cannotBeRecord
        || (!byNamesAlone && areWords(fields));
  }

  /** Reads any header at the window's cursor, and leaves the cursor at the first record. */
  static HeaderLine read(
      TextWindow window, InputKind kind, Dialect dialect, OpenSplit input, RecordSink sink)
      throws IOException {
    Split split = input.split;
    if (kind != InputKind.LINES && window.lineHasCarriageReturn()) {
      throw new BadInputException(
          split.location() + ": its lines end in CR alone; convert them to LF or CRLF");
    } else if (kind == InputKind.MATRIX_MARKET) {
      sink.beginMatrix(MatrixMarket.read(window, split.location()), split.location());
      return NONE;
    } else if (kind == InputKind.JSON
        || !mayExist(kind, dialect, split.settings(), sink.content())) {
      return NONE;
    } else if (split.settings().header().isAbsent()
        && !split.settings().syntax().headerLine().isEmpty()) {
      return of(split.settings().syntax().headerLine().getBytes(UTF_8), dialect, input, sink);
    } else if (isOptional(split.settings(), sink.content())
        && !input.rules.isEarlier()
        && !dialect.has(Trait.HEADER)) {
      // The comments are left too, since the sink may take some for records.
      return NONE;
    }
    boolean inComment =
        split.settings().header() == FileInput.Header.LAST_COMMENT
            && dialect.comment() != Dialect.NO_COMMENT;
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
      lastComment = comment ? at(window, 1, dialect, input, sink) : lastComment;
      window.skipLine(Long.MAX_VALUE);
    }
    return NONE;
  }

  private static HeaderLine of(byte[] line, Dialect dialect, OpenSplit input, RecordSink sink)
      throws IOException {
    TextWindow apart = new TextWindow(new ByteArrayInputStream(line), 0, line.length);
    return apart.hasWholeLine() ? at(apart, 0, dialect, input, sink) : NONE;
  }

  /** The names in the line at the cursor, after so many bytes. */
  private static HeaderLine at(
      TextWindow window, int skipped, Dialect dialect, OpenSplit input, RecordSink sink)
      throws IOException {
    byte[] text = skipped == 0 ? window.line() : new byte[0];
    if (dialect.isCsv()) {
      window.cursor += skipped;
      return new HeaderLine(new CsvReader(window, dialect, input.split).peekNames(), false, text);
    }
    boolean tsv = dialect.separator() == '\t' && !input.rules.isFirst();
    FieldRanges fields = new FieldRanges();
    fields.splitAtTabs(window.buffer, window.cursor + skipped, /* trim= */ true);
    fields.dropEmptyBeyond(input.rules.isFirst() ? Integer.MAX_VALUE : 0);
    List<String> names = fields.toStrings(window.buffer);
    if ((tsv && sink.content().hasPhrases())
        || (names.size() > 1 && (tsv || !names.subList(1, names.size()).contains("")))) {
      return new HeaderLine(names, true, text);
    }
    fields.splitAtBlanks(window.buffer, window.cursor + skipped);
    return new HeaderLine(fields.toStrings(window.buffer), false, text);
  }

  /**
   * Has the window skip later lines that equal it. One word may be a job's own record, and is kept.
   * Among numbers, those that pandas gives its columns may be a copy or a record.
   */
  void watchForCopies(TextWindow window, Split split, Dialect dialect, Content content) {
    if (text.length == 0
        || content.rules().isEarlier()
        || content.kind() == Content.Kind.LINES
        || (names.size() <= 1 && !content.numericIds() && !content.isList())) {
      return;
    }
    boolean amongNumbers =
        content.numericIds() || split.dialect().orElse(dialect).ids() == Dialect.Ids.NUMBERS;
    if (!amongNumbers || !names.stream().allMatch(FirstLines::isNumber)) {
      window.skipCopiesOf(text);
    } else if (split.settings().header() != FileInput.Header.AFTER_COMMENTS) {
      window.refuseCopiesOf(
          text,
          "%s: its header %s comes again, as a record or where files were joined; add --header-line after-comments if only the first such line is a header, or else give those files apart"
              .formatted(split.location(), Printable.quotedLine(text, 0, text.length)));
    }
  }

  /**
   * The header is the line at the cursor, which is then skipped, or the comment before it, or none.
   */
  private static HeaderLine chooseHeader(
      TextWindow window,
      Dialect dialect,
      Split split,
      HeaderLine line,
      HeaderLine lastComment,
      RecordSink sink)
      throws IOException {
    boolean placed = split.settings().header() == FileInput.Header.AFTER_COMMENTS;
    boolean optional = isOptional(split.settings(), sink.content());
    if (optional && sink.content().rules().isEarlier() && !areWords(line.names)) {
      return NONE;
    }
    boolean known = optional && sink.naming(line.names) == RecordSink.Naming.KNOWN;
    if (!placed && !lastComment.names.isEmpty() && !known) {
      if (!sink.content().numericIds()) {
        throw new BadInputException(
            split.location()
                + ": the file starts with comments, so its header could be either of two lines; add"
                + " --header-line after-comments or --header-line last-comment");
      } else if (!optional && !areWords(line.names)) {
        return lastComment;
      }
    }
    if (line.isData(sink.content())) {
      throw notNames(split);
    }
    if (dialect.isCsv()) {
      new CsvReader(window, dialect, split).skipRecord();
    } else {
      window.skipLine(Long.MAX_VALUE);
    }
    return line;
  }

  private HeaderLine orRefuse(Split split) {
    if (names.isEmpty()) {
      throw new BadInputException(
          split.location() + ": expected a comment with column names, as --header-line says");
    }
    return this;
  }

  private static boolean areWords(List<String> names) {
    return !names.isEmpty()
        && names.stream().allMatch(name -> name.matches("[\\p{L}_][\\p{L}\\p{N}_ ]*"));
  }

  /**
   * Whether it is all numbers, or has a URL or only numbers as the ids of a link. pandas calls
   * columns without names 0, 1 and so on, and a frame of vectors may have only some of those.
   */
  private boolean isData(Content content) {
    boolean positions =
        !names.isEmpty()
            && IntStream.range(0, names.size())
                .allMatch(
                    i ->
                        content.kind() == Content.Kind.VECTORS
                            ? ChosenColumns.isPosition(names.get(i))
                            : names.get(i).equals(i + ""));
    List<String> ids = content.idsIn(names);
    boolean isLink =
        content.areLinks()
            && !content.rules().isEarlier()
            && content.chosen().stream().allMatch(ChosenColumns::isPosition)
            && (ids.stream().anyMatch(FirstLines::isUrl)
                || (ids.stream().allMatch(Doubts::isDigits) && !Set.of("0", "1").containsAll(ids)));
    return !positions
        && (isLink || names.stream().allMatch(name -> name.matches("-?[0-9.]+|https?://.*")));
  }

  private static BadInputException notNames(Split split) {
    return new BadInputException(
        split.location()
            + ": expected a first line of column names; leave out --header if the file has none");
  }
}
