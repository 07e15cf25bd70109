package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Split;
import tessera.formats.compression.Compression;

/**
 * Text, CSV and JSON lines. A record belongs to the split that holds its first byte. A compressed
 * file can be read only from its start, so all its records belong to its first split.
 *
 * @param namedTsv whether the file's name says that tabs separate its fields
 */
record TextFormat(Compression compression, boolean csv, boolean namedTsv, boolean byteOrderMark)
    implements RecordFormat {
  private static final Pattern NAMED_JSON =
      Pattern.compile("(?is).*\\.(json|jsonl|ndjson)(\\.[a-z0-9]+)?");
  private static final Pattern JSON_OBJECT = Pattern.compile("\\s*\\{\\s*\"[^\"]*\"\\s*:");
  private static final Pattern JSON_LINE =
      Pattern.compile(JSON_OBJECT.pattern() + "[^\t\n]*+((?<=})\n|$)");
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
      throw e.at(place, advice(input, e, line, sink), sink.content().takesOptions());
    }
  }

  /** What a file holds, and how its lines are split. */
  private record Reading(InputKind kind, Dialect dialect) {}

  /** A job that takes whole lines takes those of any text. */
  InputKind kindOf(OpenSplit input, RecordSink sink) throws IOException {
    return readingOf(input, sink).kind;
  }

  /** Empty unless the file has fields between separators. */
  Optional<TextBinding> binding(OpenSplit input, RecordSink sink) throws IOException {
    String head = input.head(compression);
    return sink.content().kind() == Content.Kind.LINES || selfDescribing(input, head).isPresent()
        ? Optional.empty()
        : Optional.of(new TextBinding(input.split, this, head, sink));
  }

  private static Optional<InputKind> selfDescribing(OpenSplit input, String head) {
    if (head.regionMatches(true, 0, MatrixMarket.BANNER, 0, MatrixMarket.BANNER.length())) {
      return Optional.of(InputKind.MATRIX_MARKET);
    }
    return NAMED_JSON.matcher(input.split.location()).matches()
            || JSON_OBJECT.matcher(head).lookingAt()
        ? Optional.of(InputKind.JSON)
        : Optional.empty();
  }

  private Reading readingOf(OpenSplit input, RecordSink sink) throws IOException {
    Optional<Dialect> bound = input.split.dialect();
    Dialect dialect;
    if (sink.content().kind() == Content.Kind.LINES) {
      return new Reading(InputKind.LINES, words('#'));
    } else if (input.rules.isEarlier()) {
      dialect = EarlierDialect.of(this);
    } else if (input.split.hasStatedDialect()) {
      // A job may have written each line as one field.
      if (JSON_LINE.matcher(input.head(compression)).lookingAt()) {
        return new Reading(InputKind.JSON, words('%'));
      }
      dialect = bound.orElseThrow();
    } else {
      String head = input.head(compression);
      Optional<InputKind> other = selfDescribing(input, head);
      if (other.isPresent()) {
        return new Reading(other.get(), words('%'));
      }
      dialect = new TextBinding(input.split, this, head, sink).obeying(bound);
    }
    return new Reading(dialect.isCsv() ? InputKind.CSV : InputKind.TEXT, dialect);
  }

  private static Dialect words(char comment) {
    return new Dialect(
        Splitting.BLANKS, ' ', comment, false, true, Optional.empty(), Dialect.Ids.OTHER);
  }

  private void parse(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    if (compression == Compression.NONE) {
      readPlain(input, readingOf(input, sink), sink, log);
    } else if (input.split.start() == 0) {
      readCompressed(input, sink, log);
    }
  }

  private void readPlain(OpenSplit input, Reading reading, RecordSink sink, BadRecordLog log)
      throws IOException {
    Split split = input.split;
    Dialect dialect = reading.dialect;
    long first = byteOrderMark && !dialect.isStated() ? TextWindow.BYTE_ORDER_MARK_BYTES : 0;
    HeaderLine header = HeaderLine.NONE;
    if (split.start() == 0
        || HeaderLine.mayExist(reading.kind, dialect, split.settings(), sink.content())) {
      TextWindow head = new TextWindow(input.bytesFrom(first), first, first);
      header = HeaderLine.read(head, reading.kind, dialect, input, sink);
      first = head.position();
    }
    // Starting a byte early tells whether a line begins exactly at the split's start.
    boolean inLine = !dialect.isCsv() && split.start() > first;
    long from =
        dialect.isCsv()
            ? CsvReader.findRecordStart(input, dialect, first, split.start())
            : Math.max(first, split.start() - 1);
    TextWindow window = new TextWindow(input.bytesFrom(from), from, split.end());
    checkEnd(window, input, reading.kind, sink);
    if (inLine) {
      window.skipLine(split.end());
    }
    readRecords(window, reading, header, input, sink, log);
  }

  private void readCompressed(OpenSplit input, RecordSink sink, BadRecordLog log)
      throws IOException {
    if (!input.rules.isFirst()
        && (compression == Compression.HADOOP_SNAPPY || compression == Compression.HADOOP_LZ4)) {
      HadoopChecksums.verify(input, 0, input.fileBytes);
    } else if (compression == Compression.ZSTD || compression == Compression.LZ4) {
      input.verify(0, input.fileBytes);
    }
    Reading reading = readingOf(input, sink);
    try (InputStream text = compression.decompress(input.bytesFrom(0))) {
      TextWindow window = new TextWindow(text, 0, Long.MAX_VALUE);
      checkEnd(window, input, reading.kind, sink);
      if (!reading.dialect.isStated()) {
        window.skipByteOrderMark();
      }
      HeaderLine header = HeaderLine.read(window, reading.kind, reading.dialect, input, sink);
      readRecords(window, reading, header, input, sink, log);
    } catch (IOException e) {
      throw input.damaged(compression.toString(), e);
    }
  }

  /** A number or JSON with stray bytes is a bad record anyway, and whole lines stay as they are. */
  private static void checkEnd(
      TextWindow window, OpenSplit input, InputKind kind, RecordSink sink) {
    if ((kind == InputKind.CSV || kind == InputKind.TEXT)
        && !sink.content().numericIds()
        && !input.rules.isEarlier()) {
      window.checkEnd(input.split.location());
    }
  }

  private void readRecords(
      TextWindow window,
      Reading reading,
      HeaderLine header,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log)
      throws IOException {
    Split split = input.split;
    long end = compression == Compression.NONE ? split.end() : Long.MAX_VALUE;
    if (window.position() >= end || window.atEnd()) {
      return;
    } else if (reading.kind == InputKind.JSON) {
      window.parseLines(end, JsonLines.parserFor(input, compression, sink, log), log);
      return;
    }
    Dialect dialect = reading.dialect;
    Content content = sink.content();
    header.watchForCopies(window, split, dialect, content);
    List<Schema.Field> fields =
        header.names().stream().map(name -> new Schema.Field(name, ValueType.TEXT, "")).toList();
    Schema.Format format = dialect.isCsv() ? Schema.Format.CSV : Schema.Format.TEXT;
    Selection selection = sink.select(new Schema(split.location(), format, fields, List.of()));
    if (dialect.isCsv()) {
      new CsvReader(window, dialect, split)
          .read(split.start(), end, selection, input.rules, sink, log);
    } else if (reading.kind == InputKind.LINES) {
      window.parseLines(end, wholeLines(sink, log), log);
    } else if (content.kind() == Content.Kind.ROWS) {
      boolean tabs = header.tabSeparated() || dialect.separator() == '\t';
      new TextRows(window, dialect, tabs && !input.rules.isFirst(), input, sink, log).read(end);
    } else {
      Splitting splitting =
          input.rules.isEarlier()
              ? EarlierDialect.splitting(this, input, header, selection, content)
              : dialect.splitting();
      LineParser parser =
          sink.lineParser(splitting, dialect.comment(), log)
              .map(window::withoutCopies)
              .orElseGet(
                  () ->
                      sink.inFrontOf(
                          window.withoutCopies(
                              new DelimitedLines(selection, splitting, dialect, input, sink, log)),
                          splitting,
                          dialect.comment(),
                          window.headerBytes()));
      window.parseLines(end, parser, log);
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
    Reading reading = readingOf(input, sink);
    if (bad.found.equals(Printable.BINARY)) {
      return List.of(
          "Tessera reads text, CSV, JSON lines and Parquet, and this may be none of them");
    } else if (reading.kind != InputKind.CSV && reading.kind != InputKind.TEXT) {
      return reading.kind == InputKind.JSON ? sink.adviceFor("\"{}\"") : List.of();
    }
    List<String> advice = new ArrayList<>();
    Matcher comment = COMMENT_SIGN.matcher(bad.found);
    if (comment.lookingAt()) {
      return List.of("if such lines are comments, add --comment '%s'".formatted(comment.group(1)));
    } else if (NULL_MARKER.matcher(bad.found).find()) {
      advice.add("\\N stands for null");
    }
    if (reading.kind == InputKind.TEXT
        && bad.found.chars().filter(each -> each == '"').count() % 2 == 1) {
      advice.add("if quotes enclose tabs or line breaks, add --csv");
    }
    if (sink.content().needsSeveralFields()) {
      boolean mayBeBoundWrongly =
          split.settings().syntax().separator().isEmpty()
              && !sink.content().numericIds()
              && line <= FirstLines.SAMPLED;
      otherSeparatorIn(bad.found, reading.dialect)
          .map(TextFormat::adviceOnSeparator)
          .or(
              () ->
                  Optional.of("if another sign separates the fields, add --separator")
                      .filter(_ -> mayBeBoundWrongly))
          .ifPresent(advice::add);
    }
    if (line == 1
        && sink.content().takesOptions()
        && split.settings().header() == FileInput.Header.ABSENT) {
      advice.add("if this line names the columns, add --header");
    }
    advice.addAll(sink.adviceFor(bad.found));
    return advice;
  }

  private static Optional<Character> otherSeparatorIn(String shownLine, Dialect dialect) {
    String line = shownLine.replace("\\x01", String.valueOf(Dialect.HIVE));
    if (dialect.isCsv() && line.indexOf(dialect.separator()) >= 0) {
      return Optional.empty();
    }
    return (dialect.isCsv() ? "\t\001;|, " : "\001;|,")
        .chars()
        .filter(each -> each != dialect.separator() && line.indexOf(each) >= 0)
        .mapToObj(each -> (char) each)
        .findFirst();
  }

  private static String adviceOnSeparator(char separator) {
    return separator == ','
        ? "if the file is CSV, add --csv or name it *.csv"
        : "if that is the separator, add --separator " + TextBinding.spell(separator);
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
    boolean rows = sink.filter(each -> each.content().kind() == Content.Kind.ROWS).isPresent();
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
