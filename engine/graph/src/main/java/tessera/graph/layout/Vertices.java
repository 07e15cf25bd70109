package tessera.graph.layout;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.input.ArrayInput;
import tessera.core.input.ArrayOutput;
import tessera.core.table.dense.KeySubset;
import tessera.graph.ids.IdIndex;

/** One partition's vertices, with their degrees and the weights of their edges. Never changes. */
public final class Vertices extends IdIndex {
  /** In place of a degree that is kept among the large ones. */
  private static final char LARGE = Character.MAX_VALUE;

  private final char[] degrees;

  /** A bit for each vertex: whether it has edges. */
  private final long[] sources;

  private final KeySubset sourceSubset;
  private final int[] largeVertices;
  private final long[] largeDegrees;
  private final long greatestDegree;
  private final double @Nullable [] outWeights;

  /**
   * Shares the packed ids, and packs an out-degree for each.
   *
   * @param hugeDegrees by vertex, the true degrees of those for which an {@code int} is too small
   * @param outWeights kept as they are; without them every edge weighs 1
   */
  public Vertices(
      IdIndex ids,
      int[] outDegrees,
      Map<Integer, Long> hugeDegrees,
      double @Nullable [] outWeights) {
    super(ids);
    int count = ids.count();
    this.outWeights = outWeights;
    degrees = new char[count];
    sources = new long[Math.ceilDiv(count, Long.SIZE)];
    IntStream.Builder large = IntStream.builder();
    int greatest = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      int end = Math.min(count, first + Long.SIZE);
      int ofWord = pack(outDegrees, first, end, degrees, sources);
      greatest = Math.max(greatest, ofWord);
      if (ofWord >= LARGE) {
        IntStream.range(first, end).filter(i -> outDegrees[i] >= LARGE).forEach(large);
      }
    }
    sourceSubset = new KeySubset(sources);
    largeVertices = large.build().toArray();
    largeDegrees =
        Arrays.stream(largeVertices)
            .mapToLong(vertex -> hugeDegrees.getOrDefault(vertex, (long) outDegrees[vertex]))
            .toArray();
    greatestDegree = Arrays.stream(largeDegrees).max().orElse(greatest);
  }

  /** Reads what {@link #write} wrote. */
  public Vertices(ArrayInput in) throws IOException {
    super(in);
    greatestDegree = in.number();
    degrees = in.array(char[]::new);
    sources = in.array(long[]::new);
    sourceSubset = new KeySubset(sources);
    largeVertices = in.array(int[]::new);
    largeDegrees = in.array(long[]::new);
    outWeights = in.nullable(() -> in.array(double[]::new));
  }

  @Override
  public void write(ArrayOutput out) throws IOException {
    super.write(out);
    out.numbers(greatestDegree);
    out.array(degrees);
    out.array(sources);
    out.array(largeVertices);
    out.array(largeDegrees);
    out.nullable(outWeights, out::array);
  }

  public long greatestDegree() {
    return greatestDegree;
  }

  public long outDegree(int vertex) {
    char degree = degrees[vertex];
    return degree != LARGE ? degree : largeDegrees[Arrays.binarySearch(largeVertices, vertex)];
  }

  /** The vertices that have edges. */
  @Override
  public KeySubset subset() {
    return sourceSubset;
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

  /** Lists the vertices with edges in a range, and counts them. */
  public int listSources(int from, int to, int[] into) {
    int count = 0;
    for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
      for (long rest = withEdges(first, from, to); rest != 0; rest &= rest - 1) {
        into[count++] = first + Long.numberOfTrailingZeros(rest);
      }
    }
    return count;
  }

  /** As {@link #withEdges}, for the vertices that have none. */
  public long withoutEdges(int first, int from, int to) {
    return ~sources[first >>> 6] & inRange(first, from, to);
  }

  /** The vertices of one word. Returns their greatest degree. */
  private static int pack(int[] outDegrees, int first, int end, char[] degrees, long[] sources) {
    int greatest = 0;
    long word = 0;
    for (int i = first; i < end; i++) {
      greatest = Math.max(greatest, outDegrees[i]);
      degrees[i] = (char) Math.min(outDegrees[i], LARGE);
      word |= (long) (-outDegrees[i] >>> 31) << i;
    }
    sources[first >>> 6] = word;
    return greatest;
  }

  private static long inRange(int first, int from, int to) {
    return (-1L << Math.max(0, from - first)) & (-1L >>> Math.max(0, first + Long.SIZE - to));
  }

  @Override
  public long bytes() {
    return super.bytes() + 12L * sources.length + (outWeights == null ? 2L : 10L) * count();
  }
}
