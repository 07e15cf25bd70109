package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.core.table.NumberTable;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.dense.DenseValues;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.RoutingTable;

/** Merges the values that reach a worker along edges into one table's pending version. */
public final class Inbound {
  /** By their numbers in messages. */
  static final List<Content> CONTENTS = List.of(Content.values());

  /** A partition with no more blocks of vertices than this stays in the cache. */
  private static final int CACHED_BLOCKS = 4;

  /** Deferred totals are merged into this fraction of a block at a time, to leave them room. */
  private static final int MERGES_PER_BLOCK = 2;

  /** They are merged as soon as there is one for so many vertices, which bounds their memory. */
  private static final int VERTICES_PER_DEFERRED_TOTAL = 2;

  /** For merging one message. */
  private record Buffers(long[] values, ReadBuffers read) {}

  /**
   * Counts the routes on which a partition is sent something in a round, and its own kernel. A
   * route carries one message a round, and changes only if it carried the last round's values. So
   * if as many bring changes as were counted then, no sender has dropped out.
   */
  private static final class Arrivals {
    @Nullable Content content;
    int count;
    int lastCount;

    /** Routes to sinks that join the series in this round. */
    int joining;
  }

  final Histories histories = new Histories();

  private final LocalGraph graph;
  private final NumberTable table;
  private final BlockSizes sizes;
  private final EdgeMerger merger;
  private final boolean addsChanges;

  /** By partition. */
  private final Map<Integer, DeferredTotals> deferred = new ConcurrentSkipListMap<>();

  private final Map<Integer, Arrivals> arrivals = new ConcurrentHashMap<>();

  /** Those that no thread is using. */
  private final Queue<Buffers> spare = new ArrayDeque<>();

  /**
   * For one table in one epoch.
   *
   * @param addsChanges the same on all workers. If false, whole values travel even in a series
   */
  public Inbound(LocalGraph graph, NumberTable table, BlockSizes sizes, boolean addsChanges) {
    this.addsChanges = addsChanges;
    this.sizes = sizes;
    this.graph = graph;
    this.table = table;
    merger = new EdgeMerger(table.merger(), false);
  }

  /**
   * Takes a message of an {@link Outbound} from just after its prefix. Callable from several
   * threads at once.
   */
  public void receive(ByteBuffer message) {
    EdgePartition partition = graph.partition(message.getInt());
    long route = message.getLong();
    count(partition.partition(), CONTENTS.get(message.get()), Reach.BY_NUMBER.get(message.get()));
    int willing = message.getInt();
    if (willing >= 0) {
      histories.noteWilling(willing);
    }
    List<RoutingTable.Entry> entries = partition.routing().entriesOf(route);
    BiFunction<byte[], Integer, Decoder> decoding =
        readCoding(message, partition.partition(), entries.getFirst());
    int count = Objects.checkIndex(message.getChar(), KeyBlock.MAX_KEYS + 1);
    int start = message.arrayOffset() + message.position();
    int vertices = partition.vertices().count();
    if (count > 1
        && entries.getFirst().sparse()
        && vertices > CACHED_BLOCKS * sizes.blockVertices()) {
      int held =
          deferred
              .computeIfAbsent(partition.partition(), _ -> new DeferredTotals())
              .add(
                  entries.getFirst().vertices(),
                  decoding,
                  message.array(),
                  start,
                  message.remaining());
      if (held > vertices / VERTICES_PER_DEFERRED_TOTAL) {
        mergeDeferred(partition.partition());
      }
      return;
    }
    Buffers buffers = borrow();
    decoding.apply(message.array(), start).next(buffers.values, count);
    merge(partition.partition(), entries, buffers.values, 0, count, buffers.read);
    giveBack(buffers);
  }

  private BiFunction<byte[], Integer, Decoder> readCoding(
      ByteBuffer message, int partition, RoutingTable.Entry route) {
    if (message.get() == 0) {
      return Coding.ALL.get(message.get())::decoder;
    }
    Predictor.History history =
        histories.toReceive(partition, route.route(), route.vertices().length(), message.get());
    Predictor predictor = Predictor.read(message);
    Coding coding = Coding.ALL.get(message.get());
    return (bytes, start) -> predictor.adding(coding.decoder(bytes, start), history);
  }

  private void mergeDeferred(int partition) {
    DeferredTotals totals = deferred.get(partition);
    if (totals != null && !totals.isEmpty()) {
      DensePartition dense = table.dense(partition);
      synchronized (dense) {
        int values = Math.ceilDiv(sizes.blockVertices(), MERGES_PER_BLOCK);
        totals.mergeInto(dense.pendingValues(), (int) dense.size(), values, merger);
      }
    }
  }

  /** Once all has arrived at a partition: merges what was deferred. */
  public void finish(int partition) {
    mergeDeferred(partition);
    checkArrivals(partition);
  }

  /** Callable from any thread. */
  public long bytes() {
    return deferred.values().stream().mapToLong(DeferredTotals::bytes).sum();
  }

  boolean addsChanges() {
    return addsChanges;
  }

  /** Notes one arrival at a partition. Changes begin from the last round's totals. */
  void count(int partition, Content content, Reach reach) {
    Arrivals seen = arrivals.computeIfAbsent(partition, _ -> new Arrivals());
    synchronized (seen) {
      if (seen.content != null && seen.content != content) {
        throw misuse();
      }
      expectWrites(partition, reach);
      if (seen.content == null && content == Content.CHANGES && addsChanges) {
        table.dense(partition).addFrozen();
      }
      seen.content = content;
      seen.count += reach == Reach.SINKS ? 0 : 1;
      seen.joining += reach == Reach.SINKS ? 1 : 0;
    }
  }

  /** Must precede the merging of values that have this reach. */
  void expectWrites(int partition, Reach reach) {
    table.dense(partition).expectWrites(reach == Reach.SOURCES);
  }

  /** For a round whose result would depend on whether changes or whole values travel. */
  public IllegalStateException misuse() {
    return new IllegalStateException(
        ("in a round that calls sendChanges on \"%s\", the kernel of every partition must call it"
                + " once, with the same scope, and nothing else may write to that table or keep it;"
                + " otherwise use sendAlong")
            .formatted(table.name()));
  }

  /** Checks what a partition was sent in this round, if anything, and starts counting anew. */
  private void checkArrivals(int partition) {
    Arrivals seen = arrivals.computeIfAbsent(partition, _ -> new Arrivals());
    synchronized (seen) {
      Content content = seen.content;
      boolean inSeries = content == Content.WHOLE || content == Content.CHANGES;
      if ((content == Content.CHANGES && seen.count != seen.lastCount)
          || (inSeries && table.hasSingleWrites(partition))) {
        throw misuse();
      }
      seen.content = null;
      seen.lastCount = seen.count + seen.joining;
      seen.count = 0;
      seen.joining = 0;
    }
  }

  /** Merges the values of a route from this worker, which begin at this position. */
  void merge(int partition, long route, long[] values, int from, int count) {
    Buffers buffers = borrow();
    List<RoutingTable.Entry> entries = graph.partition(partition).routing().entriesOf(route);
    merge(partition, entries, values, from, count, buffers.read);
    giveBack(buffers);
  }

  /** Merges {@code values[from + i]} into the vertex whose index is {@code vertices[i]}. */
  void mergeAt(int partition, int[] vertices, long[] values, int from, int count) {
    DensePartition dense = table.dense(partition);
    synchronized (dense) {
      merger.mergeAll(values, from, count, vertices, 0, dense.pendingValues());
    }
  }

  private void merge(
      int partition,
      List<RoutingTable.Entry> entries,
      long[] values,
      int from,
      int count,
      ReadBuffers buffers) {
    if (count > 1) {
      mergeAt(partition, buffers.ints(entries.getFirst().vertices()), values, from, count);
      return;
    }
    DensePartition dense = table.dense(partition);
    for (RoutingTable.Entry entry : entries) {
      int[] vertices = buffers.ints(entry.vertices());
      synchronized (dense) {
        DenseValues pending = dense.pendingValues();
        for (int i = 0; i < entry.vertices().length(); i++) {
          int at = pending.positionOf(vertices[i]);
          pending.array()[at] = merger.merger().apply(pending.array()[at], values[from]);
        }
      }
    }
  }

  private synchronized Buffers borrow() {
    return spare.isEmpty()
        ? new Buffers(new long[KeyBlock.MAX_KEYS], new ReadBuffers())
        : spare.remove();
  }

  private synchronized void giveBack(Buffers buffers) {
    spare.add(buffers);
  }
}
