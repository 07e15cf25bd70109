package tessera.graph.estimate;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.LongStream;

/**
 * Counts the vertices of a crawl that comes site by site, from a sample in which the high half of
 * each id stands for its host. Only a site that the sample holds whole shows all of its vertices.
 */
final class Sites {
  /** With fewer edges than this in the average run of one host, hosts are interleaved. */
  private static final int MIN_EDGES_PER_SITE = 50;

  private Sites() {}

  /** The number of vertices, unless the sample does not come site by site. */
  static OptionalDouble vertices(List<Excerpt> excerpts, long allEdges) {
    long sites = 0;
    long siteEdges = 0;
    long siteVertices = 0;
    LongStream.Builder elsewhere = LongStream.builder();
    for (Excerpt excerpt : excerpts) {
      long[] sources = excerpt.sources();
      int start = 0;
      for (int edge = 0; edge < sources.length; edge++) {
        if (!sameHost(sources[edge], excerpt.targets()[edge])) {
          elsewhere.add(excerpt.targets()[edge]);
        }
        if (!sameHost(sources[edge], sources[start])) {
          if (start > 0) {
            sites++;
            siteEdges += edge - start;
            siteVertices += ownVertices(excerpt, start, edge);
          }
          start = edge;
        }
      }
    }
    if (sites == 0 || siteEdges < MIN_EDGES_PER_SITE * sites) {
      return OptionalDouble.empty();
    }
    DistinctCount others = DistinctCount.of(elsewhere.build().toArray());
    double scale = (double) allEdges / excerpts.stream().mapToLong(Excerpt::size).sum();
    // Targets on other hosts are mostly crawled vertices too, and must not count twice.
    return OptionalDouble.of(
        Math.max(
            (double) allEdges * siteVertices / siteEdges, others.among(scale * others.drawn())));
  }

  private static long ownVertices(Excerpt excerpt, int from, int to) {
    long host = excerpt.sources()[from];
    return LongStream.concat(
            Arrays.stream(excerpt.sources(), from, to), Arrays.stream(excerpt.targets(), from, to))
        .filter(id -> sameHost(id, host))
        .distinct()
        .count();
  }

  private static boolean sameHost(long one, long other) {
    return (one ^ other) >>> Integer.SIZE == 0;
  }
}
