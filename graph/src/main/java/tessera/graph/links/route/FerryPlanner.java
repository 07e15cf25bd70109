package tessera.graph.links.route;

import static tessera.graph.links.route.Ferry.CHUNK_BITS;
import static tessera.graph.links.route.Ferry.SEGMENT_BITS;

import java.util.Arrays;
import java.util.List;

/** One lane's means of making ferries. */
final class FerryPlanner {
  /** With fewer links than this, most would be the first to read their cache line. */
  private static final int LEAST_NEAR_LINKS = 48;

  /** Half a megabyte: the landing and the links pass through the same cache. */
  private static final int MOST_NEAR_CHUNKS = 256;

  private static final int BATCH = 2048;

  private final int segments;

  /** At first the number of links that read each chunk; then 1 if it is far, else 0. */
  private final int[] chunks;

  private final int[] farLinks = new int[BATCH];

  FerryPlanner(int slots) {
    segments = Ferry.segments(slots);
    chunks = new int[((slots - 1) >>> CHUNK_BITS) + 1];
  }

  /** Decides which links are far, and returns the starts of a ferry for them. */
  int[] survey(List<Strip> strips) {
    Arrays.fill(chunks, 0);
    strips.forEach(strip -> count(strip.links(), strip.from(), strip.to()));
    int least = LEAST_NEAR_LINKS;
    while (chunksWith(least) > MOST_NEAR_CHUNKS) {
      least += least / 2;
    }
    int[] starts = new int[segments + 1];
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      int far = (chunks[chunk] - least) >>> 31;
      starts[(chunk >>> (SEGMENT_BITS - CHUNK_BITS)) + 1] += far * chunks[chunk];
      chunks[chunk] = far;
    }
    for (int segment = 0; segment < segments; segment++) {
      starts[segment + 1] += starts[segment];
    }
    return starts;
  }

  /** Points the far links of the strips that were last surveyed at the landing. */
  Ferry divert(List<Strip> strips, int[] starts, int landing) {
    Ferry ferry = new Ferry(strips, landing, starts, new char[starts[segments]], nearChunks());
    int[] next = starts.clone();
    for (Strip strip : strips) {
      for (int from = strip.from(); from < strip.to(); from += BATCH) {
        int count = findFar(strip.links(), from, Math.min(strip.to(), from + BATCH));
        divert(strip.links(), count, next, ferry);
      }
    }
    return ferry;
  }

  private int[] nearChunks() {
    int[] near = new int[MOST_NEAR_CHUNKS + 1];
    int count = 0;
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      near[count] = chunk;
      count += 1 - chunks[chunk];
    }
    return Arrays.copyOf(near, count);
  }

  private void count(int[] links, int from, int to) {
    for (int i = from; i < to; i++) {
      chunks[links[i] >>> CHUNK_BITS]++;
    }
  }

  private int chunksWith(int leastLinks) {
    int count = 0;
    for (int links : chunks) {
      count += (leastLinks - 1 - links) >>> 31;
    }
    return count;
  }

  private int findFar(int[] links, int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      farLinks[count] = i;
      count += chunks[links[i] >>> CHUNK_BITS];
    }
    return count;
  }

  private void divert(int[] links, int count, int[] next, Ferry ferry) {
    char[] sources = ferry.sources();
    int landing = ferry.landing();
    for (int i = 0; i < count; i++) {
      int link = links[farLinks[i]];
      int far = next[link >>> SEGMENT_BITS]++;
      sources[far] = (char) link;
      links[farLinks[i]] = landing + far;
    }
  }
}
