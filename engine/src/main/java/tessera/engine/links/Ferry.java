package tessera.engine.links;

import java.util.Arrays;
import java.util.List;

/**
 * Brings some strips the values that they would otherwise miss the cache for.
 *
 * <p>Links that read a part of the slots that few of the strips' other links read are <em>far</em>.
 * Each is given a slot of its own in a <em>landing</em>, after the sources' slots. Before the
 * strips are scanned, values are copied there one <em>segment</em> of sources at a time, for many
 * ferries at once. The segment stays in the cache meanwhile, and landings are written and read in
 * order.
 *
 * @param landing its first slot
 * @param starts where each segment's far links begin, in the landing and among the sources
 * @param sources each far link's source, counted from the start of its segment
 * @param nearChunks the parts of the slots that the other links read
 */
record Ferry(List<Strip> strips, int landing, int[] starts, char[] sources, int[] nearChunks) {
  private static final int SEGMENT_BITS = Character.SIZE;
  private static final int SLOTS_A_CACHE_LINE = 8;

  /** Slots are near or far in chunks of 32 cache lines. */
  private static final int CHUNK_BITS = 8;

  /** For strips whose sources all stay in the cache. */
  static Ferry empty(List<Strip> strips) {
    return new Ferry(strips, 0, new int[0], new char[0], new int[0]);
  }

  long bytes() {
    return 2L * sources.length
        + 4L * (starts.length + nearChunks.length)
        + strips.stream().mapToLong(Strip::bytes).sum();
  }

  static int segments(int slots) {
    return ((slots - 1) >>> SEGMENT_BITS) + 1;
  }

  /** Adds to each segment how many values come from it. */
  void addCarried(long[] bySegment) {
    Arrays.setAll(bySegment, segment -> bySegment[segment] + starts[segment + 1] - starts[segment]);
  }

  /** Copies the values that come from one segment. */
  void carry(int segment, long[] values) {
    int base = segment << SEGMENT_BITS;
    for (int far = starts[segment], end = starts[segment + 1]; far < end; far++) {
      values[landing + far] = values[base + sources[far]];
    }
  }

  long fetchLanding(long[] values) {
    return fetch(values, landing, landing + sources.length);
  }

  /** Unless they are the busiest sources, the ferry before this one had no use for them. */
  long fetchNear(long[] values) {
    long sum = 0;
    for (int chunk : nearChunks) {
      int from = chunk << CHUNK_BITS;
      sum += fetch(values, from, from + Math.min(1 << CHUNK_BITS, values.length - from));
    }
    return sum;
  }

  static long fetchSegment(int segment, long[] values) {
    int from = segment << SEGMENT_BITS;
    return fetch(values, from, from + Math.min(1 << SEGMENT_BITS, values.length - from));
  }

  /**
   * Reads slots in order, which brings them into the cache far faster than scattered reads would.
   * Returns a number that the caller must store, or the compiler drops the reads.
   */
  private static long fetch(long[] values, int from, int to) {
    long sum = 0;
    for (int slot = from; slot < to; slot += SLOTS_A_CACHE_LINE) {
      sum += values[slot];
    }
    return sum;
  }

  /** One lane's means of making ferries. */
  static final class Planner {
    /** With fewer links than this, most would be the first to read their cache line. */
    private static final int LEAST_NEAR_LINKS = 48;

    /** Half a megabyte: the landing and the links pass through the same cache. */
    private static final int MOST_NEAR_CHUNKS = 256;

    private static final int BATCH = 2048;

    private final int segments;

    /** At first the number of links that read each chunk; then 1 if it is far, else 0. */
    private final int[] chunks;

    private final int[] farLinks = new int[BATCH];

    Planner(int slots) {
      segments = segments(slots);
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
      for (int i = 0; i < count; i++) {
        int link = links[farLinks[i]];
        int far = next[link >>> SEGMENT_BITS]++;
        ferry.sources[far] = (char) link;
        links[farLinks[i]] = ferry.landing + far;
      }
    }
  }
}
