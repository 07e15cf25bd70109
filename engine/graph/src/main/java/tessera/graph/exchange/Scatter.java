package tessera.graph.exchange;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.primitive.Fold;
import tessera.graph.exchange.Bins.Bin;
import tessera.graph.exchange.ValueHeader.Coding;
import tessera.graph.ids.Bits;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeFold;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;
import tessera.protocol.Placement;

/**
 * Sends one value from each source of a group along its edges, to one table. It is used again in
 * every round of one epoch.
 *
 * <ol>
 *   <li>A kernel puts a block's values in its thread's {@link #values}, and calls {@link #scatter}.
 *       While they are in the cache, they are merged along the block's internal edges, and copied
 *       to the bins of its external ones.
 *   <li>Once all kernels have returned, {@link #send} sums each target block's bin, and sends the
 *       totals to their owners.
 * </ol>
 *
 * <p>Sums for other workers usually travel in {@link PredictiveCoding}.
 *
 * <p>Bins take 8 bytes an edge, or {@linkplain NarrowBins 4}. Where that is too much, as in a graph
 * without locality, the target blocks take turns at a smaller set of bins, in several
 * <em>passes</em>, and the sources' values are kept for the passes after the first.
 */
public final class Scatter {
  /** One pass is made if it takes at most so many bin entries for each source. */
  private static final double ONE_PASS_ENTRIES_PER_SOURCE = 3.5;

  /** Otherwise each takes so many. Every pass reads all values, so shorter ones cost time. */
  private static final int PASS_ENTRIES_PER_SOURCE = 2;

  /** Bins are cut from arrays of just under a whole number of the collector's regions. */
  private static final int MAX_ARRAY_ENTRIES = (4 << 20) - 8;

  /**
   * What all of a table's messages share on one worker in one epoch.
   *
   * @param prefix what each message begins with
   * @param local takes what is for this worker, which needs no message
   */
  public record Destination(Placement placement, int worker, byte[] prefix, Inbound local) {}

  private final ExternalEdges edges;
  private final long identity;
  private final BlockSizes sizes;
  private final EdgeFold combiner;
  private final Destination destination;

  private final List<List<Bin>> passes = new ArrayList<>();
  private final Bins bins;
  private final long[][] hubValues;
  private final long[] popularTotals = new long[ExternalEdges.MAX_POPULAR + 1];
  private final long[] mirrorValues;
  private final int ordinal;
  private final boolean sendsDifferences;

  // By tile.
  private final boolean[] scattered;
  private final long[][] keptValues;

  // By thread.
  private final long[][] values;
  private final long[][] totals;

  /**
   * Allocates the bins.
   *
   * @param ordinal how often the kernel sends to the same table before this, in a round
   * @param graphEdges about how many edges the whole graph has
   */
  public Scatter(
      PartitionGroup group,
      int ordinal,
      long graphEdges,
      BlockSizes sizes,
      EdgeFold combiner,
      Destination destination) {
    this.ordinal = ordinal;
    this.sizes = sizes;
    this.combiner = combiner;
    this.destination = destination;
    edges = group.external();
    identity = group.identity();
    sendsDifferences = combiner.fold().kind() == Fold.Kind.ADD;
    List<Integer> lengths = planPasses();
    hubValues = new long[Math.ceilDiv(edges.hubs(), sizes.blockVertices())][];
    Arrays.setAll(hubValues, _ -> neutralSlots(Math.min(edges.hubs(), sizes.blockVertices())));
    Arrays.fill(popularTotals, combiner.fold().identity());
    mirrorValues = new long[edges.mirrors().size()];

    scattered = new boolean[edges.sourceBlocks().size() + 1];
    keptValues = new long[passes.size() > 1 ? scattered.length : 0][0];
    int threads = destination.placement().machines().get(destination.worker()).threads();
    int mostSources = edges.sourceBlocks().stream().mapToInt(SourceBlock::sources).max().orElse(0);
    int mostKeys = edges.targetBlocks().stream().mapToInt(TargetBlock::keyCount).max().orElse(0);
    values = Stream.generate(() -> neutralSlots(mostSources)).limit(threads).toArray(long[][]::new);
    totals = Stream.generate(() -> neutralSlots(mostKeys)).limit(threads).toArray(long[][]::new);
    boolean narrow =
        combiner.fold().isExact()
            && !combiner.weighted()
            && passes.size() == 1
            && graphEdges >= sizes.narrowBinEdges();
    int slots = Math.max(values[0].length, popularTotals.length);
    bins =
        narrow
            ? new NarrowBins(lengths, scattered.length, threads, slots)
            : new Bins.Wide(lengths, combiner);
  }

  /** About how many values a group with so many binned edges and sources holds in a round. */
  public static double heldValues(double entries, double sources, BlockSizes sizes) {
    double passEntries = passEntries(entries, sources, sizes);
    return entries <= passEntries ? entries : passEntries + sources;
  }

  private static double passEntries(double entries, double sources, BlockSizes sizes) {
    boolean onePass = entries <= ONE_PASS_ENTRIES_PER_SOURCE * sources;
    return Math.max(sizes.leastBinEntries(), onePass ? entries : PASS_ENTRIES_PER_SOURCE * sources);
  }

  /** Where a thread puts the values of its next block's sources, from slot 1. */
  public long[] values(TaskThread thread) {
    return values[thread.index()];
  }

  /** Takes the values of all sources of one of a partition's blocks. */
  public void scatter(int partition, EdgePartition.Block block, TaskThread thread) {
    scatterExternal(block.sources(), thread);
    destination.local().mergeInternal(partition, block.internal(), values(thread), combiner);
  }

  /** Sends what was scattered since the last call, if anything was. */
  public void send(TaskThreads threads) throws IOException {
    List<SourceBlock> blocks = edges.sourceBlocks();
    List<SourceBlock> idle = blocks.stream().filter(block -> !scattered[block.tile()]).toList();
    if (idle.size() == blocks.size()) {
      return;
    }
    // Their entries in the bins still hold the values of an earlier round or pass.
    threads.forEach(
        idle.size(),
        (thread, item) -> {
          Arrays.fill(values(thread), combiner.neutral());
          scatterExternal(idle.get(item), thread);
        });
    threads.forEach(mirrorValues.length, (thread, mirror) -> sendToMirrors(mirror, thread));
    for (int number = 0; number < passes.size(); number++) {
      List<Bin> pass = passes.get(number);
      if (number > 0) {
        threads.forEach(blocks.size(), (thread, item) -> binKept(blocks.get(item), pass, thread));
      }
      threads.forEach(1, (thread, _) -> binPopular(pass, thread));
      threads.forEach(pass.size(), (thread, item) -> sendTotals(pass.get(item), thread));
    }
    Arrays.fill(scattered, false);
    Arrays.fill(popularTotals, combiner.fold().identity());
  }

  /** What it holds once it has been used. */
  public long bytes() {
    long kept = keptValues.length == 0 ? 0 : sources();
    long buffers =
        Stream.of(hubValues, values, totals)
            .flatMap(Arrays::stream)
            .mapToLong(array -> array.length)
            .sum();
    long remembered =
        passes.stream()
            .flatMap(List::stream)
            .flatMap(bin -> bin.histories().stream())
            .mapToLong(history -> history.length)
            .sum();
    return Long.BYTES * (kept + buffers) + bins.bytes() + Character.BYTES * remembered;
  }

  private void scatterExternal(SourceBlock block, TaskThread thread) {
    long[] bySlot = values(thread);
    scattered[block.tile()] = true;
    bins.fill(block.tile(), bySlot, block.sources(), passes.getFirst(), thread);
    if (keptValues.length > 0) {
      if (keptValues[block.tile()].length == 0) {
        keptValues[block.tile()] = new long[block.sources()];
      }
      System.arraycopy(bySlot, 1, keptValues[block.tile()], 0, block.sources());
    }
    for (int i = 0; i < block.hubSlots().length; i++) {
      int hub = block.firstHub() + i;
      hubValues[hub / sizes.blockVertices()][1 + hub % sizes.blockVertices()] =
          bySlot[block.hubSlots()[i]];
    }
    for (int mirror = 0; mirror < mirrorValues.length; mirror++) {
      if (edges.mirrors().get(mirror).tile() == block.tile()) {
        mirrorValues[mirror] = bySlot[edges.mirrors().get(mirror).slot()];
      }
    }
    if (block.popularRows() != null) {
      sumPopular(block.popularRows(), bySlot);
    }
  }

  private void sumPopular(GroupedRows rows, long[] bySlot) {
    long[] sums = new long[popularTotals.length];
    Arrays.fill(sums, combiner.fold().identity());
    rows.mergeInto(sums, bySlot, combiner);
    synchronized (popularTotals) {
      Arrays.setAll(popularTotals, i -> combiner.fold().apply(popularTotals[i], sums[i]));
    }
  }

  /** Copying brings the values into the cache far faster than scattered reads would. */
  private void binKept(SourceBlock block, List<Bin> pass, TaskThread thread) {
    System.arraycopy(keptValues[block.tile()], 0, values(thread), 1, block.sources());
    bins.fill(block.tile(), values(thread), block.sources(), pass, thread);
  }

  private void binPopular(List<Bin> pass, TaskThread thread) {
    bins.fill(TargetBlock.POPULAR_TILE, popularTotals, ExternalEdges.MAX_POPULAR, pass, thread);
  }

  private void sendTotals(Bin bin, TaskThread thread) {
    TargetBlock block = bin.block();
    long[] sums = totals[thread.index()];
    Arrays.fill(sums, 0, block.keyCount(), combiner.fold().identity());
    bins.accumulate(bin, sums);
    for (int hubs = 0; hubs < hubValues.length; hubs++) {
      for (GroupedRows rows : block.hubRows().get(hubs)) {
        rows.mergeInto(sums, hubValues[hubs], combiner);
      }
    }
    int from = 0;
    for (int i = 0; i < block.keys().size(); i++) {
      KeyBlock keys = block.keys().get(i);
      char[] history = bin.histories().get(i);
      deliver(
          new ValueHeader(
              keys.partition(),
              identity,
              ExternalEdges.TOTALS,
              keys.firstKey(),
              keys.count(),
              codingOf(sums, from, history),
              ordinal),
          sums,
          from,
          history,
          thread);
      from += keys.count();
    }
  }

  private static Coding codingOf(long[] sums, int from, char[] history) {
    if (history.length == 0) {
      return Coding.PLAIN;
    }
    return PredictiveCoding.savesBits(sums, from, history) ? Coding.DIFFERENCES : Coding.REMEMBERED;
  }

  private void sendToMirrors(int mirror, TaskThread thread) {
    for (KeyBlock keys : edges.mirrors().get(mirror).targets()) {
      if (keys.firstKey() == 0) {
        ValueHeader header = new ValueHeader(keys.partition(), identity, mirror + 1, 0, 1);
        deliver(header, mirrorValues, mirror, ValueHeader.NO_HISTORY, thread);
      }
    }
  }

  private void deliver(
      ValueHeader header, long[] sums, int from, char[] history, TaskThread thread) {
    int owner = destination.placement().ownerOf(header.partition());
    if (owner == destination.worker()) {
      destination.local().merge(header, sums, from);
    } else {
      header.send(destination.prefix(), sums, from, history, owner, thread);
    }
  }

  /** Gives each target block a pass and a bin, and returns the lengths of the bins' arrays. */
  private List<Integer> planPasses() {
    long entries = edges.targetBlocks().stream().mapToLong(TargetBlock::binEntries).sum();
    double passEntries = passEntries((double) entries, (double) sources(), sizes);
    List<Integer> lengths = new ArrayList<>(List.of(0));
    passes.add(new ArrayList<>());
    long inPass = 0;
    int array = 0;
    int start = 0;
    for (TargetBlock block : inSendingOrder()) {
      if (inPass > 0 && inPass + block.binEntries() > passEntries) {
        passes.add(new ArrayList<>());
        inPass = 0;
        array = 0;
        start = 0;
      } else if (start > 0 && start + block.binEntries() > MAX_ARRAY_ENTRIES) {
        array++;
        start = 0;
      }
      passes.getLast().add(new Bin(block, array, start, newHistories(block)));
      inPass += block.binEntries();
      start += block.binEntries();
      if (array == lengths.size()) {
        lengths.add(0);
      }
      lengths.set(array, Math.max(lengths.get(array), start));
    }
    return lengths;
  }

  /**
   * Out of the order of their keys, and otherwise on each worker, so that a round keeps all
   * connections evenly busy and threads seldom merge into one partition at once.
   */
  private List<TargetBlock> inSendingOrder() {
    return IntStream.range(0, edges.targetBlocks().size())
        .boxed()
        .sorted(Comparator.comparingLong(block -> block * Bits.GOLDEN + identity))
        .map(edges.targetBlocks()::get)
        .toList();
  }

  private List<char[]> newHistories(TargetBlock block) {
    return block.keys().stream()
        .map(
            keys ->
                new char
                    [sendsDifferences && ownerOf(keys) != destination.worker() ? keys.count() : 0])
        .toList();
  }

  private int ownerOf(KeyBlock keys) {
    return destination.placement().ownerOf(keys.partition());
  }

  private long sources() {
    return edges.sourceBlocks().stream().mapToLong(SourceBlock::sources).sum();
  }

  /** An array with slots from 0 to this one at least, whose length is a power of two. */
  private long[] neutralSlots(int lastSlot) {
    long[] slots = new long[1 << Bits.toHold(lastSlot)];
    Arrays.fill(slots, combiner.neutral());
    return slots;
  }
}
