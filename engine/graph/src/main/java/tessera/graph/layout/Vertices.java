package tessera.graph.layout;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdIndex;
import tessera.protocol.encoding.Bytes;

/**
 * One partition's vertices, indexed from 0 in the unsigned order of their ids. Never changes.
 *
 * <p>An id is kept as the number of absent ids between it and the first of its <em>frame</em> of 64
 * vertices, in as few bytes as the partition needs: none if its ids are consecutive.
 */
public final class Vertices implements DenseKeys {
  private static final int FRAME_BITS = 6;
  private static final int IN_FRAME = (1 << FRAME_BITS) - 1;

  /** In place of a degree that is kept among the large ones. */
  private static final char LARGE = Character.MAX_VALUE;

  private final int count;
  private final long[] frameIds;
  private final byte[] gaps;
  private final int gapBytes;
  private final long gapMask;
  private final char[] degrees;

  /** A bit for each vertex: whether it has edges. */
  private final long[] sources;

  private final int[] largeVertices;
  private final int[] largeDegrees;
  private final double @Nullable [] outWeights;

  // An index takes 12 bytes a vertex, so it is built only for a job that looks up many ids. A race
  // loses a count or builds it twice, and its fields are final.
  private int searches;
  private @Nullable IdIndex index;

  /**
   * Packs the first {@code count} ids and out-degrees.
   *
   * @param outWeights kept as they are; without them every edge weighs 1
   */
  public Vertices(long[] ids, int[] outDegrees, int count, double @Nullable [] outWeights) {
    this.count = count;
    this.outWeights = outWeights;
    frameIds = new long[Math.ceilDiv(count, 1 << FRAME_BITS)];
    long union = 0;
    for (int frame = 0; frame < frameIds.length; frame++) {
      int first = frame << FRAME_BITS;
      int last = Math.min(count - 1, first + IN_FRAME);
      frameIds[frame] = ids[first];
      union |= ids[last] - ids[first] - (last - first);
    }
    gapBytes = Math.ceilDiv(Bits.toHold(union), Byte.SIZE);
    gapMask = Bits.mask(Byte.SIZE * gapBytes);
    gaps = new byte[Math.toIntExact((long) count * gapBytes + Long.BYTES)];
    degrees = new char[count];
    sources = new long[Math.ceilDiv(count, Long.SIZE)];
    IntStream.Builder large = IntStream.builder();
    for (int i = 0; i < count; i++) {
      Bytes.putLong(gaps, i * gapBytes, ids[i] - frameIds[i >>> FRAME_BITS] - (i & IN_FRAME));
      degrees[i] = (char) Math.min(outDegrees[i], LARGE);
      sources[i >>> 6] |= (long) Integer.signum(outDegrees[i]) << i;
      if (outDegrees[i] >= LARGE) {
        large.add(i);
      }
    }
    largeVertices = large.build().toArray();
    largeDegrees = Arrays.stream(largeVertices).map(vertex -> outDegrees[vertex]).toArray();
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public long id(int vertex) {
    long gap = Bytes.getLong(gaps, Objects.checkIndex(vertex, count) * gapBytes) & gapMask;
    return frameIds[vertex >>> FRAME_BITS] + (vertex & IN_FRAME) + gap;
  }

  @Override
  public int indexOf(long id) {
    IdIndex known = indexAfter(1);
    return known == null ? search(id) : known.indexOf(id);
  }

  @Override
  public void indexesOf(long[] ids, int wanted, int[] indexes) {
    IdIndex known = indexAfter(wanted);
    if (known == null) {
      Arrays.setAll(indexes, i -> i < wanted ? search(ids[i]) : indexes[i]);
    } else {
      known.indexesOf(ids, wanted, indexes);
    }
  }

  /** As {@link #indexOf}, by a binary search that needs no memory. */
  public int search(long id) {
    int frame = 0;
    for (int left = frameIds.length; left > 1; left -= left / 2) {
      frame += Long.compareUnsigned(frameIds[frame + left / 2], id) <= 0 ? left / 2 : 0;
    }
    int vertex = frame << FRAME_BITS;
    for (int left = Math.min(1 << FRAME_BITS, count - vertex); left > 1; left -= left / 2) {
      vertex += Long.compareUnsigned(id(vertex + left / 2), id) <= 0 ? left / 2 : 0;
    }
    return count > 0 && id(vertex) == id ? vertex : -1;
  }

  public int outDegree(int vertex) {
    char degree = degrees[vertex];
    return degree != LARGE ? degree : largeDegrees[Arrays.binarySearch(largeVertices, vertex)];
  }

  /** 1 if the vertex has no edges, and otherwise 0. */
  public int sinkBit(int vertex) {
    return (int) (~sources[vertex >>> 6] >>> vertex) & 1;
  }

  /** Whether the graph's edges have weights other than 1. */
  public boolean hasWeights() {
    return outWeights != null;
  }

  public double outWeight(int vertex) {
    return outWeights == null ? outDegree(vertex) : outWeights[vertex];
  }

  /**
   * A bit for each of the 64 vertices from {@code first}, a multiple of 64: whether it has edges
   * and is in a range, which must overlap them.
   */
  public long withEdges(int first, int from, int to) {
    return sources[first >>> 6] & inRange(first, from, to);
  }

  /** As {@link #withEdges}, for the vertices that have none. */
  public long withoutEdges(int first, int from, int to) {
    return ~sources[first >>> 6] & inRange(first, from, to);
  }

  private static long inRange(int first, int from, int to) {
    return (-1L << Math.max(0, from - first)) & (-1L >>> Math.max(0, first + Long.SIZE - to));
  }

  long bytes() {
    return 8L * (frameIds.length + sources.length)
        + gaps.length
        + (outWeights == null ? 2L : 10L) * count;
  }

  private @Nullable IdIndex indexAfter(int moreSearches) {
    IdIndex known = index;
    if (known == null) {
      searches += moreSearches;
      if (searches > frameIds.length) {
        long[] ids = new long[count];
        Arrays.setAll(ids, this::id);
        known = new IdIndex(ids);
        index = known;
      }
    }
    return known;
  }
}
