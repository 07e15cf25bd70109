package tessera.storage.links;

import tessera.engine.port.LinkSource.Columns;
import tessera.engine.port.LinkSource.Sink;

/** Turns whole lines into batches of links, with no allocation. */
final class LineParser {
  /** The parser may load this many bytes past the last line, but never uses them. */
  static final int LOOKAHEAD_BYTES = 64;

  private static final int BATCH_LINKS = 4096;

  private final Columns columns;
  private final Sink sink;
  private final Fields fields = new Fields();
  private final long[] sources;
  private final long[] targets;
  private final double[] weights;
  private int count;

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
      position = parseAnyLine(text, position, base);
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
        weights[count] = fields.hasNext() ? fields.weight(columns == Columns.LINKS) : 1;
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
