package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.Route;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;
import tessera.graph.rows.StoredRows;

/**
 * Builds the edge layout of the partitions that a worker loads together, a <em>group</em>, from
 * their rows: a draft at first, which {@link KeyExchange} completes. The package comment lists the
 * stages. Their classes fill its fields, from several threads.
 */
public final class GroupBuilder {
  private static final int SAMPLED_TARGETS = 1 << 16;
  private static final int REPORTED_TARGETS = 8;

  /** A layout that needs no more of the heap than this is not displaced by the load's buffers. */
  private static final double MIN_LAYOUT_HEAP = 1.0 / 32;

  /** About what an executor holds apart from any table, with its messages. */
  private static final long EXECUTOR_BYTES = 32 << 20;

  /** About what an edge takes in one form of the layout, without its weight. */
  private static final int EDGE_BYTES = 6;

  final GraphInput input;
  final BlockSizes sizes;

  /** What the worker holds already. */
  final LocalGraph graph;

  /** Whether the graph is weighted and has any weight but 1. If not, none are kept. */
  final boolean hasWeights;

  final boolean sendsAlong;

  /** Whether the edges that values are sent along have weights. */
  final boolean weighs;

  /** Targets are listed for sending values, and to find sinks. An undirected graph has none. */
  final boolean needsTargets;

  final GroupFiles files;
  final LocalFile temporary;
  final List<PartitionDraft> partitions = new ArrayList<>();
  final List<PopularTarget> popular = new ArrayList<>();
  final List<List<Route>> popularRoutes = new ArrayList<>();
  final AtomicInteger tiles = new AtomicInteger();
  final AtomicInteger hubs = new AtomicInteger();
  final AtomicInteger routes = new AtomicInteger();

  /** The external edges, apart from those of mirrors and to popular targets. */
  final List<TargetBuckets.Run> runs = new ArrayList<>();

  final List<KeyBlock> keys = new ArrayList<>();

  private final long[] degreeHistogram = new long[Sources.GREATEST_DEGREE + 1];

  /** A sum, so that the order in which threads add keys does not matter. */
  private long keyFingerprint;

  /** Makes the draft. The rows are in the order of their partitions, and can be read no more. */
  public GroupBuilder(
      GraphInput input,
      boolean hasWeights,
      BlockSizes sizes,
      LocalGraph graph,
      List<StoredRows> rows,
      TaskThreads threads)
      throws IOException {
    this.input = input;
    this.hasWeights = hasWeights;
    this.sizes = sizes;
    this.graph = graph;
    sendsAlong = input.use().sendsAlong();
    weighs = sendsAlong && hasWeights;
    needsTargets = sendsAlong || !input.undirected();
    temporary = graph.createTemporaryFile();
    Runnable discard = temporary::close;
    try {
      Sources[] sources = new Sources[rows.size()];
      threads.forEach(
          sources.length, (thread, item) -> sources[item] = findSources(rows.get(item), thread));
      files = createFiles(sources, threads);
      discard = this::discard;
      fill(rows, sources, threads);
      discard = () -> {};
    } finally {
      discard.run();
    }
  }

  private Sources findSources(StoredRows rows, TaskThread thread) throws IOException {
    return new Sources(
        rows.open(StoredRows.Reading.WITHOUT_TARGETS, thread),
        Math.clamp(rows.edges(), 1, sizes.blockVertices()),
        hasWeights,
        temporary,
        degreeHistogram,
        thread::checkAborted);
  }

  private GroupFiles createFiles(Sources[] sources, TaskThreads threads) {
    long edges = Arrays.stream(sources).mapToLong(each -> each.edges).sum();
    int forms = input.use() == GraphInput.Use.BOTH ? 2 : 1;
    long room = graph.makeRoom(Arrays.stream(sources).mapToLong(s -> s.count).sum());
    // The other half of the heap is for the rows, the temporary file and the buckets' chunks.
    long sorting = threads.count() * sizes.sortBytes();
    long besideSorting = graph.budget().heapBytes() / 2 - EXECUTOR_BYTES - sorting;
    return GroupFiles.create(
        graph.files(),
        forms * edges * (EDGE_BYTES + (hasWeights ? Double.BYTES : 0)),
        Math.min(
            room, Math.max(besideSorting, (long) (MIN_LAYOUT_HEAP * graph.budget().heapBytes()))));
  }

  private void fill(List<StoredRows> rows, Sources[] sources, TaskThreads threads)
      throws IOException {

    for (int item = 0; item < sources.length; item++) {
      partitions.add(emptyDraft(rows.get(item).partition(), sources[item]));
    }
    TargetBuckets buckets = cutBuckets(rows, threads);
    int hubDegree = leastHubDegree();
    @Nullable SourceBlockBuilder[] builders = new SourceBlockBuilder[threads.count()];
    threads.forEach(
        partitions.size(),
        (thread, item) -> {
          SourceBlockBuilder builder = builders[thread.index()];
          if (builder == null) {
            builder = new SourceBlockBuilder(this, buckets, hubDegree, threads.count());
            builders[thread.index()] = builder;
          }
          builder.build(partitions.get(item), rows.get(item), thread);
        });
    List<SourceBlockBuilder> used = Arrays.stream(builders).filter(Objects::nonNull).toList();
    threads.forEach(used.size(), (_, item) -> used.get(item).flush());
    rows.forEach(StoredRows::releaseBuffers);
    buckets.addTo(this);
    List<TargetBlockBuilder> finders =
        Stream.generate(() -> new TargetBlockBuilder(this)).limit(threads.count()).toList();
    threads.forEach(
        runs.size(), (thread, run) -> finders.get(thread.index()).findKeys(runs.get(run)));
  }

  private PartitionDraft emptyDraft(int partition, Sources sources) {
    Partitioning partitioning = graph.partitioning();
    int range = graph.ranges().rangeOfPartition(partition);

    return new PartitionDraft(
        partition,
        range < 0 ? 0 : partitioning.leastIn(range),
        range < 0 ? 0 : partitioning.mostIn(range),
        sources,
        new ArrayList<>(),
        input.use().follows() ? graph.createCsrEdges(partition, files.edges(), hasWeights) : null);
  }

  /** Samples the targets, which also shows the popular ones. */
  private TargetBuckets cutBuckets(List<StoredRows> rows, TaskThreads threads) throws IOException {
    long edges = partitions.stream().mapToLong(each -> each.sources().edges).sum();
    // The sample is drawn from all stored rows, of which changes may replace nearly all.
    long stride = Math.max(1, rows.stream().mapToLong(StoredRows::edges).sum() / SAMPLED_TARGETS);
    long[][] samples = new long[rows.size()][];
    threads.forEach(
        samples.length, (_, item) -> samples[item] = rows.get(item).sampleTargets(stride));
    LongStream.Builder external = LongStream.builder();
    for (int item = 0; item < samples.length; item++) {
      PartitionDraft own = partitions.get(item);
      for (long target : samples[item]) {
        if (Long.compareUnsigned(target - own.least(), own.most() - own.least()) > 0) {
          external.add(target);
        }
      }
    }
    long[] all = Bits.sortUnsigned(Arrays.stream(samples).flatMapToLong(Arrays::stream).toArray());
    popular.addAll(PopularTarget.among(all, edges, REPORTED_TARGETS));
    return new TargetBuckets(this, Bits.sortUnsigned(external.build().toArray()), stride);
  }

  /** The least degree that no more sources reach than there may be hubs. */
  private int leastHubDegree() {
    long room = (long) sizes.hubBlocks() * sizes.blockVertices();
    for (int degree = Sources.GREATEST_DEGREE; degree > 0; degree--) {
      room -= degreeHistogram[degree];
      if (room < 0) {
        return degree == Sources.GREATEST_DEGREE ? Integer.MAX_VALUE : degree + 1;
      }
    }
    return 1;
  }

  /** See {@link PartitionGroup#identity}. */
  public synchronized long identity() {
    return partitions.stream()
        .mapToLong(PartitionDraft::partition)
        .reduce(keyFingerprint, Bits::fold);
  }

  /** Deletes the files of a draft that will not be completed. */
  public void discard() {
    temporary.close();
    files.close();
  }

  /** Cuts ascending ids into blocks of keys, which become the group's, and returns those. */
  List<KeyBlock> addKeys(long[] ids, int count, IntSupplier routeNumbers) {
    Ranges ranges = graph.ranges();
    int maxKeys = Math.min(KeyBlock.MAX_KEYS, sizes.blockVertices());
    List<KeyBlock> blocks = new ArrayList<>();
    long fingerprint = 0;
    for (int first = 0, end = 0; first < count; first = end) {
      int range = ranges.rangeOf(ids[first]);
      long last = ranges.last(range);
      int limit = Math.min(count, first + maxKeys);
      while (end < limit && Long.compareUnsigned(ids[end], last) <= 0) {
        end++;
      }
      IdBlock packed = IdBlock.write(ids, first, end, files.seldomRead());
      int route = routeNumbers.getAsInt();
      blocks.add(new KeyBlock(ranges.partition(range), route, packed));
      CRC32C checksum = new CRC32C();
      checksum.update(packed.encoded());
      fingerprint += Bits.fold(Bits.fold(Bits.fold(route, ids[first]), end), checksum.getValue());
    }
    synchronized (this) {
      keys.addAll(blocks);
      keyFingerprint += fingerprint;
    }
    return blocks;
  }

  /**
   * The last stage.
   *
   * @param sinks by the number of a route, a bit for each of its keys
   */
  PartitionGroup complete(
      List<EdgePartition> members, Map<Integer, long[]> sinks, TaskThreads threads)
      throws IOException {
    List<TargetBlockBuilder> builders =
        Stream.generate(() -> new TargetBlockBuilder(this)).limit(threads.count()).toList();
    List<List<TargetBlock>> byRun = new ArrayList<>(Collections.nCopies(runs.size(), List.of()));
    threads.forEach(
        sendsAlong ? runs.size() : 0,
        (thread, run) -> byRun.set(run, builders.get(thread.index()).build(runs.get(run), sinks)));
    List<TargetBlock> blocks = byRun.stream().flatMap(List::stream).toList();
    return new PartitionGroup(
        identity(),
        members,
        members.stream().mapToLong(EdgePartition::edges).sum(),
        new ExternalEdges(tiles.get(), hubs.get(), blocks, popularRoutes, keys, popular),
        files);
  }

  /**
   * A partition whose internal edges are written, but whose vertices have no indexes yet.
   *
   * @param least no vertex is lower
   * @param most no vertex is higher
   * @param blocks one for each of those of the sources
   */
  record PartitionDraft(
      int partition,
      long least,
      long most,
      Sources sources,
      List<Block> blocks,
      @Nullable CsrEdges adjacency) {
    record Block(
        SourceBlock sources, LocalFile.@Nullable Block<double[]> outWeights, List<Rows> internal) {}

    /** Some internal edges, and the ids of their targets. No rows unless values are sent along. */
    record Rows(IdBlock targets, @Nullable GroupedRows rows, boolean toSinks) {}
  }
}
