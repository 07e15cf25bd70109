package tessera.graph.exchange;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.kernel.PreparedExchange;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.exchange.RoundMemory.KeptValues;
import tessera.graph.ids.Bits;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.SharedLists;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;

/**
 * Sends one value from each source of a group along its edges, to one table. It is used again in
 * every round of one epoch.
 *
 * <ol>
 *   <li>A kernel computes its partition's values a block at a time. While they are in the cache,
 *       they are merged along the edges to popular targets, and sent to mirrors. They are also
 *       kept.
 *   <li>Once all kernels have returned, {@link #send} copies the values to the bins of the external
 *       edges, sums each target block's bin, and sends the totals. If the bins do not fit in the
 *       {@link RoundMemory} together, the target blocks take turns, in several <em>passes</em>.
 *   <li>While the totals travel, {@link #mergeInternal} merges the values along the internal edges.
 * </ol>
 */
public final class Scatter {

  /** Computes what a partition's vertices send. */
  @FunctionalInterface
  public interface Evaluation {
    /** Visits a block's range of vertices, gives its sources the slots from 0, and counts them. */
    int evaluate(int block, int from, int to, long[] values);
  }

  /** A target block, and where its bin begins. */
  private record Bin(TargetBlock block, int start) {}

  /** A block whose values this round has computed. */
  private record Computed(EdgePartition partition, KeptValues kept, int number) {
    EdgePartition.Block block() {
      return partition.blocks().get(number);
    }
  }

  /** What one thread works in. The lengths of the arrays are powers of two. */
  private record Workspace(long[] values, long[] totals, ReadBuffers buffers) {}

  private final long identity;
  private final ExternalEdges edges;
  private final Reach reach;
  private final int blockVertices;
  private final EdgeMerger merger;
  private final Outbound outbound;
  private final RoundMemory memory;
  private final List<List<Bin>> passes;
  private final Workspace[] byThread;

  // What the kernels of a round leave for send.
  private final @Nullable Computed[] byTile;
  private final List<KeptValues> kept = new ArrayList<>();
  private final long[][] hubValues;
  private final long[] popularTotals;

  public Scatter(
      PartitionGroup group,
      BlockSizes sizes,
      EdgeMerger merger,
      Outbound outbound,
      RoundMemory memory) {
    this.merger = merger;
    this.outbound = outbound;
    this.memory = memory;
    identity = group.identity();
    edges = group.external();
    reach = outbound.reach;
    blockVertices = sizes.blockVertices();
    passes = planPasses();
    int mostKeys = edges.targetBlocks().stream().mapToInt(TargetBlock::keyCount).max().orElse(0);
    byThread = new Workspace[outbound.placement.machines().get(outbound.worker).threads()];
    Arrays.setAll(
        byThread,
        _ ->
            new Workspace(
                slots(Math.min(blockVertices, group.edges())),
                slots(Math.max(mostKeys, KeyBlock.MAX_KEYS)),
                new ReadBuffers()));
    byTile = new Computed[edges.tiles()];
    hubValues = new long[Math.ceilDiv(edges.hubs(), blockVertices)][];
    Arrays.setAll(hubValues, _ -> slots(Math.min(edges.hubs(), blockVertices)));
    popularTotals = new long[edges.popularRoutes().size()];
    forgetValues();
  }

  /** A kernel's part: takes the values of all of its partition's vertices. */
  public void scatter(
      EdgePartition partition, Content content, Evaluation evaluation, TaskThread thread) {
    outbound.begin(partition.partition(), content);
    long[] values = byThread[thread.index()].values;
    KeptValues own = memory.forThisRound(partition);
    synchronized (kept) {
      kept.add(own);
    }
    int next = 0;
    for (int number = 0; number < partition.blocks().size(); number++) {
      EdgePartition.Block block = partition.blocks().get(number);
      evaluation.evaluate(number, next, block.endVertex(), values);
      next = block.endVertex();
      SharedLists lists = block.sources().lists();
      if (lists != null) {
        lists.evaluate(values, merger.merger(), byThread[thread.index()].buffers);
      }
      own.put(number, values, block.sources().slots());
      byTile[block.sources().tile()] = new Computed(partition, own, number);
      scatterSkewed(block.sources(), thread);
    }
    // The vertices after the last source.
    evaluation.evaluate(partition.blocks().size(), next, partition.vertices().count(), values);
  }

  /** Sends what was scattered since the last call, if anything was. */
  public void send(TaskThreads threads) throws IOException {
    if (kept.isEmpty()) {
      return;
    }
    RoundMemory.Bins bins =
        memory.bins(passes.stream().mapToInt(Scatter::entriesOf).max().orElse(0));
    for (List<Bin> pass : passes) {
      fillBins(pass, bins, threads);
      threads.forEach(
          pass.size(), (thread, item) -> sendTotals(pass.get(item), bins.values(), thread));
    }
    // Row 0 is no target's.
    threads.forEach(Math.min(1, popularTotals.length - 1), (thread, _) -> sendPopular(thread));
  }

  /** Ends a round's {@link #send}. */
  public void mergeInternal(TaskThreads threads, PreparedExchange.Costs costs) throws IOException {
    if (kept.isEmpty()) {
      return;
    }
    // The partitions take turns, so that threads seldom merge into one at once.
    List<Computed> blocks =
        Arrays.stream(byTile)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Computed::number))
            .toList();
    threads.forEach(
        blocks.size(),
        (thread, item) -> {
          long startNanos = thread.nowNanos();
          Computed computed = blocks.get(item);
          mergeInternal(computed, thread);
          costs.add(computed.partition.partition(), thread.nowNanos() - startNanos);
        });
    forgetValues();
  }

  /** What it holds besides the {@link RoundMemory}. */
  public long bytes() {
    long perThread = (long) byThread[0].values.length + byThread[0].totals.length;
    long hubs = Arrays.stream(hubValues).mapToLong(values -> values.length).sum();
    return Long.BYTES * (byThread.length * perThread + hubs);
  }

  private void forgetValues() {
    kept.forEach(KeptValues::release);
    kept.clear();
    Arrays.fill(byTile, null);
    Arrays.stream(hubValues).forEach(values -> Arrays.fill(values, merger.neutral()));
    Arrays.fill(popularTotals, merger.merger().identity());
  }

  /** Hubs, mirrors and popular targets. */
  private void scatterSkewed(SourceBlock block, TaskThread thread) {
    Workspace own = byThread[thread.index()];
    for (int i = 0; i < block.hubSlots().length; i++) {
      int hub = block.firstHub() + i;
      hubValues[hub / blockVertices][hub % blockVertices] = own.values[block.hubSlots()[i]];
    }
    for (Mirror mirror : block.mirrors()) {
      sendSingle(mirror.routes(), own.values, mirror.slot(), thread);
    }
    for (GroupedRows rows : block.popularRows()) {
      int first = block.firstPopular();
      int count = Math.min(SourceBlock.POPULAR_ROWS, popularTotals.length - first);
      long[] sums = clearTotals(own, count);
      rows.mergeInto(sums, 0, own.values, merger, own.buffers);
      synchronized (popularTotals) {
        for (int row = 0; row < count; row++) {
          popularTotals[first + row] = merger.merger().apply(popularTotals[first + row], sums[row]);
        }
      }
    }
  }

  private static int entriesOf(List<Bin> pass) {
    return pass.getLast().start + pass.getLast().block.binEntries();
  }

  private void fillBins(List<Bin> pass, RoundMemory.Bins into, TaskThreads threads)
      throws IOException {
    if (entriesOf(pass) == 0) {
      return;
    }
    long[] bins = into.values();
    char[] slots = into.slots();
    int[][] tileStarts = new int[pass.size()][];
    threads.forEach(
        pass.size(),
        (_, item) -> {
          Bin bin = pass.get(item);
          tileStarts[item] = bin.block.tileStarts().read(new int[0]);
          bin.block.slots().copyTo(slots, bin.start);
        });
    threads.forEach(
        byTile.length,
        (thread, tile) -> {
          long[] values = valuesOf(byTile[tile], thread);
          for (int i = 0; i < tileStarts.length; i++) {
            int start = pass.get(i).start;
            TargetBlock.bin(
                values, slots, bins, start + tileStarts[i][tile], start + tileStarts[i][tile + 1]);
          }
        });
  }

  private void sendTotals(Bin bin, long[] bins, TaskThread thread) {
    Workspace own = byThread[thread.index()];
    long[] totals = clearTotals(own, bin.block.keyCount());
    bin.block.accumulate(bins, bin.start, merger, totals, own.buffers);
    for (TargetBlock.HubRows each : bin.block.hubRows()) {
      each.rows()
          .mergeInto(totals, each.firstKey(), hubValues[each.hubBlock()], merger, own.buffers);
    }
    int from = 0;
    for (Route route : bin.block.routes()) {
      outbound.send(identity, route, totals, from, thread);
      from += route.values();
    }
    // On a wide cluster a round fills no batch, so the links would be idle until all was summed.
    bin.block
        .routes()
        .forEach(route -> thread.flush(outbound.placement.ownerOf(route.partition())));
  }

  private void sendPopular(TaskThread thread) {
    for (int row = 0; row < popularTotals.length; row++) {
      sendSingle(edges.popularRoutes().get(row), popularTotals, row, thread);
    }
  }

  private void sendSingle(List<Route> routes, long[] values, int index, TaskThread thread) {
    for (Route route : routes) {
      if (reach.includes(route.toSinks())) {
        outbound.send(identity, route, values, index, thread);
      }
    }
  }

  private void mergeInternal(Computed computed, TaskThread thread) {
    int partition = computed.partition.partition();
    long[] values = valuesOf(computed, thread);
    Workspace own = byThread[thread.index()];
    for (EdgePartition.InternalRows each : computed.block().internal()) {
      if (reach.includes(each.toSinks())) {
        int rows = each.targets().length();
        long[] totals = clearTotals(own, rows);
        each.rows().mergeInto(totals, 0, values, merger, own.buffers);
        outbound.local.mergeAt(partition, each.targets().read(own.buffers), totals, 0, rows);
      }
    }
  }

  /** By slot. A block without values belongs to a partition that has left, or sent nothing. */
  private long[] valuesOf(@Nullable Computed computed, TaskThread thread) {
    long[] values = byThread[thread.index()].values;
    if (computed == null) {
      Arrays.fill(values, merger.neutral());
    } else {
      computed.kept.get(computed.number, values, computed.block().sources().slots());
    }
    return values;
  }

  private long[] clearTotals(Workspace own, int count) {
    Arrays.fill(own.totals, 0, count, merger.merger().identity());
    return own.totals;
  }

  /**
   * Cuts the target blocks into passes of about the same size. They are out of the order of their
   * keys, and otherwise on each worker, so that a round keeps all connections evenly busy and
   * threads seldom merge into one partition at once.
   */
  private List<List<Bin>> planPasses() {
    List<TargetBlock> blocks =
        IntStream.range(0, edges.targetBlocks().size())
            .boxed()
            .sorted(Comparator.comparingLong(block -> block * Bits.GOLDEN + identity))
            .map(edges.targetBlocks()::get)
            .filter(block -> reach.includes(block.toSinks()))
            .toList();
    long entries = blocks.stream().mapToLong(TargetBlock::binEntries).sum();
    long share = entries / Math.max(1, Math.ceilDiv(entries, memory.passEntries()));
    List<List<Bin>> planned = new ArrayList<>();
    int start = 0;
    for (TargetBlock block : blocks) {
      if (planned.isEmpty() || start > share) {
        planned.add(new ArrayList<>());
        start = 0;
      }
      planned.getLast().add(new Bin(block, start));
      start += block.binEntries();
    }
    return planned;
  }

  /** An array with at least so many slots, whose length is a power of two. */
  private static long[] slots(long count) {
    return new long[1 << Bits.toHold(Math.max(1, count) - 1)];
  }
}
