package tessera.jobs.inlinks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import tessera.api.Output;
import tessera.graph.Graph;
import tessera.graph.VertexIds;

/** Chooses and writes pages' sources. Text ids may be on other workers, so lines go in batches. */
final class BestSources {
  private static final int IDS_PER_BATCH = 1 << 14;

  private record Source(long id, double score) {}

  private final int top;
  private final VertexIds ids;
  private final Output.Lines lines;
  private final NavigableSet<Source> best;

  /** Each is a page, and then its sources. */
  private final List<long[]> batch = new ArrayList<>();

  private int batchedIds;
  private int edge;

  BestSources(int top, VertexIds ids, Output.Lines lines) {
    this.top = top;
    this.ids = ids;
    this.lines = lines;
    long sign = ids.areSigned() ? 0 : Long.MIN_VALUE;
    best =
        new TreeSet<>(
            Comparator.comparingDouble(Source::score)
                .reversed()
                .thenComparingLong(source -> source.id ^ sign));
  }

  /** The scores are in the order of the page's edges. */
  void add(Graph.Vertex page, double[] scores) {
    edge = 0;
    page.forEachEdge((source, _) -> offer(source, scores[edge++]));
    long[] line = new long[1 + best.size()];
    line[0] = page.id();
    for (int at = 1; at < line.length; at++) {
      line[at] = best.removeFirst().id;
    }
    batch.add(line);
    batchedIds += line.length;
    if (batchedIds >= IDS_PER_BATCH) {
      flush();
    }
  }

  private void offer(long source, double score) {
    if (best.size() < top || score >= best.last().score) {
      best.add(new Source(source, score));
      if (best.size() > top) {
        best.removeLast();
      }
    }
  }

  void flush() {
    ids.prefetch(batch.stream().flatMapToLong(LongStream::of).toArray(), batchedIds);
    for (long[] line : batch) {
      for (long id : line) {
        ids.write(lines, id);
      }
      lines.endLine();
    }
    batch.clear();
    batchedIds = 0;
  }
}
