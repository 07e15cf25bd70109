package tessera.graph.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.graph.ids.Bits;
import tessera.graph.rows.RowSample;
import tessera.graph.rows.RowStore;
import tessera.graph.rows.StoredBlock;

/**
 * What the driver learns of the rows that some workers hold. Its size is bounded for any input, and
 * for up to a thousand workers.
 *
 * @param least the lowest id; above {@code most} if there are no rows
 * @param hasWeights whether any edge weighs other than 1
 * @param vertexHashes the distinct hashes of vertices that have {@code vertexShift} leading zeros
 */
public record RowSummary(
    List<Held> workers,
    long least,
    long most,
    boolean hasWeights,
    int vertexShift,
    long[] vertexHashes) {
  /**
   * What it costs a job, in edges, that a worker's rows mention a vertex. It is counted at the
   * vertex and at a source that mentions it: for a far target, that is a total to be received and
   * to be sent in each round. A near one bears both, for being visited, saved and written.
   */
  private static final int MENTION_COST = 4;

  private static final int POINTS_IN_ALL = 1 << 18;

  /** They count the vertices to within about 3%. */
  private static final int MAX_VERTEX_HASHES = 2048;

  /**
   * What one worker holds.
   *
   * @param size its rows and edges together
   * @param busyNanos how long it took to read them
   * @param points the quantiles of their cost: ids, each of which stands for {@code pointCost}
   * @param firstSources where each of its splits begins
   */
  public record Held(
      int worker, long size, long busyNanos, long pointCost, long[] points, long[] firstSources) {}

  public static RowSummary of(RowStore store, int worker, int workers) {
    List<RowSample> samples = store.samples();
    int shift = samples.stream().mapToInt(RowSample::vertexShift).max().orElse(0);
    Map<Long, Long> vertices = new HashMap<>();
    samples.forEach(sample -> vertices.putAll(sample.vertices()));
    vertices.keySet().removeIf(id -> Long.numberOfLeadingZeros(RowSample.hash(id)) < shift);

    List<CostHistogram.Points> points = new ArrayList<>();
    for (RowSample sample : samples) {
      points.add(new CostHistogram.Points(sample.sources(), 1L << sample.edgeShift()));
    }
    long[] mentions =
        Stream.concat(vertices.keySet().stream(), vertices.values().stream())
            .mapToLong(Long::longValue)
            .toArray();
    points.add(new CostHistogram.Points(mentions, (long) MENTION_COST << shift));
    CostHistogram.Points quantiles =
        new CostHistogram(points).quantiles(Math.clamp(POINTS_IN_ALL / workers, 256, 4096), worker);

    long size = store.blocks().stream().mapToLong(StoredBlock::size).sum();
    Held held =
        new Held(
            worker,
            size,
            store.busyNanos(),
            quantiles.cost(),
            quantiles.ids(),
            store.firstSources());
    return bounded(
        List.of(held),
        samples.stream().mapToLong(sample -> sample.least).reduce(-1, Bits::minUnsigned),
        samples.stream().mapToLong(sample -> sample.most).reduce(0, Bits::maxUnsigned),
        samples.stream().anyMatch(sample -> sample.hasWeights),
        shift,
        vertices.keySet().stream().mapToLong(RowSample::hash).toArray());
  }

  public RowSummary with(RowSummary other) {
    return bounded(
        Stream.concat(workers.stream(), other.workers.stream()).toList(),
        Bits.minUnsigned(least, other.least),
        Bits.maxUnsigned(most, other.most),
        hasWeights || other.hasWeights,
        Math.max(vertexShift, other.vertexShift),
        Bits.concatenate(vertexHashes, other.vertexHashes));
  }

  public boolean isEmpty() {
    return Long.compareUnsigned(least, most) > 0;
  }

  /** An estimate, by adaptive sampling (Flajolet, 1990). */
  public long vertices() {
    return (long) vertexHashes.length << vertexShift;
  }

  private static RowSummary bounded(
      List<Held> workers, long least, long most, boolean hasWeights, int shift, long[] hashes) {
    LongStream sampled = Arrays.stream(hashes).filter(h -> Long.numberOfLeadingZeros(h) >= shift);
    long[] kept = sampled.distinct().toArray();
    return kept.length > MAX_VERTEX_HASHES
        ? bounded(workers, least, most, hasWeights, shift + 1, kept)
        : new RowSummary(workers, least, most, hasWeights, shift, kept);
  }
}
