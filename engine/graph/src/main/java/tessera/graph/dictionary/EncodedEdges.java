package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.protocol.encoding.Bytes;

/**
 * A growing sequence of edges between ids below 2^55, at 3 to 8 bytes an edge.
 *
 * <p>An edge is a control byte, the difference from the previous source, the difference from its
 * source to its target, and its weight unless that is 1. The control byte has the lengths of the
 * two zigzag-coded differences, so decoding does not branch on them.
 */
final class EncodedEdges {
  /** The most edges that are decoded at a time. */
  static final int BATCH_EDGES = 2048;

  private static final int PAGE_BYTES = (64 << 10) - 32;
  private static final int MAX_EDGE_BYTES = 1 + 3 * Long.BYTES;
  private static final int LENGTH_BITS = 3;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
  private static final int HAS_WEIGHT = 1 << 2 * LENGTH_BITS;

  /** Takes decoded edges. It may overwrite the arrays, but not keep them. */
  interface Sink {
    void accept(long[] sources, long[] targets, double[] weights, int count);
  }

  private record Page(byte[] bytes, int end) {}

  private final List<Page> fullPages = new ArrayList<>();
  private byte[] page = new byte[256];
  private int end;
  private long lastSource;
  private long size;

  long size() {
    return size;
  }

  /** Memory in use, in bytes. */
  long bytes() {
    return (long) fullPages.size() * PAGE_BYTES + page.length;
  }

  void add(long source, long target, double weight) {
    if (end + MAX_EDGE_BYTES > page.length) {
      makeRoom();
    }
    long sourceCode = zigzag(source - lastSource);
    long targetCode = zigzag(target - source);
    int sourceLength = lengthOf(sourceCode);
    int targetLength = lengthOf(targetCode);
    int control = end;
    page[control] = (byte) (sourceLength | targetLength << LENGTH_BITS);
    Bytes.putLong(page, control + 1, sourceCode);
    Bytes.putLong(page, control + 1 + sourceLength, targetCode);
    end = control + 1 + sourceLength + targetLength;
    if (weight != 1) {
      page[control] |= HAS_WEIGHT;
      Bytes.putLong(page, end, Double.doubleToRawLongBits(weight));
      end += Long.BYTES;
    }
    lastSource = source;
    size++;
  }

  /** Hands over the edges in the order in which they were added. */
  void forEachBatch(Sink sink) {
    Decoder decoder = new Decoder((int) Math.min(size, BATCH_EDGES));
    for (Page full : fullPages) {
      decoder.decode(full, sink);
    }
    decoder.decode(new Page(page, end), sink);
  }

  private void makeRoom() {
    if (page.length < PAGE_BYTES) {
      page = Arrays.copyOf(page, Math.min(PAGE_BYTES, 4 * page.length));
    } else {
      fullPages.add(new Page(page, end));
      page = new byte[PAGE_BYTES];
      end = 0;
    }
  }

  private static long zigzag(long difference) {
    return difference << 1 ^ difference >> 63;
  }

  private static int lengthOf(long code) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(code)) >>> 3;
  }

  private static final class Decoder {
    private final long[] sources;
    private final long[] targets;
    private final double[] weights;
    private long source;

    Decoder(int capacity) {
      sources = new long[capacity];
      targets = new long[capacity];
      weights = new double[capacity];
    }

    void decode(Page page, Sink sink) {
      byte[] bytes = page.bytes;
      for (int at = 0; at < page.end; ) {
        int count = 0;
        for (; count < sources.length && at < page.end; count++) {
          int control = bytes[at++];
          int sourceLength = control & LENGTH_MASK;
          int targetLength = control >>> LENGTH_BITS & LENGTH_MASK;
          source += difference(bytes, at, sourceLength);
          sources[count] = source;
          targets[count] = source + difference(bytes, at + sourceLength, targetLength);
          at += sourceLength + targetLength;
          weights[count] = 1;
          if ((control & HAS_WEIGHT) != 0) {
            weights[count] = Double.longBitsToDouble(Bytes.getLong(bytes, at));
            at += Long.BYTES;
          }
        }
        sink.accept(sources, targets, weights, count);
      }
    }

    private static long difference(byte[] bytes, int at, int length) {
      long code = Bytes.getLong(bytes, at) & ~(-1L << Byte.SIZE * length);
      return code >>> 1 ^ -(code & 1);
    }
  }
}
