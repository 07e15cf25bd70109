package tessera.graph.estimate;

import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader;

/** Some edges that follow each other in the input, and whether any has a weight other than 1. */
record Excerpt(long[] sources, long[] targets, boolean hasWeights) {
  private static final int EXCERPTS = 64;
  private static final int MOST_EDGES = 1 << 22;

  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Reads a few million edges from places spread evenly over the splits. */
  static List<Excerpt> sample(EdgeReader source, List<Split> splits, boolean weighted)
      throws IOException {
    int count = Math.min(EXCERPTS, splits.size());
    List<Excerpt> excerpts = new ArrayList<>();
    for (long i = 0; i < count; i++) {
      List<Split> region =
          splits.subList(
              (int) (i * splits.size() / count), (int) ((i + 1) * splits.size() / count));
      Excerpt excerpt = read(source, region, MOST_EDGES / count, weighted);
      if (excerpt.sources.length > 0) {
        excerpts.add(excerpt);
      }
    }
    return excerpts;
  }

  /** Reads on through the region, as a split may be short, or hold no start of a row group. */
  private static Excerpt read(EdgeReader source, List<Split> region, int most, boolean weighted)
      throws IOException {
    LongBuffer sources = LongBuffer.allocate(most);
    LongBuffer targets = LongBuffer.allocate(most);
    boolean[] hasWeights = {false};
    try {
      for (Split split : region) {
        source.read(
            split,
            weighted ? EdgeReader.Columns.WEIGHTED_LINKS : EdgeReader.Columns.LINKS,
            (from, to, weights, count) -> {
              hasWeights[0] |=
                  weighted && Arrays.stream(weights, 0, count).anyMatch(each -> each != 1);
              sources.put(from, 0, Math.min(count, sources.remaining()));
              targets.put(to, 0, Math.min(count, targets.remaining()));
              if (!sources.hasRemaining()) {
                throw new Enough();
              }
            });
      }
    } catch (Enough _) {
      // The only way to stop in the middle of a split, which may be a whole gzip file.
    }
    return new Excerpt(
        Arrays.copyOf(sources.array(), sources.position()),
        Arrays.copyOf(targets.array(), targets.position()),
        hasWeights[0]);
  }

  int size() {
    return sources.length;
  }

  /** How many edges have the source of the edge before. */
  long repeats() {
    return IntStream.range(1, size()).filter(i -> sources[i] == sources[i - 1]).count();
  }

  /** How many have a lower source than the edge before. */
  long descents() {
    return IntStream.range(1, size())
        .filter(i -> Long.compareUnsigned(sources[i], sources[i - 1]) < 0)
        .count();
  }

  static int spanBits(long[] ids, int from, int to) {
    LongSummaryStatistics span =
        Arrays.stream(ids, from, to).map(id -> id ^ Long.MIN_VALUE).summaryStatistics();
    return Long.SIZE - Long.numberOfLeadingZeros(span.getMax() - span.getMin());
  }
}
