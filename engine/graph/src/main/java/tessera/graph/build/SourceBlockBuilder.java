package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.graph.GraphInput;
import tessera.graph.buffer.Distributor;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Boundaries;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.PackedIds;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.CharArena;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;

/**
 * Makes source blocks on one thread, by a counting sort: a first pass over a bucket counts the
 * sources and the internal targets, and a second puts each edge in its place. The edges stay
 * unpacked between the passes, unless the bucket is too large for that.
 */
final class SourceBlockBuilder {
  private static final int BATCH = EdgeBatch.CAPACITY;

  /** Hubs are chosen from a histogram, in which all degrees from this one up count alike. */
  private static final int GREATEST_DEGREE = 4095;

  /**
   * Where ids are sparse, rows that span 1/128 of a partition's are taken to be near each other.
   */
  private static final int LEAST_REACH_BITS = 7;

  /** A mirror's targets are sorted so many at a time. */
  private static final int MIRROR_TARGETS_SORTED = 1 << 18;

  /** The unpacked edges of all threads together may take one part in so many of the heap. */
  private static final int UNPACKED_HEAP_PARTS = 16;

  /** A bucket that is more than this many times the usual size is unpacked twice. */
  private static final int MAX_UNPACKED_BUCKETS = 3;

  /** What the threads that build one group share. */
  static final class Shared {
    private final BuildContext context;
    private final TargetBuckets external;
    private final long edges;
    private final AtomicInteger lastTile = new AtomicInteger(TargetBlock.POPULAR_TILE);
    private final AtomicInteger hubs = new AtomicInteger();
    private final AtomicLong hubEdges = new AtomicLong();
    private final Map<Long, Mirror> mirrors = new ConcurrentSkipListMap<>();

    /** A bit for each popular target that some block sums for. */
    private final AtomicLong popularUsed = new AtomicLong();

    Shared(BuildContext context, TargetBuckets external, long edges) {
      this.context = context;
      this.external = external;
      this.edges = edges;
    }

    int hubs() {
      return hubs.get();
    }

    /** About how many external edges the hubs have. */
    long edgesFromHubs() {
      return (long) ((double) hubEdges.get() * external.expectedEdges / Math.max(1, edges));
    }

    List<Mirror> mirrors() {
      return List.copyOf(mirrors.values());
    }
  }

  private final Shared shared;
  private final BuildContext context;
  private final BlockSizes sizes;
  private final IdCounts sources = new IdCounts();
  private final IdCounts targets = new IdCounts();
  private final Distributor distributor;
  private final Distributor.Output toBuckets;

  private final EdgeBatch batch = new EdgeBatch();
  private final EdgeBatch leaving = new EdgeBatch();
  private final int[] slots = new int[BATCH];
  private final int[] cells = new int[BATCH];
  private final UnpackedEdges unpacked;
  private final long maxUnpackedEdges;

  /** Positions in the batch: the edges to popular targets, and the other external ones. */
  private final int[] popular = new int[BATCH];

  private final int[] external = new int[BATCH];

  // The block that is being built.
  private final RowSorter internalRows;
  private final RowSorter popularRows;
  private final List<LongStream.Builder> mirrorTargets = new ArrayList<>();

  /** By slot; for a mirrored source, the complement of its position among the block's mirrors. */
  private int[] handles = new int[0];

  /** By slot, where the source's next edge goes in its partition's adjacency. */
  private int[] adjacencyCursors = new int[0];

  private long[] totals = new long[0];

  SourceBlockBuilder(Shared shared, int threads) {
    this.shared = shared;
    context = shared.context;
    sizes = context.sizes();
    distributor =
        new Distributor(shared.external.index, context.weighs(), shared.external.expectedEdges);
    toBuckets = shared.external::add;
    unpacked = new UnpackedEdges(context.weighs());
    maxUnpackedEdges =
        Math.min(
            (long) MAX_UNPACKED_BUCKETS * sizes.bucketEdges(),
            context.heapBytes() / UNPACKED_HEAP_PARTS / threads / UnpackedEdges.EDGE_BYTES);
    CharArena arena = new CharArena((shared.edges - shared.external.expectedEdges) / threads);
    internalRows = new RowSorter(context.weighs(), arena);
    popularRows = new RowSorter(context.weighs(), arena);
  }

  /** Drains a bucket into one block, or into several if it has too many sources. */
  void build(
      PartitionDraft partition,
      EdgeBuffer bucket,
      long firstEdge,
      List<PartitionDraft.Block> built,
      TaskThread thread) {
    sources.reset(bucket.leastSource(), bucket.mostSource(), bucket.edges());
    targets.reset(partition.least, partition.most, bucket.edges());
    unpacked.clear();
    bucket.read(
        thread,
        packed -> {
          if (!staysUnpacked(bucket)) {
            unpacked.clear();
          }
          packed.unpack(batch);
          unpacked.add(batch, partition, sources::add, targets::add);
        });
    int count = sources.sort();
    if (count <= sizes.blockVertices()) {
      built.add(buildBlock(partition, bucket, Math.toIntExact(firstEdge), count, thread));
      return;
    }
    long[] starts = new long[Math.ceilDiv(count, sizes.blockVertices())];
    Arrays.setAll(starts, part -> sources.ids()[(int) ((long) part * count / starts.length)]);
    boolean weighted = context.input().weighted();
    List<EdgeBuffer> parts =
        Arrays.stream(starts).mapToObj(_ -> new EdgeBuffer(context.pool(), weighted)).toList();
    Inbox.distribute(bucket, new Boundaries(starts), parts, weighted, thread);
    long next = firstEdge;
    for (EdgeBuffer part : parts) {
      build(partition, part, next, built, thread);
      next += part.edges();
    }
  }

  /** Once all blocks are built: adds an edge from each popular total to its target. */
  void addPopularTotals() {
    leaving.count = 0;
    for (int number = 1; number < shared.external.popularIds.length; number++) {
      if ((shared.popularUsed.get() >>> number & 1) != 0) {
        leaving.sources[leaving.count] = handleOf(TargetBlock.POPULAR_TILE, number);
        leaving.targets[leaving.count++] = shared.external.popularIds[number];
      }
    }
    distributor.add(leaving, leaving.targets, toBuckets);
  }

  /** Passes on the external edges that are still held. */
  void flush() {
    distributor.flush(toBuckets);
  }

  private boolean staysUnpacked(EdgeBuffer bucket) {
    return bucket.edges() <= maxUnpackedEdges;
  }

  private PartitionDraft.Block buildBlock(
      PartitionDraft partition, EdgeBuffer bucket, int firstEdge, int count, TaskThread thread) {
    int[] degrees = numberSources(count, firstEdge);
    double[] outWeights =
        context.hasWeights() ? OutWeights.of(bucket, sources, count, thread) : null;
    int tile = shared.lastTile.incrementAndGet();
    char[] hubSlots = chooseHubs(degrees, bucket.edges());
    int firstHub = shared.hubs.getAndAdd(hubSlots.length);
    int[] mirrorSlots = assignHandles(tile, degrees, hubSlots, firstHub);
    int rows = targets.sort();
    if (context.sendsAlong()) {
      internalRows.expect(targets, rows);
    }

    place(bucket, partition, thread);

    List<GroupedRows> grouped = new ArrayList<>();
    List<PackedIds> rowIds = new ArrayList<>();
    for (int from = 0, to = 0; from < rows; from = to) {
      to = endOfNearbyRows(from, rows, partition);
      rowIds.add(PackedIds.of(targets.ids(), from, to));
      if (context.sendsAlong()) {
        grouped.add(internalRows.group(from, to));
      }
    }
    for (int i = 0; i < mirrorSlots.length; i++) {
      addMirror(tile, mirrorSlots[i], mirrorTargets.get(i), thread);
    }
    mirrorTargets.clear();
    return new PartitionDraft.Block(
        new SourceBlock(tile, count, hubSlots, firstHub, groupPopular()),
        PackedIds.of(sources.ids(), 0, count),
        runningTotal(degrees),
        outWeights,
        grouped,
        rowIds);
  }

  /**
   * Rows are kept together only as far as 16 bits will probably reach, once vertices have indexes.
   */
  private int endOfNearbyRows(int from, int rows, PartitionDraft partition) {
    long reach =
        Math.max(Character.MAX_VALUE, (partition.most - partition.least) >>> LEAST_REACH_BITS);
    long[] ids = targets.ids();
    int end = Math.min(rows, from + GroupedRows.MAX_ROWS);
    while (Long.compareUnsigned(ids[end - 1] - ids[from], reach) > 0) {
      end--;
    }
    return end;
  }

  private PackedIds runningTotal(int[] degrees) {
    long total = 0;
    for (int i = 0; i < degrees.length; i++) {
      total += degrees[i];
      totals[i] = total;
    }
    return PackedIds.of(totals, 0, degrees.length);
  }

  /** Leaves each source's slot in its cell, and returns the degrees. */
  private int[] numberSources(int count, int firstEdge) {
    if (handles.length <= count) {
      handles = new int[2 * count];
      adjacencyCursors = new int[handles.length];
      totals = new long[handles.length];
    }
    int[] degrees = new int[count];
    int[] values = sources.values();
    for (int i = 0, edge = firstEdge; i < count; edge += degrees[i++]) {
      degrees[i] = values[sources.cells()[i]];
      values[sources.cells()[i]] = i + 1;
      adjacencyCursors[i + 1] = edge;
    }
    return degrees;
  }

  /** The slots of the sources with most edges, up to the block's share of the group's hubs. */
  private char[] chooseHubs(int[] degrees, long edges) {
    long quota = (long) sizes.hubBlocks() * sizes.blockVertices() * edges / shared.edges;
    if (!context.sendsAlong()) {
      return new char[0];
    }
    int[] histogram = new int[(int) Math.min(edges, GREATEST_DEGREE) + 1];
    for (int degree : degrees) {
      histogram[Math.min(degree, GREATEST_DEGREE)]++;
    }
    int least = histogram.length;
    int chosen = 0;
    while (least > 1 && chosen + histogram[least - 1] <= quota) {
      chosen += histogram[--least];
    }
    char[] hubSlots = new char[chosen];
    long hubEdges = 0;
    for (int i = 0, next = 0; next < chosen; i++) {
      if (degrees[i] >= least) {
        hubSlots[next++] = (char) (i + 1);
        hubEdges += degrees[i];
      }
    }
    shared.hubEdges.addAndGet(hubEdges);
    return hubSlots;
  }

  /** Returns the slots of the sources that are mirrored. */
  private int[] assignHandles(int tile, int[] degrees, char[] hubSlots, int firstHub) {
    int first = handleOf(tile, 0);
    for (int slot = 1; slot <= degrees.length; slot++) {
      handles[slot] = context.sendsAlong() ? first + slot : 0;
    }
    for (int i = 0; i < hubSlots.length; i++) {
      int hub = firstHub + i;
      handles[hubSlots[i]] =
          TargetBuckets.handle(hub / sizes.blockVertices(), 1 + hub % sizes.blockVertices());
    }
    IntStream.Builder mirrored = IntStream.builder();
    for (int i = 0; i < degrees.length; i++) {
      if (degrees[i] >= sizes.mirrorDegree() && context.sendsAlong() && !context.weighs()) {
        handles[i + 1] = ~mirrorTargets.size();
        mirrorTargets.add(LongStream.builder());
        mirrored.add(i + 1);
      }
    }
    return mirrored.build().toArray();
  }

  private int handleOf(int tile, int slot) {
    return TargetBuckets.handle(sizes.hubBlocks() + tile, slot);
  }

  /** The second pass, which frees the bucket. */
  private void place(EdgeBuffer bucket, PartitionDraft partition, TaskThread thread) {
    if (context.input().use() != GraphInput.Use.SEND_ALONG) {
      bucket.read(thread, packed -> placeBySource(packed, partition));
    }
    if (staysUnpacked(bucket)) {
      bucket.discard();
      placeUnpacked();
      return;
    }
    bucket.drain(
        thread,
        packed -> {
          packed.unpack(batch);
          unpacked.clear();
          unpacked.add(batch, partition, sources::find, targets::find);
          placeUnpacked();
        });
  }

  /** In batches, because the JIT compiles a long loop twice: while it runs, and for later calls. */
  private void placeUnpacked() {
    for (int from = 0; context.sendsAlong() && from < unpacked.internal; from += BATCH) {
      int to = Math.min(unpacked.internal, from + BATCH);
      internalRows.place(unpacked, from, to, targets.values(), sources.values());
    }
    for (int from = 0; from < unpacked.external; from += BATCH) {
      placeExternal(from, Math.min(BATCH, unpacked.external - from));
    }
  }

  private void placeExternal(int from, int count) {
    int[] slotOf = sources.values();
    for (int i = 0; i < count; i++) {
      slots[i] = slotOf[unpacked.externalSources[from + i]];
      external[i] = i;
    }
    System.arraycopy(unpacked.externalTargets, from, batch.targets, 0, count);
    if (context.weighs()) {
      System.arraycopy(unpacked.externalWeights, from, batch.weights, 0, count);
    }
    int outside = count;

    if (!mirrorTargets.isEmpty()) {
      outside = takeMirrored(outside);
    }
    if (shared.external.popularIds.length > 1) {
      outside = takePopular(outside);
    }
    for (int i = 0; i < outside; i++) {
      int edge = external[i];
      leaving.sources[i] = handles[slots[edge]];
      leaving.targets[i] = batch.targets[edge];
      leaving.weights[i] = batch.weights[edge];
    }
    leaving.count = outside;
    distributor.add(leaving, leaving.targets, toBuckets);
  }

  private void placeBySource(PackedEdges packed, PartitionDraft partition) {
    packed.unpack(batch);
    sources.lookUp(batch.sources, batch.count, slots);
    CsrEdges.Targets adjacency =
        partition.targets(Bits.toHold(context.partitioning().most()) > Integer.SIZE);
    for (int i = 0; i < batch.count; i++) {
      adjacency.set(adjacencyCursors[slots[i]]++, batch.targets[i], batch.weights[i]);
    }
  }

  /**
   * Takes the edges of mirrored sources out of the external ones, and returns how many are left.
   */
  private int takeMirrored(int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int edge = external[i];
      if (handles[slots[edge]] < 0) {
        mirrorTargets.get(~handles[slots[edge]]).add(batch.targets[edge]);
      } else {
        external[left++] = edge;
      }
    }
    return left;
  }

  /** Takes the edges to popular targets out of the external ones, and returns how many are left. */
  private int takePopular(int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int edge = external[i];
      int number = shared.external.popularNumber(batch.targets[edge]);
      external[left] = edge;
      popular[i - left] = edge;
      cells[i - left] = number;
      left += (number - 1) >>> 31;
    }
    popularRows.append(cells, popular, count - left, slots, batch.weights);
    return left;
  }

  private @Nullable GroupedRows groupPopular() {
    if (popularRows.appended() == 0) {
      return null;
    }
    int rows = shared.external.popularIds.length;
    popularRows.sortAppended(rows);
    for (int number = 1; number < rows; number++) {
      if (popularRows.length(number) > 0) {
        shared.popularUsed.accumulateAndGet(1L << number, (one, other) -> one | other);
      }
    }
    return popularRows.group(0, rows);
  }

  private void addMirror(int tile, int slot, LongStream.Builder collected, TaskThread thread) {
    List<KeyBlock> keys = new ArrayList<>();
    long[] some = new long[Math.min(sizes.mirrorDegree(), MIRROR_TARGETS_SORTED)];
    for (var rest = collected.build().iterator(); rest.hasNext(); ) {
      thread.checkAborted();
      int count = 0;
      while (count < some.length && rest.hasNext()) {
        some[count++] = rest.nextLong();
      }
      Bits.sortUnsigned(some, count);
      keys.addAll(KeyBlock.cut(some, 0, count, context.ranges()));
    }
    long id = sources.ids()[slot - 1];
    shared.mirrors.put(id, new Mirror(id, tile, slot, KeyBlock.numbered(keys, new HashMap<>())));
  }
}
