package tessera.graph.exchange;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.RowMerger;
import tessera.graph.Graph;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.SharedLists;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;

/**
 * As {@link Scatter}, and over the same layout, for a row from each source. A row fills a cache
 * line or more, so bins would save no misses. The kernels' rows stay where they were computed, and
 * each target block gathers them, for one <em>window</em> of its keys at a time.
 */
public final class RowScatter {
  /** The totals of a window stay in a core's own cache. */
  private static final int WINDOW_LONGS = 32 << 10;

  /**
   * Where the sources' rows begin in their array. In a large one, that is the start of a cache
   * line.
   */
  public static final int FIRST_ROW = 6;

  private interface EdgeVisitor {
    void visit(int row, int slot, double weight);
  }

  private final long identity;
  private final ExternalEdges edges;
  private final boolean reachesSinks;
  private final int blockVertices;
  private final boolean weighted;
  private final RowRoutes routes;
  private final RowMerger merger;
  private final int width;
  private final int windowBits;
  private final Workspace[] byThread;

  /**
   * By tile: the rows that this round has computed, by slot. Then copies of those of the hubs, by
   * their blocks.
   */
  private final long[] @Nullable [] rowsByTile;

  /** The last round's arrays. A pass that needs their room gets it. */
  private SoftReference<long[] @Nullable []> spare = new SoftReference<>(null);

  private final boolean[] hubSends;
  private final long[] popularTotals;
  private volatile boolean hasValues;
  private volatile long bytes;

  public RowScatter(
      PartitionGroup group,
      Graph.Scope scope,
      BlockSizes sizes,
      boolean weighted,
      RowRoutes routes) {
    this.weighted = weighted;
    this.routes = routes;
    identity = group.identity();
    edges = group.external();
    reachesSinks = scope == Graph.Scope.ALL_VERTICES;
    blockVertices = sizes.blockVertices();
    merger = routes.merger;
    width = merger.width();
    windowBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(WINDOW_LONGS / width));
    byThread = new Workspace[routes.threads];
    Arrays.setAll(byThread, _ -> new Workspace());
    rowsByTile = new long[edges.tiles() + Math.ceilDiv(edges.hubs(), blockVertices)][];
    hubSends = new boolean[edges.hubs()];
    popularTotals = new long[edges.popularRoutes().size() * width];
    forgetValues();
  }

  /** A kernel's part: takes the rows of all of its partition's vertices. */
  public void scatter(EdgePartition partition, Scatter.Evaluation evaluation, TaskThread thread) {
    hasValues = true;
    ReadBuffers buffers = byThread[thread.index()].buffers;
    int next = 0;
    for (int number = 0; number < partition.blocks().size(); number++) {
      EdgePartition.Block block = partition.blocks().get(number);
      long[] rows = rowsOf(block.sources().tile(), block.sources().slots());
      evaluation.evaluate(number, next, block.endVertex(), rows);
      next = block.endVertex();
      SharedLists lists = block.sources().lists();
      if (lists != null) {
        evaluate(lists, rows, buffers);
      }
      scatterSkewed(block.sources(), rows, thread);
      mergeInternal(routes.table.dense(partition.partition()), block, rows, thread);
    }
    evaluation.evaluate(partition.blocks().size(), next, partition.vertices().count(), new long[0]);
  }

  /** Sends what was scattered since the last call, if anything was. */
  public void send(TaskThreads threads) throws IOException {
    if (!hasValues) {
      return;
    }
    List<TargetBlock> blocks = new ArrayList<>(edges.targetBlocks());
    blocks.removeIf(block -> block.toSinks() && !reachesSinks);
    // So that all connections are evenly busy.
    Collections.shuffle(blocks, new SplittableRandom(identity));
    threads.forEach(
        blocks.size(),
        (thread, item) -> byThread[thread.index()].sendTotals(blocks.get(item), thread));
    // Row 0 is no target's.
    threads.forEach(
        Math.min(1, edges.popularRoutes().size() - 1),
        (thread, _) -> {
          for (int row = 0; row < edges.popularRoutes().size(); row++) {
            sendSingle(edges.popularRoutes().get(row), popularTotals, row * width, thread);
          }
        });
    spare = new SoftReference<>(rowsByTile.clone());
    bytes =
        Arrays.stream(rowsByTile)
            .mapToLong(rows -> rows == null ? 0 : (long) Long.BYTES * rows.length)
            .sum();
    forgetValues();
  }

  /** Roughly; callable from any thread. */
  public long bytes() {
    return bytes;
  }

  private void forgetValues() {
    hasValues = false;
    Arrays.fill(rowsByTile, null);
    Arrays.fill(hubSends, false);
    Arrays.fill(popularTotals, merger.merger().identity());
  }

  private long[] rowsOf(int tile, int slots) {
    long[] rows = rowsByTile[tile];
    if (rows == null) {
      long[][] last = spare.get();
      rows = last != null && last[tile] != null ? last[tile] : new long[rowAt(slots)];
      rowsByTile[tile] = rows;
    }
    return rows;
  }

  private int rowAt(int slot) {
    return FIRST_ROW + slot * width;
  }

  private static long sourceAt(int tile, int slot) {
    return ((long) tile << Character.SIZE) | slot;
  }

  /** As {@link SharedLists#evaluate}. */
  private void evaluate(SharedLists lists, long[] rows, ReadBuffers buffers) {
    char[] parents = buffers.chars(lists.parents());
    int root = lists.sources();
    int slots = lists.parents().length();
    Arrays.fill(rows, rowAt(root), rowAt(slots), merger.merger().identity());
    for (int i = 0; i < slots - 1; i++) {
      // The sources, and then the lists from the last.
      int slot = i < root ? i : slots - 1 - (i - root);
      if (parents[slot] != root) {
        merger.merge(rows, rowAt(parents[slot]), rows, rowAt(slot));
      }
    }
  }

  private void scatterSkewed(SourceBlock block, long[] rows, TaskThread thread) {
    for (int i = 0; i < block.hubSlots().length; i++) {
      int hub = block.firstHub() + i;
      synchronized (hubSends) {
        long[] copies =
            rowsOf(edges.tiles() + hub / blockVertices, Math.min(edges.hubs(), blockVertices));
        System.arraycopy(
            rows, rowAt(block.hubSlots()[i]), copies, rowAt(hub % blockVertices), width);
        hubSends[hub] = true;
      }
    }
    for (Mirror mirror : block.mirrors()) {
      sendSingle(mirror.routes(), rows, rowAt(mirror.slot()), thread);
    }
    for (GroupedRows popular : block.popularRows()) {
      Pieces pieces = read(popular, byThread[thread.index()].buffers);
      synchronized (popularTotals) {
        byThread[thread.index()].mergePieces(
            pieces, rows, popularTotals, row -> block.firstPopular() + row);
      }
    }
  }

  private void sendSingle(List<Route> along, long[] rows, int at, TaskThread thread) {
    for (Route route : along) {
      if (reachesSinks || !route.toSinks()) {
        routes.send(identity, route, 0, 1, rows, at, thread);
      }
    }
  }

  private void mergeInternal(
      DensePartition dense, EdgePartition.Block block, long[] rows, TaskThread thread) {
    ReadBuffers buffers = byThread[thread.index()].buffers;
    for (EdgePartition.InternalRows each : block.internal()) {
      if (reachesSinks || !each.toSinks()) {
        thread.checkAborted();
        int[] targets = each.targets().read(buffers);
        Pieces pieces = read(each.rows(), buffers);

        synchronized (dense) {
          routes.warm(dense.pendingForAll(), targets, 0, each.targets().length());
          byThread[thread.index()].mergePieces(
              pieces, rows, dense.pendingForAll(), row -> targets[row]);
        }
      }
    }
  }

  /** Some {@link GroupedRows} that have been read, so that they can be merged under a lock. */
  private record Pieces(char[] pieces, int[] ends, double @Nullable [] weights) {
    void forEach(EdgeVisitor visitor) {
      for (int length = 1, edge = 0; length < ends.length; length++) {
        for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
          for (int i = 1; i <= length; i++) {
            visitor.visit(pieces[at], pieces[at + i], weights == null ? 1 : weights[edge++]);
          }
        }
      }
    }
  }

  private Pieces read(GroupedRows rows, ReadBuffers buffers) {
    return new Pieces(
        buffers.chars(rows.pieces()),
        rows.ends(),
        weighted ? buffers.doubles(rows.weights()) : null);
  }

  /** Where one thread sorts a target block's edges by window, and sums them. */
  private final class Workspace {
    final ReadBuffers buffers = new ReadBuffers();
    private final RowBatch batch = new RowBatch(merger, weighted);

    private final long[] totals = new long[width << windowBits];

    /**
     * For each edge, its source and below that its key's number; then its weight, if it has one.
     */
    private final List<LongList> windows = new ArrayList<>();

    void sendTotals(TargetBlock block, TaskThread thread) {
      int keys = block.keyCount();
      while (windows.size() << windowBits < keys) {
        windows.add(new LongList());
      }
      sortEdges(block);
      int key = 0;
      for (Route route : block.routes()) {
        for (int done = 0, count; done < route.values(); done += count, key += count) {
          int place = key & ((1 << windowBits) - 1);
          if (place == 0) {
            thread.checkAborted();
            sum(windows.get(key >>> windowBits), Math.min(keys - key, 1 << windowBits));
          }
          count = Math.min(route.values() - done, (1 << windowBits) - place);
          routes.send(identity, route, done, count, totals, place * width, thread);
        }
      }
    }

    private void sortEdges(TargetBlock block) {
      int[] tileStarts = block.tileStarts().read(new int[0]);
      char[] slots = block.slots().read(new char[0]);
      char[] targets = buffers.chars(block.targets());
      double[] weights = weighted ? buffers.doubles(block.weights()) : null;
      for (int tile = 0; tile < edges.tiles(); tile++) {
        for (int edge = tileStarts[tile];
            rowsByTile[tile] != null && edge < tileStarts[tile + 1];
            edge++) {
          add(sourceAt(tile, slots[edge]), targets[edge], weights == null ? 1 : weights[edge]);
        }
      }
      for (TargetBlock.HubRows each : block.hubRows()) {
        int tile = edges.tiles() + each.hubBlock();
        read(each.rows(), buffers)
            .forEach(
                (row, slot, weight) -> {
                  if (hubSends[each.hubBlock() * blockVertices + slot]) {
                    add(sourceAt(tile, slot), each.firstKey() + row, weight);
                  }
                });
      }
    }

    private void add(long source, int key, double weight) {
      LongList window = windows.get(key >>> windowBits);
      window.add((source << Character.SIZE) | (key & ((1 << windowBits) - 1)));
      if (weighted) {
        window.add(Double.doubleToRawLongBits(weight));
      }
    }

    private void sum(LongList window, int keys) {
      Arrays.fill(totals, 0, keys * width, merger.merger().identity());
      long[] rows = totals;
      for (int i = 0, tile = -1; i < window.size(); i++) {
        long edge = window.get(i);
        if (tile != edge >>> Integer.SIZE) {
          batch.flush(totals, rows);
          tile = (int) (edge >>> Integer.SIZE);
          rows = Objects.requireNonNull(rowsByTile[tile]);
        }
        double weight = weighted ? Double.longBitsToDouble(window.get(++i)) : 1;
        batch.add(
            totals, (char) edge * width, rows, rowAt((char) (edge >>> Character.SIZE)), weight);
      }
      batch.flush(totals, rows);
      window.clear();
    }

    void mergePieces(Pieces pieces, long[] rows, long[] into, IntUnaryOperator totalOfRow) {
      if (!weighted && merger.addsWholeLines()) {
        char[] all = pieces.pieces;
        for (int length = 1; length < pieces.ends.length; length++) {
          for (int at = pieces.ends[length - 1]; at < pieces.ends[length]; at += 1 + length) {
            merger.addAll(
                into,
                totalOfRow.applyAsInt(all[at]) * width,
                rows,
                FIRST_ROW,
                all,
                at + 1,
                at + 1 + length);
          }
        }
        return;
      }
      pieces.forEach(
          (row, slot, weight) ->
              batch.add(into, totalOfRow.applyAsInt(row) * width, rows, rowAt(slot), weight));
      batch.flush(into, rows);
    }
  }
}
