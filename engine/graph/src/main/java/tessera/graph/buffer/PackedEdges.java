package tessera.graph.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import tessera.graph.ids.Bits;

/**
 * A batch of edges in the form in which they are held and sent while loading. An instance is a
 * cursor that is moved from batch to batch.
 *
 * <p>After a header, a batch has one of two encodings, whichever looks shorter:
 *
 * <ul>
 *   <li><b>Delta.</b> A source is its difference from the one before, and a target its difference
 *       from its source, each in as few bytes as hold it. The lengths come first, a byte for each
 *       edge, as in Stream VByte (Lemire et al., 2018). A crawl takes about 3 bytes an edge.
 *   <li><b>Frame of reference.</b> A column is a base, and offsets of one width.
 * </ul>
 *
 * Weights, if there are any, follow as a frame of reference.
 */
public final class PackedEdges {
  /** Values move 8 bytes at a time, so an array needs this much room after its last batch. */
  public static final int SLACK_BYTES = Long.BYTES;

  private static final int COUNT = 0;
  private static final int IS_DELTA = 1;
  private static final int LENGTH = 2;
  private static final int LEAST_SOURCE = 4;
  private static final int MOST_SOURCE = 12;
  private static final int HEADER_BYTES = 20;
  private static final int FRAME_HEADER_BYTES = 1 + Long.BYTES;
  private static final int ESTIMATE_STRIDE = 16;

  private static final int MAX_BYTES =
      HEADER_BYTES + 3 * FRAME_HEADER_BYTES + EdgeBatch.CAPACITY * (1 + 3 * Long.BYTES);

  /** By length in bytes. */
  private static final long[] MASKS =
      LongStream.range(0, 16).map(bytes -> Bits.mask((int) Math.min(64, 8 * bytes))).toArray();

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final boolean weighted;
  private byte[] bytes;
  private int start;

  /** A cursor on the batch at an offset. */
  public PackedEdges(boolean weighted, byte[] bytes, int start) {
    this.weighted = weighted;
    this.bytes = bytes;
    this.start = start;
  }

  /** A cursor with room of its own, to {@link #pack} into. */
  public static PackedEdges blank(boolean weighted) {
    return new PackedEdges(weighted, new byte[MAX_BYTES + SLACK_BYTES], 0);
  }

  void moveTo(byte[] array, int offset) {
    bytes = array;
    start = offset;
  }

  /** Replaces the batch with from 1 to {@link EdgeBatch#CAPACITY} edges of the columns. */
  public void pack(long[] sources, long[] targets, long[] weights, int from, int count) {
    long least = Bits.minUnsigned(sources, from, from + count);
    long most = Bits.maxUnsigned(sources, from, from + count);
    boolean delta = prefersDelta(sources, targets, from, count, lengthOf(most - least));
    int at = start + HEADER_BYTES;
    if (delta) {
      at = packDeltas(sources, targets, from, count, least, at);
    } else {
      at = packFrame(sources, from, count, least, lengthOf(most - least), at);
      at = packFrame(targets, from, count, at);
    }
    if (weighted) {
      at = packFrame(weights, from, count, at);
    }
    bytes[start + COUNT] = (byte) (count - 1);
    bytes[start + IS_DELTA] = (byte) (delta ? 1 : 0);
    bytes[start + LENGTH] = (byte) (at - start);
    bytes[start + LENGTH + 1] = (byte) ((at - start) >>> 8);
    LONGS.set(bytes, start + LEAST_SOURCE, least);
    LONGS.set(bytes, start + MOST_SOURCE, most);
  }

  public void unpack(EdgeBatch batch) {
    batch.count = count();
    int at = start + HEADER_BYTES;
    if (bytes[start + IS_DELTA] != 0) {
      at = unpackDeltas(batch.sources, batch.targets, batch.count, at);
    } else {
      at = unpackFrame(batch.sources, batch.count, at);
      at = unpackFrame(batch.targets, batch.count, at);
    }
    if (weighted) {
      unpackFrame(batch.weights, batch.count, at);
    }
  }

  public int count() {
    return Byte.toUnsignedInt(bytes[start + COUNT]) + 1;
  }

  public long leastSource() {
    return (long) LONGS.get(bytes, start + LEAST_SOURCE);
  }

  public long mostSource() {
    return (long) LONGS.get(bytes, start + MOST_SOURCE);
  }

  public byte[] array() {
    return bytes;
  }

  public int offset() {
    return start;
  }

  public int length() {
    return Byte.toUnsignedInt(bytes[start + LENGTH])
        | Byte.toUnsignedInt(bytes[start + LENGTH + 1]) << 8;
  }

  /** Judges by a few of the edges. */
  private static boolean prefersDelta(
      long[] sources, long[] targets, int from, int count, int sourceWidth) {
    int sampled = 0;
    int deltaBytes = 0;
    long differences = 0;
    for (int i = from + 1; i < from + count; i += ESTIMATE_STRIDE) {
      deltaBytes += 1 + lengthOf(zigzag(sources[i] - sources[i - 1]));
      deltaBytes += lengthOf(zigzag(targets[i] - sources[i]));
      differences |= targets[i] ^ targets[from];
      sampled++;
    }
    // A few distant targets widen a whole frame, and the sample may have missed them.
    return deltaBytes < sampled * (sourceWidth + Math.max(3, lengthOf(differences)));
  }

  private int packDeltas(long[] sources, long[] targets, int from, int count, long base, int head) {
    byte[] out = bytes;
    int at = head + count;
    long previous = base;
    for (int i = 0; i < count; i++) {
      long source = sources[from + i];
      long step = zigzag(source - previous);
      long reach = zigzag(targets[from + i] - source);
      int stepLength = lengthOf(step);
      int reachLength = lengthOf(reach);
      out[head + i] = (byte) (stepLength | reachLength << 4);
      LONGS.set(out, at, step);
      LONGS.set(out, at + stepLength, reach);
      at += stepLength + reachLength;
      previous = source;
    }
    return at;
  }

  private int unpackDeltas(long[] sources, long[] targets, int count, int head) {
    byte[] in = bytes;
    int at = head + count;
    long source = leastSource();
    for (int i = 0; i < count; i++) {
      int stepLength = in[head + i] & 15;
      int reachLength = in[head + i] >>> 4 & 15;
      source += unzigzag((long) LONGS.get(in, at) & MASKS[stepLength]);
      sources[i] = source;
      targets[i] = source + unzigzag((long) LONGS.get(in, at + stepLength) & MASKS[reachLength]);
      at += stepLength + reachLength;
    }
    return at;
  }

  private int packFrame(long[] values, int from, int count, int head) {
    long least = Bits.minUnsigned(values, from, from + count);
    long most = Bits.maxUnsigned(values, from, from + count);
    return packFrame(values, from, count, least, lengthOf(most - least), head);
  }

  private int packFrame(long[] values, int from, int count, long base, int width, int head) {
    byte[] out = bytes;
    out[head] = (byte) width;
    LONGS.set(out, head + 1, base);
    int at = head + FRAME_HEADER_BYTES;
    for (int i = 0; i < count; i++, at += width) {
      LONGS.set(out, at, values[from + i] - base);
    }
    return at;
  }

  private int unpackFrame(long[] values, int count, int head) {
    byte[] in = bytes;
    int width = in[head];
    long base = (long) LONGS.get(in, head + 1);
    long mask = MASKS[width];
    int at = head + FRAME_HEADER_BYTES;
    for (int i = 0; i < count; i++, at += width) {
      values[i] = base + ((long) LONGS.get(in, at) & mask);
    }
    return at;
  }

  private static int lengthOf(long value) {
    return (71 - Long.numberOfLeadingZeros(value)) >>> 3;
  }

  private static long zigzag(long value) {
    return value << 1 ^ value >> 63;
  }

  private static long unzigzag(long value) {
    return value >>> 1 ^ -(value & 1);
  }
}
