package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import tessera.engine.table.NumberTable;
import tessera.engine.table.dense.DensePartition;
import tessera.graph.layout.Combiner;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.LocalGraph;

/** Merges the values that reach a worker along edges into one table's pending version. */
public final class Inbound {
  private final LocalGraph graph;
  private final NumberTable table;
  private final Combiner combiner;

  /** Arrays to unpack into that no thread is using. */
  private final Queue<long[]> spare = new ArrayDeque<>();

  public Inbound(LocalGraph graph, NumberTable table) {
    this.graph = graph;
    this.table = table;
    combiner = new Combiner(table.fold(), false);
  }

  /** Takes a message from just after its prefix. Callable from several threads at once. */
  public void receive(ByteBuffer message) {
    ValueHeader header = ValueHeader.read(message);
    long[] values = borrow(BitPacking.padded(header.count()));
    header.unpack(message, values);
    merge(header, values, 0);
    synchronized (spare) {
      spare.add(values);
    }
  }

  /** Merges the values, from this position on, that the header describes. */
  void merge(ValueHeader header, long[] values, int from) {
    int[] vertices =
        graph.partition(header.partition()).routing().verticesOf(header.groups(), header.channel());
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
  void mergeInternal(int partition, List<GroupedRows> edges, long[] values, Combiner along) {
    DensePartition dense = table.dense(partition);
    for (GroupedRows rows : edges) {
      synchronized (dense) {
        rows.mergeInto(dense.pendingForAll(), values, along);
      }
    }
  }

  private long[] borrow(int length) {
    long[] values;
    synchronized (spare) {
      values = spare.poll();
    }
    return values != null && values.length >= length ? values : new long[length];
  }
}
