package tessera.formats.edges;

import tessera.formats.records.RecordBatch;
import tessera.protocol.encoding.Decimal;

/**
 * A batch of edges whose ids are ranges of one array, each of at most {@link #LONGEST_ID_BYTES}. An
 * id from CSV or Parquet may be empty. At least {@link RecordBatch#PADDING_BYTES} of the array
 * follow every range.
 */
public final class TextEdges {
  public static final int LONGEST_ID_BYTES = 16 << 10;
  public static final int CAPACITY = RecordBatch.CAPACITY;

  public static final int MENUS = 255;
  static final int NO_TARGET = -1;

  public final int[] sourceStarts = new int[CAPACITY];
  public final int[] sourceEnds = new int[CAPACITY];
  public final int[] targetStarts = new int[CAPACITY];
  public final int[] targetEnds = new int[CAPACITY];
  public final double[] weights = new double[CAPACITY];

  /**
   * A hint that a sink may ignore. At the first edge of a row, it may give a number from 1 to
   * {@link #MENUS} that rows with like targets share. Elsewhere it is 0.
   */
  public final int[] menus = new int[CAPACITY];

  /**
   * Beside a menu: how many first targets the row has in common with the last that had that menu.
   */
  public final int[] repeats = new int[CAPACITY];

  private byte[] bytes = new byte[0];
  private int count;

  /** Passes numeric edges on with their ids in unsigned decimal. */
  public static EdgeReader.Sink inDecimal(EdgeReader.TextSink sink) {
    return spelling(
        (id, text, at) -> Decimal.writeUnsigned(text, at, id), Decimal.ROOM_BYTES, sink);
  }

  /** Turns a number into a text id. */
  public interface Speller {
    /** Writes the id from {@code start}, and returns where it ends. */
    int append(long id, byte[] text, int start);
  }

  /** Passes numeric edges on with text ids, each of at most {@code longestBytes}. */
  public static EdgeReader.Sink spelling(
      Speller speller, int longestBytes, EdgeReader.TextSink sink) {
    TextEdges edges = new TextEdges();
    byte[] text = new byte[2 * CAPACITY * longestBytes + RecordBatch.PADDING_BYTES];
    return (sources, targets, weights, count) -> {
      for (int first = 0; first < count; first += CAPACITY) {
        int size = Math.min(CAPACITY, count - first);
        for (int i = 0, end = 0; i < size; i++) {
          boolean repeated = i > 0 && sources[first + i] == sources[first + i - 1];
          edges.sourceStarts[i] = repeated ? edges.sourceStarts[i - 1] : end;
          end = repeated ? end : speller.append(sources[first + i], text, end);
          edges.sourceEnds[i] = repeated ? edges.sourceEnds[i - 1] : end;
          edges.targetStarts[i] = end;
          end = speller.append(targets[first + i], text, edges.targetStarts[i]);
          edges.targetEnds[i] = end;
          edges.weights[i] = weights[first + i];
        }
        edges.handTo(sink, text, size);
      }
    };
  }

  /** Hands over the first {@code size} edges in the arrays. */
  public void handTo(EdgeReader.TextSink sink, byte[] text, int size) {
    bytes = text;
    count = size;
    if (size > 0) {
      sink.accept(this);
    }
  }

  public int count() {
    return count;
  }

  /** If not, the entry only says that its source is a vertex, and has no edges here. */
  public boolean hasTarget(int index) {
    return targetStarts[index] != NO_TARGET;
  }

  /** Whether the entry is known to have the source of the one before it, as within a row. */
  public boolean repeatsSource(int index) {
    return index > 0
        && sourceStarts[index] == sourceStarts[index - 1]
        && sourceEnds[index] == sourceEnds[index - 1];
  }

  /** The sink must not change it. */
  public byte[] bytes() {
    return bytes;
  }
}
