package tessera.graph.links.route;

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
public record Ferry(
    List<Strip> strips, int landing, int[] starts, char[] sources, int[] nearChunks) {
  static final int SEGMENT_BITS = Character.SIZE;
  private static final int SLOTS_A_CACHE_LINE = 8;

  /** Slots are near or far in chunks of 32 cache lines. */
  static final int CHUNK_BITS = 8;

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
  public void carry(int segment, long[] values) {
    int base = segment << SEGMENT_BITS;
    for (int far = starts[segment], end = starts[segment + 1]; far < end; far++) {
      values[landing + far] = values[base + sources[far]];
    }
  }

  public long fetchLanding(long[] values) {
    return fetch(values, landing, landing + sources.length);
  }

  /** Unless they are the busiest sources, the ferry before this one had no use for them. */
  public long fetchNear(long[] values) {
    long sum = 0;
    for (int chunk : nearChunks) {
      int from = chunk << CHUNK_BITS;
      sum += fetch(values, from, from + Math.min(1 << CHUNK_BITS, values.length - from));
    }
    return sum;
  }

  public static long fetchSegment(int segment, long[] values) {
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
}
