package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tessera.core.table.NumberTable;
import tessera.core.table.dense.DensePartition;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeFold;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.LocalGraph;

/** Merges the values that reach a worker along edges into one table's pending version. */
public final class Inbound {
  /**
   * A sender with totals for under one vertex in so many has them deferred. Denser totals gain
   * little by it, and would take much memory.
   */
  private static final int SPARSE = 2;

  /** Unless the partition has no more blocks of vertices than this, and so stays in the cache. */
  private static final int CACHED_BLOCKS = 4;

  /** Deferred totals are merged into this fraction of a block at a time, to leave them room. */
  private static final int MERGES_PER_BLOCK = 2;

  /** One group's totals for one partition, from one of a round's sends to the table. */
  private record Sender(int partition, long group, int ordinal) {}

  private final LocalGraph graph;
  private final NumberTable table;
  private final BlockSizes sizes;
  private final EdgeFold combiner;

  /** By partition. */
  private final Map<Integer, DeferredTotals> deferred = new ConcurrentSkipListMap<>();

  /** See {@link PredictiveCoding}. */
  private final Map<Sender, char[]> histories = new ConcurrentHashMap<>();

  /** Counted as they are made: there are thousands, and {@link #bytes} is called often. */
  private final AtomicLong historyBytes = new AtomicLong();

  /** Arrays to unpack into that no thread is using. */
  private final Queue<long[]> spare = new ArrayDeque<>();

  public Inbound(LocalGraph graph, NumberTable table, BlockSizes sizes) {
    this.sizes = sizes;
    this.graph = graph;
    this.table = table;
    combiner = new EdgeFold(table.fold(), false);
  }

  /** Whether a sender's totals for so many of a partition's vertices wait for {@link #finish}. */
  public static boolean defers(double keys, double vertices, BlockSizes sizes) {
    return keys * SPARSE < vertices && vertices > CACHED_BLOCKS * sizes.blockVertices();
  }

  /** Takes a message from just after its prefix. Callable from several threads at once. */
  public void receive(ByteBuffer message) {
    ValueHeader header = ValueHeader.read(message);
    int[] vertices = verticesOf(header);
    PackedValues packed =
        new PackedValues(
            header,
            historyOf(header, vertices.length),
            message.array(),
            message.arrayOffset() + message.position());
    int all = graph.partition(header.partition()).vertices().count();
    if (header.channel() == ExternalEdges.TOTALS && defers(vertices.length, all, sizes)) {
      deferred
          .computeIfAbsent(header.partition(), _ -> new DeferredTotals())
          .add(vertices, packed, message.remaining());
      return;
    }
    long[] values = borrow(BitPacking.padded(header.count()));
    packed.unpack(values, header.count());
    merge(header, values, 0);
    synchronized (spare) {
      spare.add(values);
    }
  }

  /** Merges what was deferred for a partition, once all of a round's messages have come. */
  public void finish(int partition) {
    DeferredTotals totals = deferred.get(partition);
    if (totals != null && !totals.isEmpty()) {
      DensePartition dense = table.dense(partition);
      synchronized (dense) {
        int vertices = Math.ceilDiv(sizes.blockVertices(), MERGES_PER_BLOCK);
        totals.mergeInto(dense.pendingForAll(), vertices, combiner);
      }
    }
  }

  /** Callable from any thread. */
  public long bytes() {
    return deferred.values().stream().mapToLong(DeferredTotals::bytes).sum() + historyBytes.get();
  }

  /** Merges the values, from this position on, that the header describes. */
  void merge(ValueHeader header, long[] values, int from) {
    int[] vertices = verticesOf(header);
    DensePartition dense = table.dense(header.partition());
    synchronized (dense) {
      long[] pending = dense.pendingForAll();
      if (header.channel() == ExternalEdges.TOTALS) {
        combiner.mergeAll(values, from, header.count(), vertices, header.firstKey(), pending);
      } else {
        for (int vertex : vertices) {
          pending[vertex] = combiner.fold().apply(pending[vertex], values[from]);
        }
      }
    }
  }

  /** Merges a block's values along its internal edges. */
  void mergeInternal(int partition, List<GroupedRows> edges, long[] values, EdgeFold along) {
    DensePartition dense = table.dense(partition);
    for (GroupedRows rows : edges) {
      synchronized (dense) {
        rows.mergeInto(dense.pendingForAll(), values, along);
      }
    }
  }

  private char @Nullable [] historyOf(ValueHeader header, int keys) {
    if (header.coding() == ValueHeader.Coding.PLAIN) {
      return null;
    }
    Sender sender = new Sender(header.partition(), header.group(), header.ordinal());
    return histories.computeIfAbsent(sender, _ -> newHistory(keys));
  }

  private char[] newHistory(int keys) {
    historyBytes.addAndGet((long) Character.BYTES * keys);
    return new char[keys];
  }

  private int[] verticesOf(ValueHeader header) {
    return graph
        .partition(header.partition())
        .routing()
        .verticesOf(header.group(), header.channel());
  }

  private long[] borrow(int length) {
    long[] values;
    synchronized (spare) {
      values = spare.poll();
    }
    return values != null && values.length >= length ? values : new long[length];
  }
}
