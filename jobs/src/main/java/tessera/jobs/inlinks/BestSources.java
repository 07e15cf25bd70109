package tessera.jobs.inlinks;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import tessera.api.Mailbox;
import tessera.api.Output;
import tessera.api.Row;
import tessera.graph.Graph;
import tessera.graph.VertexIds;

/** Chooses and writes pages' sources. Text ids may be on other workers, so lines go in batches. */
final class BestSources {
  /** A batch reads each block of names once. Those of all cores take about a 16th of the heap. */
  private static final int IDS_PER_BATCH =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / Runtime.getRuntime().availableProcessors() / 4096,
          1 << 14,
          1 << 20);

  /** So many sources fit into a published row, whatever their ids. */
  private static final int ALWAYS_FITTING = 128;

  /** More than a row takes for the length of a field. */
  private static final int FIELD_BYTES = 4;

  /** How many lines have lost their worst sources to the size of a row. */
  long shortened;

  private record Source(long id, double score) {}

  private final int top;
  private final VertexIds ids;
  private final boolean textIds;
  private final boolean publishes;
  private final Output.Lines lines;
  private final Optional<Mailbox.Reader> anchors;
  private final NavigableSet<Source> best;

  /** Each is a page, and then its sources. */
  private final List<long[]> batch = new ArrayList<>();

  private int batchedIds;
  private int edge;

  BestSources(
      int top,
      VertexIds ids,
      boolean textIds,
      boolean publishes,
      Output.Lines lines,
      Optional<Mailbox.Reader> anchors) {
    this.anchors = anchors;
    this.top = top;
    this.ids = ids;
    this.textIds = textIds;
    this.publishes = publishes;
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
    // Adding 0 makes -0.0 tie with 0.0.
    page.forEachEdge((source, _) -> offer(source, scores[edge++] + 0.0));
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
      ids.write(lines, line[0]);
      List<String> texts = anchors.map(pieces -> Anchors.read(pieces, line)).orElse(List.of());
      int end =
          publishes && line.length > ALWAYS_FITTING && hasText(line[0])
              ? fitting(line, texts)
              : line.length;
      shortened += end < line.length ? 1 : 0;
      for (int at = 1; at < end; at++) {
        if (anchors.isEmpty()) {
          ids.write(lines, line[at]);
        } else {
          // A list has one type.
          (textIds ? ids.write(lines, line[at]) : lines.add(ids.format(line[at])))
              .add(texts.get(at - 1));
        }
      }
      lines.endLine();
    }
    batch.clear();
    batchedIds = 0;
  }

  /** The limit on {@code --top} is exact for lines of numbers. A number is its own hash. */
  private boolean hasText(long page) {
    return anchors.isPresent() || ids.areNamedNumbers() || ids.hash(page) != page;
  }

  /** How many of a line's ids a published row has room for, with their texts. */
  private int fitting(long[] line, List<String> texts) {
    long bytes = 0;
    for (int at = 0; at < line.length; at++) {
      String id = ids.format(line[at]);
      bytes += bytesOf(id) + (at == 0 || texts.isEmpty() ? 0 : bytesOf(texts.get(at - 1)));
      if (bytes > Row.MAX_BYTES - 2 * FIELD_BYTES) {
        return at;
      }
    }
    return line.length;
  }

  private static int bytesOf(String text) {
    return FIELD_BYTES + text.getBytes(StandardCharsets.UTF_8).length;
  }
}
