package tessera.storage.links;

import java.util.Arrays;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;

/** Turns whole lines into batches of links, with no allocation. */
final class LineParser {
  /** The parser may load this many bytes past the last line, but never uses them. */
  static final int LOOKAHEAD_BYTES = 64;

  private static final int BATCH_LINKS = 4096;
  private static final int RUN_LINKS = 64;

  private final Columns columns;
  private final Sink sink;
  private final Fields fields = new Fields();
  private final long[] sources;
  private final long[] targets;
  private final double[] weights;
  private int count;

  /** Whether the last link had no weight, as the next one then probably has none. */
  private boolean tryPlainLines;

  LineParser(Columns columns, Sink sink, long expectedBytes) {
    this.columns = columns;
    this.sink = sink;
    int capacity = Math.clamp(expectedBytes, 16, BATCH_LINKS);
    sources = new long[capacity];
    targets = new long[capacity];
    weights = new double[capacity];
  }

  /** Parses lines up to {@code limit}, just after a newline. The array begins at {@code base}. */
  void parse(byte[] text, int start, int limit, long base) throws MalformedLine {
    int position = start;
    while (position < limit) {
      int next = tryPlainLines ? parsePlainLines(text, position, limit) : position;
      position = next > position ? next : parseAnyLine(text, position, base);
      if (count == sources.length) {
        flush();
      }
    }
  }

  void flush() {
    if (count > 0) {
      sink.accept(sources, targets, weights, count);
      count = 0;
    }
  }

  /**
   * The hot loop: takes lines of two ids with one blank between them, and stops at any other. It
   * returns after a few, so that the JIT compiles it soon and as a whole method.
   */
  private int parsePlainLines(byte[] text, int start, int limit) {
    int position = start;
    int link = count;
    for (int most = Math.min(sources.length, link + RUN_LINKS); link < most && position < limit; ) {
      int sourceDigits = Digits.length(text, position);
      byte gap = text[position + sourceDigits];
      if ((gap != ' ' && gap != '\t') || !Digits.isPlainId(text, position, sourceDigits)) {
        break;
      }
      int target = position + sourceDigits + 1;
      int targetDigits = Digits.length(text, target);
      int end = target + targetDigits;
      if ((text[end] != '\n' && (text[end] != '\r' || text[++end] != '\n'))
          || !Digits.isPlainId(text, target, targetDigits)) {
        break;
      }
      sources[link] = Digits.plainId(text, position, sourceDigits);
      targets[link++] = Digits.plainId(text, target, targetDigits);
      position = end + 1;
    }
    if (columns == Columns.WEIGHTED_LINKS) {
      Arrays.fill(weights, count, link, 1);
    }
    count = link;
    return position;
  }

  private int parseAnyLine(byte[] text, int start, long base) throws MalformedLine {
    fields.begin(text, start);
    if (fields.hasNext()) {
      if (!readFields() || fields.hasNext()) {
        throw new MalformedLine(expected(), text, start, base + start);
      }
      count++;
    }
    return fields.nextLine();
  }

  private boolean readFields() {
    sources[count] = fields.id();
    switch (columns) {
      case IDS -> {}
      case VALUES -> weights[count] = fields.number();
      case LINKS, WEIGHTED_LINKS -> {
        targets[count] = fields.id();
        tryPlainLines = !fields.hasNext();
        weights[count] = tryPlainLines ? 1 : fields.weight(columns == Columns.LINKS);
      }
    }
    return fields.fault() == Fields.Fault.NONE;
  }

  private String expected() {
    return switch (fields.fault()) {
      case ID_TOO_LARGE -> "ids of at most 18446744073709551615";
      case BAD_WEIGHT ->
          columns == Columns.LINKS
              ? "\"source target weight\" with a finite weight"
              : "\"source target weight\" with a finite weight that is not negative";
      case NONE, SYNTAX ->
          switch (columns) {
            case IDS -> "\"id\"";
            case VALUES -> "\"id value\"";
            case LINKS -> "\"source target\"";
            case WEIGHTED_LINKS -> "\"source target [weight]\"";
          };
    };
  }
}
