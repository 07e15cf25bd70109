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

  private static final double[] NO_WEIGHTS = {};

  /** Takes one piece of {@link GroupedRows}: a range of slots, and the number of its first edge. */
  private interface PieceVisitor {
    void visit(int row, char[] slots, int from, int to, int firstEdge);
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

  /** By tile: the rows that this round has computed, by slot. */
  private final long[] @Nullable [] rowsByTile;

  /** The last round's arrays. A pass that needs their room gets it. */
  private SoftReference<long[] @Nullable []> spare = new SoftReference<>(null);

  /** By hub: its tile and its slot, as {@link #sourceAt} gives them; or -1 if it sends nothing. */
  private final long[] hubs;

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
    rowsByTile = new long[edges.tiles()][];
    hubs = new long[edges.hubs()];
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
      long[] rows = rowsOf(block.sources());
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
            sendSingle(edges.popularRoutes().get(row), popularTotals, row, thread);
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
    Arrays.fill(hubs, -1);
    Arrays.fill(popularTotals, merger.merger().identity());
  }

  private long[] rowsOf(SourceBlock block) {
    long[][] last = spare.get();
    long[] rows = last == null ? null : last[block.tile()];
    if (rows == null) {
      rows = new long[block.slots() * width];
    }
    rowsByTile[block.tile()] = rows;
    return rows;
  }

  private static long sourceAt(int tile, int slot) {
    return ((long) tile << Character.SIZE) | slot;
  }

  /** As {@link SharedLists#evaluate}. */
  private void evaluate(SharedLists lists, long[] rows, ReadBuffers buffers) {
    char[] parents = buffers.chars(lists.parents());
    int root = lists.sources();
    int slots = lists.parents().length();
    Arrays.fill(rows, root * width, slots * width, merger.merger().identity());
    for (int i = 0; i < slots - 1; i++) {
      // The sources, and then the lists from the last.
      int slot = i < root ? i : slots - 1 - (i - root);
      if (parents[slot] != root) {
        merger.merge(rows, parents[slot] * width, rows, slot * width);
      }
    }
  }

  private void scatterSkewed(SourceBlock block, long[] rows, TaskThread thread) {
    for (int i = 0; i < block.hubSlots().length; i++) {
      hubs[block.firstHub() + i] = sourceAt(block.tile(), block.hubSlots()[i]);
    }
    for (Mirror mirror : block.mirrors()) {
      sendSingle(mirror.routes(), rows, mirror.slot(), thread);
    }
    for (GroupedRows popular : block.popularRows()) {
      Pieces pieces = read(popular, byThread[thread.index()].buffers);
      synchronized (popularTotals) {
        mergePieces(pieces, rows, popularTotals, row -> block.firstPopular() + row);
      }
    }
  }

  private void sendSingle(List<Route> along, long[] rows, int row, TaskThread thread) {
    for (Route route : along) {
      if (reachesSinks || !route.toSinks()) {
        routes.send(identity, route, 0, 1, rows, row * width, thread);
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
          mergePieces(pieces, rows, dense.pendingForAll(), row -> targets[row]);
        }
      }
    }
  }

  /** Some {@link GroupedRows} that have been read, so that they can be merged under a lock. */
  private record Pieces(char[] pieces, int[] ends, double[] weights) {
    void forEach(PieceVisitor visitor) {
      for (int length = 1, edge = 0; length < ends.length; length++) {
        for (int at = ends[length - 1]; at < ends[length]; at += 1 + length, edge += length) {
          visitor.visit(pieces[at], pieces, at + 1, at + 1 + length, edge);
        }
      }
    }
  }

  private Pieces read(GroupedRows rows, ReadBuffers buffers) {
    return new Pieces(
        buffers.chars(rows.pieces()),
        rows.ends(),
        weighted ? buffers.doubles(rows.weights()) : NO_WEIGHTS);
  }

  private void mergePieces(Pieces pieces, long[] rows, long[] totals, IntUnaryOperator totalOfRow) {
    pieces.forEach(
        (row, slots, from, to, edge) -> {
          int at = totalOfRow.applyAsInt(row) * width;
          if (!weighted) {
            merger.mergeAll(totals, at, rows, slots, from, to);
            return;
          }
          for (int i = from; i < to; i++) {
            merger.mergeWeighted(
                totals, at, rows, slots[i] * width, pieces.weights[edge + i - from]);
          }
        });
  }

  /** Where one thread sorts a target block's edges by window, and sums them. */
  private final class Workspace {
    final ReadBuffers buffers = new ReadBuffers();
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
      double[] weights = weighted ? buffers.doubles(block.weights()) : NO_WEIGHTS;
      for (int tile = 0; tile < rowsByTile.length; tile++) {
        for (int edge = tileStarts[tile];
            rowsByTile[tile] != null && edge < tileStarts[tile + 1];
            edge++) {
          add(sourceAt(tile, slots[edge]), targets[edge], weights, edge);
        }
      }
      for (TargetBlock.HubRows each : block.hubRows()) {
        Pieces pieces = read(each.rows(), buffers);
        int firstHub = each.hubBlock() * blockVertices;
        pieces.forEach(
            (row, hubSlots, from, to, edge) -> {
              for (int i = from; i < to; i++) {
                long source = hubs[firstHub + hubSlots[i]];
                if (source >= 0) {
                  add(source, each.firstKey() + row, pieces.weights, edge + i - from);
                }
              }
            });
      }
    }

    private void add(long source, int key, double[] weights, int edge) {
      LongList window = windows.get(key >>> windowBits);
      window.add((source << Character.SIZE) | (key & ((1 << windowBits) - 1)));
      if (weighted) {
        window.add(Double.doubleToRawLongBits(weights[edge]));
      }
    }

    private void sum(LongList window, int keys) {
      Arrays.fill(totals, 0, keys * width, merger.merger().identity());
      for (int i = 0; i < window.size(); i++) {
        long edge = window.get(i);
        long[] rows = Objects.requireNonNull(rowsByTile[(int) (edge >>> Integer.SIZE)]);
        int start = (char) (edge >>> Character.SIZE) * width;
        if (weighted) {
          merger.mergeWeighted(
              totals, (char) edge * width, rows, start, Double.longBitsToDouble(window.get(++i)));
        } else {
          merger.merge(totals, (char) edge * width, rows, start);
        }
      }
      window.clear();
    }
  }
}
