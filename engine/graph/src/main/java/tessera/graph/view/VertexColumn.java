package tessera.graph.view;

import org.jspecify.annotations.Nullable;
import tessera.core.kernel.view.KernelRun;
import tessera.core.table.NumberTable;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.dense.DenseValues;
import tessera.core.table.dense.KeySubset;
import tessera.core.table.primitive.Merger;

/** One partition of a table on vertices, as a kernel reads and updates it by vertex index. */
final class VertexColumn {
  private static final int BATCH = 256;

  private final KernelRun run;
  private final NumberTable table;

  private final Merger merger;
  private final long[] frozen;
  private final @Nullable KeySubset subset;
  private int[] vertices = new int[0];
  private long[] updates = new long[0];
  private int batched;
  private long batchMagnitude;

  VertexColumn(NumberTable table, KernelRun run, boolean sourcesOnly) {
    this.run = run;
    this.table = table;

    merger = table.merger();
    DenseValues values = run.frozenValues(table, sourcesOnly);
    frozen = values.array();
    subset = values.subset();
  }

  Merger merger() {
    return merger;
  }

  /** The vertex's position in the subset is worked out if it is negative. */
  long get(int vertex, int position) {
    return frozen[subset == null ? vertex : position < 0 ? subset.positionOf(vertex) : position];
  }

  /** Merges the first few values, of which there is at least one, and sends them as one update. */
  void update(int vertex, double[] values, int count) {
    long merged = merger.toBits(values[0]);
    long sent = Math.abs(merged);
    for (int i = 1; i < count; i++) {
      long bits = merger.toBits(values[i]);
      merged = merger.apply(merged, bits);
      sent = Merger.addMagnitudes(sent, Math.abs(bits));
    }
    add(vertex, merged, sent);
  }

  void update(int vertex, long bits) {
    add(vertex, bits, Math.abs(bits));
  }

  private void add(int vertex, long bits, long sent) {
    if (batched == vertices.length) {
      flush();
      if (vertices.length == 0) {
        vertices = new int[BATCH];
        updates = new long[BATCH];
      }
    }
    vertices[batched] = vertex;
    updates[batched++] = bits;
    batchMagnitude = Merger.addMagnitudes(batchMagnitude, sent);
  }

  /** Merges the updates that have been batched. */
  void flush() {
    if (batched == 0) {
      return;
    }
    run.beginFlush();
    DensePartition dense = table.dense(run.partition());
    synchronized (dense) {
      for (int i = 0; i < batched; i++) {
        dense.mergeAt(vertices[i], updates[i]);
      }
    }
    run.endFlush();
    batched = 0;
    addMagnitude(batchMagnitude);
    batchMagnitude = 0;
  }

  /** Counts what was sent towards the bound of an exact sum. */
  void addMagnitude(long magnitude) {
    if (merger.isExact()) {
      table.addMagnitude(magnitude);
    }
  }
}
