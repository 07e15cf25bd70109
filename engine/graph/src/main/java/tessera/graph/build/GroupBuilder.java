package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.input.LocalFile;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.task.Scope;
import tessera.graph.GraphInput;
import tessera.graph.build.SourceBlockBuilder.Stretch;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.SourceBlock;
import tessera.graph.rows.StoredRows;

/**
 * Builds the edge layout of the partitions that a worker loads together, a <em>group</em>, from
 * their rows: a draft at first, which {@link KeyExchange} completes. The package comment lists the
 * stages. Their classes fill its fields, from several threads.
 *
 * <p>The end of an epoch only pauses it. Its loops stop between items, or between blocks of rows,
 * and the next epoch goes on from there.
 */
final class GroupBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBuilder.class);
  private static final long MIN_LOGGED_EDGES = 1 << 24;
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

  final LocalFile temporary;
  final List<PartitionDraft> partitions = new ArrayList<>();
  final ExternalDraft external;

  /** The external edges, apart from those of mirrors and to popular targets. */
  final List<TargetBuckets.Run> runs = new ArrayList<>();

  private final long[] degreeHistogram = new long[Sources.GREATEST_DEGREE + 1];

  /** The partitions that the worker still owns. The others' edges are carried along. */
  final BitSet owned = new BitSet();

  /** By partition, those whose vertices have their indexes. */
  final Map<Integer, EdgePartition> numbered = new ConcurrentSkipListMap<>();

  /** By the number of a route, a bit for each of its keys that is a sink. */
  final Map<Integer, long[]> sinks = new ConcurrentHashMap<>();

  /** Whether it has got as far as its keys. */
  boolean isDrafted;

  /** Whether every owner of its keys has replied. */
  boolean hasAllSinks;

  private final List<StoredRows> rows;
  private final Sources[] sources;
  private @Nullable GroupFiles files;
  private @Nullable SecondPass secondPass;
  private boolean hasRuns;

  /** The heap that its blocks are expected to take, which later drafts leave to it. */
  long claimedBytes;

  /** The items that each loop has finished. */
  private final Map<Loop, Set<Integer>> finished = new EnumMap<>(Loop.class);

  /** Whether anything but the end of an epoch has stopped it, perhaps halfway through a change. */
  private volatile boolean broken;

  private enum Loop {
    SOURCES,
    SOURCE_BLOCKS,
    KEYS,
    TARGET_BLOCKS
  }

  /** Each builder takes one stretch after another, on whichever thread runs it. */
  private record SecondPass(
      TargetBuckets buckets,
      List<Stretch> stretches,
      @Nullable SourceBlockBuilder[] builders,
      AtomicInteger begun) {}

  /** Nothing is built yet. The rows are in the order of their partitions. */
  GroupBuilder(
      GraphInput input,
      boolean hasWeights,
      BlockSizes sizes,
      LocalGraph graph,
      List<StoredRows> rows) {
    this.input = input;
    this.hasWeights = hasWeights;
    this.sizes = sizes;
    this.graph = graph;
    this.rows = rows;
    sendsAlong = input.use().sendsAlong();
    weighs = sendsAlong && hasWeights;
    needsTargets = sendsAlong || !input.undirected();
    external = new ExternalDraft(sizes, graph.ranges(), this::files);
    temporary = graph.createTemporaryFile();
    sources = new Sources[rows.size()];
    rows.forEach(each -> owned.set(each.partition()));
    Arrays.stream(Loop.values()).forEach(loop -> finished.put(loop, ConcurrentHashMap.newKeySet()));
  }

  /** Makes the draft, or what is left of it. The others are the worker's earlier drafts. */
  void draft(List<GroupBuilder> others, TaskThreads threads) throws IOException {
    guarded(
        () -> {
          resume(
              Loop.SOURCES,
              threads,
              sources.length,
              (thread, item) -> sources[item] = findSources(rows.get(item), thread));
          if (files == null) {
            files = createFiles(others, threads);
            for (int item = 0; item < sources.length; item++) {
              partitions.add(emptyDraft(rows.get(item).partition(), sources[item]));
            }
          }
          if (!hasRuns) {
            buildSourceBlocks(threads);
          }
          Map<Integer, TargetBlockBuilder> finders = new ConcurrentHashMap<>();
          resume(
              Loop.KEYS,
              threads,
              runs.size(),
              (thread, run) -> builderOf(thread, finders).findKeys(runs.get(run), external));
          isDrafted = true;
        });
  }

  GroupFiles files() {
    return Objects.requireNonNull(files);
  }

  /** Forgets the other partitions, and says whether to go on with it. */
  boolean keepOnly(IntPredicate kept) {
    rows.stream().mapToInt(StoredRows::partition).filter(kept.negate()).forEach(owned::clear);
    long keptEdges =
        rows.stream()
            .filter(each -> owned.get(each.partition()))
            .mapToLong(StoredRows::edges)
            .sum();
    return !broken && !owned.isEmpty() && PartitionGroup.isWorthKeeping(keptEdges, edges());
  }

  /** The owned partitions that are numbered. */
  List<EdgePartition> members() {
    return numbered.values().stream().filter(each -> owned.get(each.partition())).toList();
  }

  /** Grows as the work goes on. */
  long progress() {
    return finished.values().stream().mapToLong(Set::size).sum()
        + partitions.stream().mapToLong(each -> each.blocks().size()).sum()
        + numbered.size();
  }

  private long edges() {
    return rows.stream().mapToLong(StoredRows::edges).sum();
  }

  /** Runs the items that no earlier epoch has finished. */
  private void resume(Loop loop, TaskThreads threads, int items, TaskThreads.Work work)
      throws IOException {
    Set<Integer> done = Objects.requireNonNull(finished.get(loop));
    int[] left = IntStream.range(0, items).filter(item -> !done.contains(item)).toArray();
    threads.forEach(
        left.length,
        (thread, at) ->
            guarded(
                () -> {
                  work.run(thread, left[at]);
                  done.add(left[at]);
                }));
  }

  private void guarded(Scope.Body change) throws IOException {
    try {
      change.run();
    } catch (IOException | RuntimeException | Error e) {
      if (!(e instanceof Aborted)) {
        broken = true;
      }
      throw e;
    }
  }

  private TargetBlockBuilder builderOf(TaskThread thread, Map<Integer, TargetBlockBuilder> all) {
    return all.computeIfAbsent(thread.index(), _ -> new TargetBlockBuilder(sizes, weighs));
  }

  private Sources findSources(StoredRows partition, TaskThread thread) throws IOException {
    return new Sources(
        partition.open(false, thread::checkAborted),
        Math.clamp(partition.edges(), 1, sizes.blockSources()),
        hasWeights,
        temporary,
        degreeHistogram);
  }

  private GroupFiles createFiles(List<GroupBuilder> others, TaskThreads threads) {
    long newSources =
        others.stream()
            .flatMap(group -> group.partitions.stream().map(PartitionDraft::sources))
            .mapToLong(each -> each.count)
            .sum();
    newSources += Arrays.stream(sources).mapToLong(each -> each.count).sum();
    long room = graph.makeRoom(newSources);
    // The other half of the heap is for the rows, the temporary file and the buckets' chunks.
    long sorting = threads.count() * sizes.sortBytes();
    long besideSorting = graph.budget().heapBytes() / 2 - EXECUTOR_BYTES - sorting;
    long allowed =
        Math.min(
            room, Math.max(besideSorting, (long) (MIN_LAYOUT_HEAP * graph.budget().heapBytes())));
    allowed = Math.max(0, allowed - others.stream().mapToLong(each -> each.claimedBytes).sum());
    long expected = expectedBytes(input, hasWeights, edges());
    claimedBytes = Math.min(allowed, 2 * expected);
    return GroupFiles.create(graph.files(), expected, allowed);
  }

  static long expectedBytes(GraphInput input, boolean hasWeights, long edges) {
    int forms = input.use() == GraphInput.Use.BOTH ? 2 : 1;
    return forms * edges * (EDGE_BYTES + (hasWeights ? Double.BYTES : 0));
  }

  private void buildSourceBlocks(TaskThreads threads) throws IOException {
    if (secondPass == null) {
      List<Stretch> stretches =
          IntStream.range(0, partitions.size()).boxed().flatMap(this::stretchesOf).toList();
      var builders = new SourceBlockBuilder[Math.min(threads.count(), stretches.size())];
      secondPass = new SecondPass(cutBuckets(threads), stretches, builders, new AtomicInteger());
    }
    SecondPass pass = secondPass;
    resume(
        Loop.SOURCE_BLOCKS,
        threads,
        pass.builders.length,
        (thread, item) -> {
          SourceBlockBuilder builder = pass.builders[item];
          if (builder == null) {
            builder = new SourceBlockBuilder(this, pass.buckets, leastHubDegree(), threads.count());
            pass.builders[item] = builder;
          }
          builder.proceed(thread);
          for (int next; (next = pass.begun.getAndIncrement()) < pass.stretches.size(); ) {
            builder.begin(pass.stretches.get(next));
            builder.proceed(thread);
          }
          builder.flush();
          pass.builders[item] = null;
        });
    pass.buckets.addTo(this);
    hasRuns = true;
  }

  /**
   * A block each, so that the threads end together and share even a single partition. But edges
   * that are followed must be appended in order.
   */
  private Stream<Stretch> stretchesOf(int item) {
    PartitionDraft partition = partitions.get(item);
    int blocks = partition.sources().blocks.size();
    int step = partition.adjacency() == null ? 1 : blocks;
    return IntStream.iterate(0, first -> first < blocks, first -> first + step)
        .mapToObj(first -> new Stretch(partition, rows.get(item), first, first + step));
  }

  private PartitionDraft emptyDraft(int partition, Sources sources) {
    Partitioning partitioning = graph.partitioning();
    int range = graph.ranges().rangeOfPartition(partition);

    return new PartitionDraft(
        partition,
        range < 0 ? 0 : partitioning.leastIn(range),
        range < 0 ? 0 : partitioning.mostIn(range),
        sources,
        new ConcurrentSkipListMap<>(),
        input.use().follows()
            ? graph.createCsrEdges(partition, files().edges(), hasWeights)
            : null);
  }

  /** Samples the targets, which also shows the popular ones. */
  private TargetBuckets cutBuckets(TaskThreads threads) throws IOException {
    long stride = Math.max(1, edges() / SAMPLED_TARGETS);
    long[][] samples = new long[rows.size()][];
    threads.forEach(
        samples.length, (_, item) -> samples[item] = rows.get(item).sampleTargets(stride));
    LongStream.Builder leaving = LongStream.builder();
    for (int item = 0; item < samples.length; item++) {
      PartitionDraft own = partitions.get(item);
      for (long target : samples[item]) {
        if (Long.compareUnsigned(target - own.least(), own.most() - own.least()) > 0) {
          leaving.add(target);
        }
      }
    }
    long[] all = Bits.sortUnsigned(Arrays.stream(samples).flatMapToLong(Arrays::stream).toArray());
    PopularTarget.among(all, edges(), REPORTED_TARGETS)
        .forEach(each -> external.addPopular(each.id(), each.edges()));
    return new TargetBuckets(this, Bits.sortUnsigned(leaving.build().toArray()), stride);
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
  long identity() {
    return external.identity(partitions.stream().mapToLong(PartitionDraft::partition));
  }

  /** Deletes the files of a draft that will not be completed. */
  void discard() {
    temporary.close();
    Optional.ofNullable(files).ifPresent(GroupFiles::close);
  }

  /** The last stage, once it has all sinks. */
  void buildTargetBlocks(TaskThreads threads) throws IOException {
    Map<Integer, TargetBlockBuilder> builders = new ConcurrentHashMap<>();
    resume(
        Loop.TARGET_BLOCKS,
        threads,
        sendsAlong ? runs.size() : 0,
        (thread, run) ->
            external.targetBlocks.put(
                run, builderOf(thread, builders).build(runs.get(run), sinks, external)));
  }

  /** What it has built. It cannot be used afterwards. */
  PartitionGroup complete() {
    temporary.close();
    var group = new PartitionGroup(identity(), members(), edges(), external.complete(), files());
    if (group.edges() >= MIN_LOGGED_EDGES) {
      LOG.info("laid out {}", group.describe());
    }
    return group;
  }

  /**
   * A partition whose internal edges are written, but whose vertices have no indexes yet.
   *
   * @param least no vertex is lower
   * @param most no vertex is higher
   * @param blocks by their numbers, one for each of those of the sources
   */
  record PartitionDraft(
      int partition,
      long least,
      long most,
      Sources sources,
      SortedMap<Integer, Block> blocks,
      @Nullable CsrEdges adjacency) {
    record Block(
        SourceBlock sources, LocalFile.@Nullable Block<double[]> outWeights, List<Rows> internal) {}

    /** Some internal edges, and the ids of their targets. No rows unless values are sent along. */
    record Rows(IdBlock targets, @Nullable GroupedRows rows, boolean toSinks) {}
  }
}
