package tessera.formats.edges;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.EdgeReader.Sink;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.LineParser;

/** The fast path for text with numeric ids in the usual columns. It allocates nothing. */
final class NumericLines implements LineParser {
  private static final int BATCH_LINKS = 4096;
  private static final int RUN_LINKS = 64;

  /** With a mask of 0, no text equals this word. */
  private static final long NO_PREFIX = 1;

  /** By the length of a line's prefix: its bits in the line's first word, and in its second. */
  private static final long[] FIRST_MASKS = new long[25];

  private static final long[] SECOND_MASKS = new long[FIRST_MASKS.length];

  static {
    // A prefix that two words cannot hold keeps masks of 0.
    for (int bytes = 1; bytes <= 2 * Long.BYTES; bytes++) {
      FIRST_MASKS[bytes] = bytes >= Long.BYTES ? -1 : -1L >>> (Long.SIZE - Byte.SIZE * bytes);
      SECOND_MASKS[bytes] = bytes <= Long.BYTES ? 0 : FIRST_MASKS[bytes - Long.BYTES];
    }
  }

  /** What a tab with no field before it, or none after it, means. */
  enum EmptyFields {
    /** Nothing: the file is not tab-separated. */
    NONE,
    /** A bad record, except at the end of the line, where it is a weight that was left out. */
    BAD_BEFORE_OTHERS,
    /** A bad record, also in place of the weight. */
    BAD
  }

  private final Columns columns;
  private final EmptyFields emptyFields;

  /** False if a header names only the ids: a third field may then be a row number before them. */
  private final boolean mayHaveWeight;

  /** See {@link tessera.core.spi.InputRules#isEarlier}. */
  private final boolean asEarlier;

  private final Sink sink;
  private final SeenIds seen;
  private final BadRecordLog log;
  private final LineFields fields;
  private final long[] sources;
  private final long[] targets;
  private final double[] weights;
  private int count;
  private boolean sourceIsNegative;

  /** Whether the last edge had no weight, as the next one then probably has none. */
  private boolean tryPlainLines;

  NumericLines(
      Columns columns,
      EmptyFields emptyFields,
      boolean mayHaveWeight,
      boolean asEarlier,
      Sink sink,
      long expectedBytes,
      LineFields fields,
      SeenIds seen,
      BadRecordLog log) {
    this.emptyFields = emptyFields;
    this.mayHaveWeight = mayHaveWeight;
    this.asEarlier = asEarlier;
    this.seen = seen;
    this.log = log;
    this.fields = fields;
    this.columns = columns;
    this.sink = sink;
    int capacity = Math.clamp(expectedBytes, 16, BATCH_LINKS);
    sources = new long[capacity];
    targets = new long[capacity];
    weights = new double[capacity];
  }

  @Override
  public void parse(byte[] text, int start, int limit, long base) {
    int position = start;
    while (position < limit) {
      int next =
          tryPlainLines
              ? parsePlainLines(text, position, limit, ' ', '\t')
              : columns.areEdges() && mayHaveWeight
                  ? parseWeightedLines(text, position, limit)
                  : position;
      position = next > position ? next : parseAnyLine(text, position, base);
      if (count == sources.length) {
        flush();
      }
    }
  }

  @Override
  public void finish() {
    flush();
  }

  /** See {@link tessera.formats.records.RecordSink#takePlainCsv}. */
  int takePlainCsv(byte[] text, int start, int limit, byte delimiter) {
    int position = start;
    for (int next;
        (next = parsePlainLines(text, position, limit, delimiter, delimiter)) > position;
        position = next) {
      if (count == sources.length) {
        flush();
      }
    }
    flush();
    return position;
  }

  private void flush() {
    if (count > 0) {
      sink.accept(sources, targets, weights, count);
      count = 0;
    }
  }

  /**
   * The hot loop: takes lines of two ids with one blank between them, and stops at any other. It
   * returns after a few, so that the JIT compiles it soon and as a whole method. A source that
   * repeats the line before's is not parsed again, which spares most where edges are grouped by
   * source.
   */
  private int parsePlainLines(byte[] text, int start, int limit, int separator, int other) {
    int position = start;
    int link = count;
    long bits = 0;
    long sourceId = 0;
    // The last source that was parsed, as text with its blank: its length, and two masked words.
    int prefixBytes = 0;
    long firstMask = 0;
    long secondMask = 0;
    long firstWord = NO_PREFIX;
    long secondWord = 0;
    for (int most = Math.min(sources.length, link + RUN_LINKS); link < most && position < limit; ) {
      long first = Digits.load(text, position);
      long second = Digits.load(text, position + Long.BYTES);
      if ((((first & firstMask) ^ firstWord) | ((second & secondMask) ^ secondWord)) != 0) {
        int sourceDigits = Digits.length(text, position);
        byte gap = text[position + sourceDigits];
        if ((gap != separator && gap != other) || !Digits.isPlainId(text, position, sourceDigits)) {
          break;
        }
        sourceId = Digits.plainId(text, position, sourceDigits);
        prefixBytes = sourceDigits + 1;
        firstMask = FIRST_MASKS[prefixBytes];
        secondMask = SECOND_MASKS[prefixBytes];
        firstWord = prefixBytes > 2 * Long.BYTES ? NO_PREFIX : first & firstMask;
        secondWord = second & secondMask;
      }
      int target = position + prefixBytes;
      int targetDigits = Digits.length(text, target);
      int end = target + targetDigits;
      if ((text[end] != '\n' && (text[end] != '\r' || text[++end] != '\n'))
          || !Digits.isPlainId(text, target, targetDigits)) {
        break;
      }
      long targetId = Digits.plainId(text, target, targetDigits);
      bits |= sourceId | targetId;
      sources[link] = sourceId;
      targets[link++] = targetId;
      position = end + 1;
    }
    if (columns == Columns.WEIGHTED_LINKS) {
      Arrays.fill(weights, count, link, 1);
    }
    seen.addUnsignedText(bits);
    count = link;
    return position;
  }

  /** As {@link #parsePlainLines}, for lines that have a weight. */
  private int parseWeightedLines(byte[] text, int start, int limit) {
    int position = start;
    for (int most = Math.min(sources.length, count + RUN_LINKS);
        count < most && position < limit; ) {
      int target = readIdAndBlank(text, position, sources);
      int weight = target < 0 ? target : readIdAndBlank(text, target, targets);
      if (weight < 0 || (emptyFields != EmptyFields.NONE && text[weight] <= ' ')) {
        break;
      }
      fields.begin(text, weight);
      weights[count] = fields.weight();
      if (fields.fault() != LineFields.Fault.NONE || fields.hasNext()) {
        break;
      }
      // With the weight between spaces, a later tab may end a field that is empty.
      if (emptyFields != EmptyFields.NONE
          && !asEarlier
          && (text[target - 1] != '\t' || text[weight - 1] != '\t')
          && lacksField(text, position)) {
        break;
      }
      seen.addUnsignedText(sources[count] | targets[count]);
      seen.unusedWeights |= columns == Columns.LINKS;
      count++;
      position = fields.nextLine();
    }
    return position;
  }

  /** Returns where the next field begins, or -1 if this is not a plain id with a blank after it. */
  private int readIdAndBlank(byte[] text, int start, long[] ids) {
    int digits = Digits.length(text, start);
    byte gap = text[start + digits];
    if ((gap != ' ' && gap != '\t') || !Digits.isPlainId(text, start, digits)) {
      return -1;
    }
    ids[count] = Digits.plainId(text, start, digits);
    return start + digits + 1;
  }

  private int parseAnyLine(byte[] text, int start, long base) {
    fields.begin(text, start);
    if (fields.hasNext()) {
      if (emptyFields != EmptyFields.NONE && lacksField(text, start)) {
        log.addText(
            base + start,
            ColumnChoice.layout(columns) + " with no empty field",
            text,
            start,
            fields.nextLine());
      } else if (readFields() && !fields.hasNext()) {
        fields.noteAccepted(sources[count], sourceIsNegative);
        if (columns.areEdges()) {
          fields.noteAccepted(targets[count], fields.isNegative());
        }
        seen.unusedWeights |= columns == Columns.LINKS && !tryPlainLines;
        count++;
      } else {
        log.addText(base + start, expected(text, start), text, start, fields.nextLine());
      }
    }
    return fields.nextLine();
  }

  private boolean lacksField(byte[] text, int start) {
    int field = 0;
    int filled = 0;
    int at = start;
    for (; text[at] != '\n' && text[at] != fields.comment; at++) {
      if (text[at] == '\t') {
        field++;
      } else if (text[at] != ' ' && text[at] != '\r') {
        if (field > filled) {
          return true;
        }
        filled = field + 1;
      }
    }
    // A tab may also stand between a record and its comment.
    int fieldsStated = text[at] == fields.comment && filled <= field ? field : field + 1;
    return emptyFields == EmptyFields.BAD && filled == 2 && fieldsStated > 2;
  }

  private boolean readFields() {
    sources[count] = fields.id();
    sourceIsNegative = fields.isNegative();
    targets[count] = sourceIsNegative ? -1 : 0;
    switch (columns) {
      case VERTICES, IDS -> {}
      case WEIGHTED_IDS -> weights[count] = fields.hasNext() ? fields.weight() : 1;
      case VALUES -> weights[count] = fields.number();
      case LINKS, WEIGHTED_LINKS -> {
        targets[count] = fields.id();
        tryPlainLines = !mayHaveWeight || !fields.hasNext();
        weights[count] = tryPlainLines ? 1 : fields.weight();
      }
    }
    return fields.fault() == LineFields.Fault.NONE;
  }

  private String expected(byte[] text, int start) {
    return switch (fields.fault()) {
      case ID_TOO_LARGE, ID_ROUNDED -> fields.validIds();
      case BAD_WEIGHT ->
          (columns.areEdges() ? "\"source target weight\" with " : "\"id weight\" with ")
              + fields.validWeight();
      case NONE, SYNTAX ->
          columns.areEdges() && !mayHaveWeight
              ? hasTwoFields(text, start) ? fields.validIds() : "2 fields, as the header has"
              : ColumnChoice.layout(columns);
    };
  }

  private boolean hasTwoFields(byte[] text, int start) {
    return new String(text, start, fields.nextLine() - start, ISO_8859_1)
        .strip()
        .matches("\\S+\\s+\\S+");
  }
}
