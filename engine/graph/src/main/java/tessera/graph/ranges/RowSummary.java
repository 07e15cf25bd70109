package tessera.graph.ranges;

import static tessera.graph.layout.PartitionGroup.EXTERNAL_COST;
import static tessera.graph.layout.PartitionGroup.MENTION_COST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.core.step.TaskThread;
import tessera.graph.ids.Bits;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowSample;
import tessera.graph.rows.StoredBlock;

/**
 * What the driver learns of the rows that some workers were given to write. Its size is bounded for
 * any input, and for up to a thousand workers.
 *
 * @param least the lowest id; above {@code most} if there are no rows
 * @param hasWeights whether any edge weighs other than 1
 * @param vertexSample the vertices whose hashes have {@code vertexShift} leading zeros
 */
public record RowSummary(
    List<Held> workers,
    long least,
    long most,
    long edges,
    boolean hasWeights,
    int vertexShift,
    long[] vertexSample) {
  private static final int POINTS_IN_ALL = 1 << 18;

  /** A light job gains less from finer ranges than their summary would cost it. */
  private static final int SIZE_PER_POINT = 1 << 15;

  /** The first count of the vertices is within about 3%. */
  private static final double DENSE_SHARE = 0.9;

  private static final int DENSE_SAMPLES_PER_WORKER = 2048;

  /**
   * How many vertices to sample at most, and at what rate at most: one in {@code 1 << minShift}.
   *
   * @param rereads whether rows whose tasks kept a sparser sample are read again
   */
  public record Detail(int maxVertices, int minShift, boolean rereads) {
    /** Half as many at least are sampled, so a worker's count has an error of about 2%. */
    private static final int SAMPLED_PER_WORKER = 4096;

    /** So many fit in a report, whatever their ids. */
    private static final int MAX_SAMPLED = 3 << 20;

    private static final int FEW_WORKERS = 128;

    /** Enough to count them to within about 3%. */
    public static final Detail COUNT = new Detail(2048, 0, false);

    /**
     * The vertices of many workers are several times those of one, unless they are too few to
     * matter. So a count needs few from each, and the driver is spared megabytes.
     */
    private Detail ofOneAmong(int workers) {
      return equals(COUNT) && workers > FEW_WORKERS
          ? new Detail(maxVertices / 8, minShift, rereads)
          : this;
    }

    /** Enough to see that a worker has far more than its share of so many. */
    public static Detail toFindSkew(long vertices) {
      return new Detail(1 << 18, Bits.toHold(vertices >> 17), false);
    }

    /** Enough to count each worker's, among so many in all. */
    public static Detail toDivide(long vertices, int workers) {
      int sampled = Math.clamp((long) SAMPLED_PER_WORKER * workers, 1 << 17, MAX_SAMPLED);
      return new Detail(sampled + sampled / 4, Bits.toHold(vertices / sampled), true);
    }
  }

  /**
   * What one worker holds.
   *
   * @param points the quantiles of their cost: ids, each of which stands for {@code pointCost}
   * @param firstSources where the rows of each of its tasks begin
   */
  public record Held(int worker, long pointCost, long[] points, long[] firstSources) {}

  /** Of the tasks of one of so many workers, whose rows are to be cut into so many partitions. */
  public static RowSummary of(
      List<RowSample> samples, int worker, int workers, int partitions, Detail detail) {
    int shift = samples.stream().mapToInt(RowSample::vertexShift).max().orElse(0);
    Map<Long, Long> vertices = new HashMap<>();
    for (RowSample sample : samples) {
      for (int i = 0; i < sample.vertices().length; i++) {
        if (RowSample.isSampled(sample.vertices()[i], shift)) {
          vertices.put(sample.vertices()[i], sample.mentionedBy()[i]);
        }
      }
    }

    List<CostHistogram.Points> points = new ArrayList<>();
    // Rows that begin nowhere are scattered, so each worker's cover all partitions.
    boolean scattered = samples.stream().allMatch(each -> each.firstSource().isEmpty());
    double width = idsSpanned(samples) * (scattered ? 1 : workers) / partitions;
    for (RowSample sample : samples) {
      long edges = 1L << sample.edgeShift();
      points.add(new CostHistogram.Points(sample.sources(), edges));
      points.add(
          new CostHistogram.Points(sample.sourcesOfLongEdges(width / 2), EXTERNAL_COST * edges));
    }
    long[] mentions =
        Stream.concat(vertices.keySet().stream(), vertices.values().stream())
            .mapToLong(Long::longValue)
            .toArray();
    points.add(new CostHistogram.Points(mentions, (long) MENTION_COST << shift));
    long size = samples.stream().mapToLong(each -> each.rows() + each.edges()).sum();
    int count = Math.clamp(Math.min(size / SIZE_PER_POINT, POINTS_IN_ALL / workers), 256, 4096);
    CostHistogram.Points quantiles = new CostHistogram(points).quantiles(count, worker);

    long[] firstSources =
        samples.stream().flatMap(each -> each.firstSource().stream()).mapToLong(id -> id).toArray();
    Held held = new Held(worker, quantiles.cost(), quantiles.ids(), firstSources);
    Extent all = samples.stream().map(RowSample::ids).reduce(Extent.EMPTY, Extent::with);
    boolean hasWeights = samples.stream().anyMatch(RowSample::hasWeights);
    long[] ids = vertices.keySet().stream().mapToLong(Long::longValue).toArray();
    long edges = samples.stream().mapToLong(RowSample::edges).sum();
    return new RowSummary(List.of(held), all.first(), all.last(), edges, hasWeights, shift, ids)
        .thinned(Math.max(shift, detail.minShift), detail.ofOneAmong(workers));
  }

  /** Whether {@link #resampled} is needed for this detail. */
  public boolean isSparserThan(Detail detail) {
    return detail.rereads && vertexShift > detail.minShift;
  }

  /** The same with a sample of the vertices that is drawn anew from the rows. */
  public RowSummary resampled(List<StoredBlock> blocks, Detail detail, TaskThread thread) {
    Sampler sampler = new Sampler();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(false);
    for (StoredBlock block : blocks) {
      thread.checkAborted();
      if (block.precedence() != StoredBlock.REMOVAL) {
        block.read(codec, batch);
        sampler.add(batch.sources, batch.rows, detail.minShift);
        sampler.add(batch.targets, batch.edges(), detail.minShift);
      }
    }
    long[] ids = Arrays.copyOf(sampler.ids, sampler.count);
    return new RowSummary(workers, least, most, edges, hasWeights, detail.minShift, ids)
        .thinned(detail.minShift, detail);
  }

  /** Of one or more. It is the same however they were joined before. */
  public static RowSummary join(List<RowSummary> parts, Detail detail) {
    return new RowSummary(
            parts.stream().flatMap(part -> part.workers.stream()).toList(),
            parts.stream().mapToLong(RowSummary::least).reduce(-1, Bits::minUnsigned),
            parts.stream().mapToLong(RowSummary::most).reduce(0, Bits::maxUnsigned),
            parts.stream().mapToLong(RowSummary::edges).sum(),
            parts.stream().anyMatch(RowSummary::hasWeights),
            0,
            parts.stream().flatMapToLong(part -> Arrays.stream(part.vertexSample)).toArray())
        .thinned(parts.stream().mapToInt(RowSummary::vertexShift).max().orElseThrow(), detail);
  }

  /**
   * If no rows could stay where they are, has the ranges follow something else that is cut by id.
   * Names that lie with their owner never cross the network for an output.
   *
   * @param holders of each piece; negative if it has none
   */
  public RowSummary orElseNear(long[] firstIds, int[] holders) {
    if (workers.stream().anyMatch(held -> held.firstSources.length > 0)) {
      return this;
    }
    List<Held> all = new ArrayList<>(workers);
    for (int piece = 0, last = -1; piece < holders.length; piece++) {
      boolean empty = piece + 1 < holders.length && firstIds[piece + 1] == firstIds[piece];
      if (holders[piece] >= 0 && holders[piece] != last && !empty) {
        last = holders[piece];
        all.add(new Held(last, 0, new long[0], new long[] {firstIds[piece]}));
      }
    }
    return new RowSummary(all, least, most, edges, hasWeights, vertexShift, vertexSample);
  }

  public boolean isEmpty() {
    return Long.compareUnsigned(least, most) > 0;
  }

  /** An estimate, by adaptive sampling (Flajolet, 1990). */
  public long vertices() {
    return (long) vertexSample.length << vertexShift;
  }

  /**
   * If nearly every id is a vertex, as those of names are: the same with a sample that takes all
   * for vertices. It counts each of so many workers' closely, and no rows are read for it.
   */
  public Optional<RowSummary> ifDense(int workerCount) {
    long span = most - least + 1;
    if (span <= 0 || vertices() < DENSE_SHARE * (double) span) {
      return Optional.empty();
    }
    int shift = Bits.toHold(span / DENSE_SAMPLES_PER_WORKER / workerCount);
    long[] ids =
        LongStream.rangeClosed(0, (span - 1) >> shift).map(i -> least + (i << shift)).toArray();
    return Optional.of(new RowSummary(workers, least, most, edges, hasWeights, shift, ids));
  }

  /** How many ids a worker's sources cover, without the few wide gaps between its splits. */
  private static double idsSpanned(List<RowSample> samples) {
    long[] sources =
        Bits.sortUnsigned(
            samples.stream().flatMapToLong(each -> Arrays.stream(each.sources())).toArray());
    double[] widths = new double[64];
    for (int i = 0; i < widths.length && sources.length > 0; i++) {
      long last = sources.length - 1;
      widths[i] =
          sources[(int) (last * (i + 1) / widths.length)]
              - sources[(int) (last * i / widths.length)];
    }
    Arrays.sort(widths);
    return widths[widths.length / 2] * widths.length;
  }

  /** The same with vertices sampled by this shift, or by a greater one if they are too many. */
  private RowSummary thinned(int shift, Detail detail) {
    long[] ids = Arrays.stream(vertexSample).filter(id -> RowSample.isSampled(id, shift)).toArray();
    long[] kept = Arrays.copyOf(ids, sortDistinct(ids, ids.length));
    RowSummary thinned = new RowSummary(workers, least, most, edges, hasWeights, shift, kept);
    return kept.length > detail.maxVertices ? thinned.thinned(shift + 1, detail) : thinned;
  }

  /** Moves the distinct ones among so many ids to the front, and returns how many they are. */
  private static int sortDistinct(long[] ids, int count) {
    Arrays.sort(ids, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (distinct == 0 || ids[distinct - 1] != ids[i]) {
        ids[distinct++] = ids[i];
      }
    }
    return distinct;
  }

  /** The sampled ids. It drops repeated ones whenever it is full. */
  private static final class Sampler {
    long[] ids = new long[1024];
    int count;

    void add(long[] seen, int length, int shift) {
      for (int i = 0; i < length; i++) {
        if (RowSample.isSampled(seen[i], shift)) {
          if (count == ids.length) {
            count = sortDistinct(ids, count);
            ids = Arrays.copyOf(ids, Math.max(ids.length, 2 * count));
          }
          ids[count++] = seen[i];
        }
      }
    }
  }
}
