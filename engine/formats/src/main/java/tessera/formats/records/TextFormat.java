package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.compression.Compression;
import tessera.formats.records.RecordSink.Separators;
import tessera.formats.records.RecordSink.TextLayout;

/**
 * Text, CSV and JSON lines. A record belongs to the split that holds its first byte. A compressed
 * file can be read only from its start, so all its records belong to its first split.
 *
 * @param namedTsv whether the file's name says that tabs separate its fields
 */
record TextFormat(Compression compression, boolean csv, boolean namedTsv, boolean byteOrderMark)
    implements RecordFormat {
  private static final Pattern COMMENT_SIGN = Pattern.compile("\"([%#;!]|/(?=/))");
  private static final Pattern NULL_MARKER = Pattern.compile("\\\\N(\\W|\\\\x01)");
  private static final int PLAIN_SAMPLE_BYTES = 1 << 15;
  private static final int COMPRESSED_SAMPLE_BYTES = 1 << 20;
  private static final int SAMPLE_READ_BYTES = 1 << 11;

  @Override
  public void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    try {
      parse(input, sink, log);
    } catch (BadRecordLog.LimitExceeded e) {
      long line = lineNumber(input, e.position);
      String place = input.split.location() + ":" + line;
      // To skip such records would drop good ones.
      if (String.valueOf(e.getMessage()).contains(CsvReader.SPARK_DIALECT)) {
        throw new BadInputException(place + ": " + e.getMessage());
      }
      throw e.at(place, advice(input, e, line, sink), sink.takesHeaderOption());
    }
  }

  private void parse(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    if (compression == Compression.NONE) {
      readPlain(input, TextDialect.of(input, this, sink), sink, log);
    } else if (input.split.start() == 0) {
      readCompressed(input, sink, log);
    }
  }

  private void readPlain(OpenSplit input, TextDialect dialect, RecordSink sink, BadRecordLog log)
      throws IOException {
    Split split = input.split;
    long first = byteOrderMark ? TextWindow.BYTE_ORDER_MARK_BYTES : 0;
    HeaderLine header = HeaderLine.NONE;
    if (split.start() == 0 || HeaderLine.mayExist(dialect, split.settings())) {
      TextWindow head = new TextWindow(input.bytesFrom(first), first, first);
      header = HeaderLine.read(head, dialect, input, compression, sink);
      first = head.position();
    }
    // Starting a byte early tells whether a line begins exactly at the split's start.
    boolean inLine = !dialect.isCsv() && split.start() > first;
    long from =
        dialect.isCsv()
            ? CsvReader.findRecordStart(input, dialect, first, split.start())
            : Math.max(first, split.start() - 1);
    TextWindow window = new TextWindow(input.bytesFrom(from), from, split.end());
    checkEnd(window, input, dialect, sink);
    if (inLine) {
      window.skipLine(split.end());
    }
    readRecords(window, dialect, header, input, sink, log);
  }

  private void readCompressed(OpenSplit input, RecordSink sink, BadRecordLog log)
      throws IOException {
    if (!input.rules.isFirst()
        && (compression == Compression.HADOOP_SNAPPY || compression == Compression.HADOOP_LZ4)) {
      HadoopChecksums.verify(input, 0, input.fileBytes);
    } else if (compression == Compression.ZSTD || compression == Compression.LZ4) {
      input.verify(0, input.fileBytes);
    }
    TextDialect dialect = TextDialect.of(input, this, sink);
    try (InputStream text = compression.decompress(input.bytesFrom(0))) {
      TextWindow window = new TextWindow(text, 0, Long.MAX_VALUE);
      checkEnd(window, input, dialect, sink);
      window.skipByteOrderMark();
      readRecords(
          window,
          dialect,
          HeaderLine.read(window, dialect, input, compression, sink),
          input,
          sink,
          log);
    } catch (IOException e) {
      throw input.damaged(compression.toString(), e);
    }
  }

  /** A number or JSON with stray bytes is a bad record anyway, and whole lines stay as they are. */
  private static void checkEnd(
      TextWindow window, OpenSplit input, TextDialect dialect, RecordSink sink) {
    if ((dialect.isCsv() || dialect.kind() == InputKind.TEXT)
        && !sink.hasNumericIds()
        && !input.rules.isEarlier()) {
      window.checkEnd(input.split.location());
    }
  }

  private void readRecords(
      TextWindow window,
      TextDialect dialect,
      HeaderLine header,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log)
      throws IOException {
    Split split = input.split;
    long end = compression == Compression.NONE ? split.end() : Long.MAX_VALUE;
    if (window.position() >= end || window.atEnd()) {
      return;
    } else if (dialect.kind() == InputKind.JSON) {
      window.parseLines(end, JsonLines.parserFor(input, compression, sink, log), log);
      return;
    }
    List<Schema.Field> fields =
        header.names().stream().map(name -> new Schema.Field(name, ValueType.TEXT, "")).toList();
    Schema.Format format = dialect.isCsv() ? Schema.Format.CSV : Schema.Format.TEXT;
    Selection selection = sink.select(new Schema(split.location(), format, fields, List.of()));
    boolean declaresTabs = header.tabSeparated() || dialect.isTsv() || sink.expectsTabs();
    int guessedWidth =
        declaresTabs || !fields.isEmpty() ? 0 : widthBetweenTabs(input, dialect, selection, sink);
    boolean tabs = declaresTabs || guessedWidth > 0;
    if (dialect.isCsv()) {
      new CsvReader(window, dialect, split)
          .read(split.start(), end, selection, input.rules, sink, log);
    } else if (sink.textLayout() == TextLayout.LINES) {
      window.parseLines(end, wholeLines(sink, log), log);
    } else if (sink.textLayout() == TextLayout.ROWS) {
      new TextRows(window, dialect, tabs && !input.rules.isFirst(), input, sink, log).read(end);
    } else {
      Separators separators =
          input.rules.isFirst()
              ? firstSeparators(header, selection, sink)
              : tabs ? separatorsWithTabs(input, selection, sink) : Separators.BLANKS;
      LineParser parser =
          sink.lineParser(separators, dialect.comment(), log)
              .orElseGet(
                  () ->
                      sink.inFrontOf(
                          new DelimitedLines(
                              selection, separators, guessedWidth, dialect, input, sink, log),
                          separators,
                          dialect.comment()));
      window.parseLines(end, parser, log);
    }
  }

  /** The most fields of the first lines, if those show that only tabs split them; otherwise 0. */
  private int widthBetweenTabs(
      OpenSplit input, TextDialect dialect, Selection selection, RecordSink sink)
      throws IOException {
    if (dialect.kind() != InputKind.TEXT
        || !sink.skipsColumns()
        || input.rules.isEarlier()
        || !input.split.settings().syntax().separator().isEmpty()) {
      return 0;
    }
    List<String> lines = TextDialect.firstLines(input.head(compression), dialect.comment());
    return TabsOrBlanks.areTabs(input.split.location(), lines, selection, sink.hasNumericIds())
        ? TabsOrBlanks.width(lines)
        : 0;
  }

  /** Release 0.1.0 honoured tabs among words only where there were unread columns. */
  private Separators firstSeparators(HeaderLine header, Selection selection, RecordSink sink) {
    boolean unread = selection.mostFields() > selection.columns().size();
    return (header.tabSeparated() || namedTsv)
            && (sink.textLayout() == TextLayout.PHRASES || unread)
        ? Separators.TABS_IF_ENOUGH
        : Separators.BLANKS;
  }

  /**
   * Edges between spaces are often in a file named {@code .tsv}. Numbers have no spaces in them,
   * but with text ids that must be told from an id with a space whose line lacks its other fields.
   */
  private Separators separatorsWithTabs(OpenSplit input, Selection selection, RecordSink sink)
      throws IOException {
    boolean spacesToo =
        sink.textLayout() == TextLayout.WORDS
            && input.split.settings().syntax().separator().isEmpty()
            && (sink.hasNumericIds() || (selection.fewestFields() > 1 && !startsWithTabs(input)));
    return spacesToo ? Separators.TABS_IF_ANY : Separators.TABS;
  }

  /** Goes by the start of the file, so that all its splits agree. */
  private boolean startsWithTabs(OpenSplit input) throws IOException {
    try (InputStream text = compression.decompress(input.peekFrom(0))) {
      return new String(text.readNBytes(PLAIN_SAMPLE_BYTES), StandardCharsets.ISO_8859_1)
          .lines()
          .anyMatch(line -> !line.startsWith("#") && line.strip().contains("\t"));
    }
  }

  /** Turns lines into batches of one column, without copying. No line is skipped. */
  private static LineParser wholeLines(RecordSink sink, BadRecordLog log) {
    RecordBatch batch = new RecordBatch(List.of(ValueType.TEXT), log, sink);
    RecordBatch.Column lines = batch.column(0);
    return (text, start, limit, base) -> {
      batch.borrow(text);
      for (int line = start; line < limit; ) {
        int newline = ByteSearch.indexOf(text, line, (byte) '\n');
        boolean crlf = newline > line && text[newline - 1] == '\r';
        lines.starts[batch.count()] = line;
        lines.ends[batch.count()] = crlf ? newline - 1 : newline;
        batch.addLine(base + line, line, newline + 1);
        line = newline + 1;
      }
      batch.flush();
    };
  }

  private List<String> advice(
      OpenSplit input, BadRecordLog.LimitExceeded bad, long line, RecordSink sink)
      throws IOException {
    Split split = input.split;
    TextDialect dialect = TextDialect.of(input, this, sink);
    if (bad.found.equals(Printable.BINARY)) {
      return List.of(
          "Tessera reads text, CSV, JSON lines and Parquet, and this may be none of them");
    } else if (!dialect.isCsv() && dialect.kind() != InputKind.TEXT) {
      return dialect.kind() == InputKind.JSON ? sink.adviceFor("\"{}\"") : List.of();
    }
    List<String> advice = new ArrayList<>();
    Matcher comment = COMMENT_SIGN.matcher(bad.found);
    if (comment.lookingAt()) {
      return List.of("if such lines are comments, add --comment '%s'".formatted(comment.group(1)));
    } else if (NULL_MARKER.matcher(bad.found).find()) {
      advice.add("\\N stands for null");
    }
    if (sink.needsSeveralFields()) {
      dialect.otherSeparatorIn(bad.found).map(TextFormat::adviceOnSeparator).ifPresent(advice::add);
    }
    if (line == 1
        && sink.takesHeaderOption()
        && split.settings().header() == FileInput.Header.ABSENT) {
      advice.add("if this line names the columns, add --header");
    }
    advice.addAll(sink.adviceFor(bad.found));
    return advice;
  }

  private static String adviceOnSeparator(char separator) {
    return separator == ','
        ? "if the file is CSV, add --csv or name it *.csv"
        : "if that is the separator, add --separator " + TextDialect.spell(separator);
  }

  /** Lines are counted only once one has ended the job. */
  private long lineNumber(OpenSplit input, long position) throws IOException {
    byte[] buffer = new byte[1 << 16];
    long line = 1;
    try (InputStream text = compression.decompress(input.bytesFrom(0))) {
      int count = 0;
      for (long left = position; left > 0 && count >= 0; left -= count) {
        count = text.read(buffer, 0, (int) Math.min(left, buffer.length));
        for (int i = 0; i < count; i++) {
          line += buffer[i] == '\n' ? 1 : 0;
        }
      }
    } catch (IOException e) {
      throw input.damaged(compression.toString(), e);
    }
    return line;
  }

  @Override
  public double recordsPerByte(OpenSplit input, Optional<RecordSink> sink) throws IOException {
    boolean rows = sink.filter(each -> each.textLayout() == TextLayout.ROWS).isPresent();
    if (compression != Compression.NONE) {
      return recordsPerCompressedByte(input, rows);
    }
    Split split = input.split;
    // From the middle, as a file's head may be all comments and its fields the shortest.
    long middle = (split.start() + split.end()) / 2;
    long position = Math.max(0, Math.min(middle, input.fileBytes - PLAIN_SAMPLE_BYTES));
    byte[] sample = input.bytesFrom(position).readNBytes(PLAIN_SAMPLE_BYTES);
    return countRecords((byte) '\n', sample, sample.length, rows)
        / (double) Math.max(1, sample.length);
  }

  /** Stops when the decoder asks for more, as only then has it handed over all that it read. */
  private double recordsPerCompressedByte(OpenSplit input, boolean rows) throws IOException {
    OpenSplit.Bytes compressed = input.inSmallReads(SAMPLE_READ_BYTES);
    byte[] buffer = new byte[1 << 13];
    byte previous = '\n';
    long records = 0;
    try (InputStream text = compression.decompress(compressed)) {
      for (long textBytes = 0; ; ) {
        long consumed = compressed.position();
        int count = text.read(buffer);
        if (count < 0
            || (textBytes >= COMPRESSED_SAMPLE_BYTES && compressed.position() > consumed)) {
          return records / (double) (count < 0 ? input.fileBytes : consumed);
        }
        records += countRecords(previous, buffer, count, rows);
        previous = count > 0 ? buffer[count - 1] : previous;
        textBytes += count;
      }
    } catch (IOException e) {
      throw input.damaged(compression.toString(), e);
    }
  }

  /**
   * The lines that are neither empty nor comments, given the byte before the text. In rows, the
   * fields that follow a blank.
   */
  private static int countRecords(byte before, byte[] text, int length, boolean rows) {
    int records = 0;
    for (int i = 0; i < length; i++) {
      byte last = i == 0 ? before : text[i - 1];
      boolean atStart = rows ? (last == ' ' || last == '\t') && text[i] != last : last == '\n';
      records += atStart && text[i] != '\n' && text[i] != '\r' && text[i] != '#' ? 1 : 0;
    }
    return records;
  }
}
