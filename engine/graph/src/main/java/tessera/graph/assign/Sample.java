package tessera.graph.assign;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;

/**
 * Where edges and vertices lie among the ids.
 *
 * @param sources the sources of one edge in every {@code edgesPerSample}
 * @param vertices one vertex in every {@code verticesPerSample}, perhaps repeated. Vertices are
 *     chosen by a hash of the id, so all workers choose the same ones, and a hub is as likely as
 *     any other
 */
public record Sample(long edgesPerSample, long[] sources, long verticesPerSample, long[] vertices) {
  /** What a vertex costs in a job, in edges: it is visited, reset, saved and written. */
  static final int VERTEX_COST = 4;

  /** Reached only if the number of edges was badly underestimated. */
  private static final int MAX_IDS = 1 << 21;

  public Sample with(Sample other) {
    if (edgesPerSample != other.edgesPerSample) {
      return edgesPerSample < other.edgesPerSample ? halved().with(other) : with(other.halved());
    }
    long[] allVertices = distinct(Bits.concatenate(vertices, other.vertices));
    return new Sample(
            edgesPerSample,
            Bits.concatenate(sources, other.sources),
            verticesPerSample,
            allVertices)
        .bounded();
  }

  public long estimateVertices() {
    return vertices.length * verticesPerSample;
  }

  private Sample bounded() {
    return sources.length + vertices.length > MAX_IDS ? halved().bounded() : this;
  }

  private Sample halved() {
    long limit = hashLimit(2 * verticesPerSample);
    return new Sample(
        2 * edgesPerSample,
        IntStream.range(0, sources.length / 2).mapToLong(i -> sources[2 * i]).toArray(),
        2 * verticesPerSample,
        Arrays.stream(vertices).filter(id -> hash(id) <= limit).toArray());
  }

  private static long[] distinct(long[] ids) {
    Arrays.sort(ids);
    int kept = 0;
    for (long id : ids) {
      if (kept == 0 || ids[kept - 1] != id) {
        ids[kept++] = id;
      }
    }
    return Arrays.copyOf(ids, kept);
  }

  private static long hash(long id) {
    return (id * Bits.GOLDEN) >>> 1;
  }

  private static long hashLimit(long verticesPerSample) {
    return Long.MAX_VALUE / verticesPerSample;
  }

  /** Draws a sample from what one thread reads. */
  public static final class Sampler {
    private final long edgesPerSample;
    private final long verticesPerSample;
    private final long limit;
    private final LongStream.Builder sources = LongStream.builder();
    private final IdCounts vertices = new IdCounts();
    private final long[] chosen = new long[1];
    private final int[] cell = new int[1];
    private long seen;
    private long drawn;
    private long next;

    public Sampler(long edgesPerSample) {
      this.edgesPerSample = edgesPerSample;
      verticesPerSample = Math.max(1, edgesPerSample / VERTEX_COST);
      limit = hashLimit(verticesPerSample);
      next = edgesPerSample / 2;
      vertices.reset(0, -1, 0);
    }

    /**
     * Takes one edge from each {@code edgesPerSample}, at a place that varies so that no period can
     * fool it.
     */
    public void addSources(long[] ids, int from, int to) {
      int count = to - from;
      while (next < seen + count) {
        sources.add(ids[from + (int) (next - seen)]);
        drawn++;
        next = drawn * edgesPerSample + Long.remainderUnsigned(Bits.fold(0, drawn), edgesPerSample);
      }
      seen += count;
    }

    public void addVertices(long[] ids, int from, int to) {
      for (int i = from; i < to; i++) {
        if (hash(ids[i]) <= limit) {
          chosen[0] = ids[i];
          vertices.add(chosen, 1, cell);
        }
      }
    }

    public Sample sample() {
      int count = vertices.sort();
      long[] ids = Arrays.copyOf(vertices.ids(), count);
      return new Sample(edgesPerSample, sources.build().toArray(), verticesPerSample, ids)
          .bounded();
    }
  }
}
