package tessera.graph.view;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tessera.api.RowTable;
import tessera.core.kernel.view.KernelRun;
import tessera.core.kernel.view.RowView;
import tessera.core.table.NumberTable;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;
import tessera.core.table.primitive.RowMerger;
import tessera.graph.Graph;
import tessera.graph.exchange.RowScatter;
import tessera.graph.layout.Vertices;

/** One partition of a table of rows on vertices, as a kernel uses it by vertex index. */
final class VertexRows<A> {
  private static final int WARMED_VERTICES = 512;

  private final RowTable<A> handle;
  private final Vertices vertices;
  private final KernelRun run;
  private final NumberTable table;
  private final long[] frozen;
  private final RowFormat<A> format;
  private final Merger merger;
  private final long[] bits;

  /** By element, in an exact sum: the summed magnitudes of the updates to own vertices. */
  private final long[] magnitudes;

  /** The rows of the sources before this vertex have been loaded. */
  private int warmedTo;

  long warmed;

  VertexRows(RowTable<A> handle, Vertices vertices, KernelRun run) {
    this.vertices = vertices;
    this.handle = handle;
    this.run = run;
    table = run.tables().numbers(handle);
    frozen = run.frozen(table);
    format = table.format();
    merger = format.merger();
    bits = new long[format.width()];
    magnitudes = new long[merger.isExact() ? bits.length : 0];
  }

  void get(int vertex, A into) {
    RowView.checkRow(handle, into);
    if (vertex >= warmedTo) {
      warmSources(vertex);
    }
    format.fromBits(frozen, vertex * bits.length, into, 1);
  }

  /** A visit of only the sources leaves gaps, over which the processor does not fetch ahead. */
  private void warmSources(int from) {
    warmedTo = Math.min(vertices.count(), from + WARMED_VERTICES);
    RowMerger rows = new RowMerger(merger, bits.length);
    long seen = 0;
    for (int first = from & -Long.SIZE; first < warmedTo; first += Long.SIZE) {
      for (long rest = vertices.withEdges(first, from, warmedTo); rest != 0; rest &= rest - 1) {
        seen += rows.warm(frozen, (first + Long.numberOfTrailingZeros(rest)) * bits.length);
      }
    }
    warmed = seen;
  }

  void update(int vertex, A row) {
    RowView.checkRow(handle, row);
    format.toBits(row, 0, bits, 0);
    run.requireOwner();
    for (int i = 0; i < magnitudes.length; i++) {
      magnitudes[i] = Merger.addMagnitudes(magnitudes[i], Math.abs(bits[i]));
    }
    run.beginFlush();
    DensePartition dense = table.dense(run.partition());
    synchronized (dense) {
      dense.mergeRow(vertex, bits, 0);
    }
    run.endFlush();
  }

  void close() {
    table.addMagnitudes(magnitudes);
  }

  /** The rows that one call of {@code sendAlong} sends. */
  final class Sending {
    private final BiConsumer<Graph.Vertex, A> value;
    private final boolean weighted;
    private final A zeros = format.newRows(1);
    private final A row = format.newRows(1);

    /** By element, in an exact sum: the summed magnitudes of what the edges carry. */
    private final long[] carried = new long[magnitudes.length];

    Sending(BiConsumer<Graph.Vertex, A> value, boolean weighted) {
      this.value = value;
      this.weighted = weighted;
    }

    void visit(Graph.Vertex vertex) {
      System.arraycopy(zeros, 0, row, 0, format.length());
      value.accept(vertex, row);
    }

    void evaluate(Graph.Vertex source, long[] values, int slot) {
      visit(source);
      int at = RowScatter.FIRST_ROW + slot * bits.length;
      if (weighted) {
        format.toUnweighted(row, values, at);
        for (int i = 0; i < carried.length; i++) {
          long units = merger.toBits(Double.longBitsToDouble(values[at + i]) * source.outWeight());
          carried[i] = Merger.addMagnitudes(carried[i], Math.abs(units));
        }
      } else {
        format.toBits(row, 0, values, at);
        long degree = source.outDegree();
        for (int i = 0; i < carried.length; i++) {
          carried[i] =
              Merger.addMagnitudes(carried[i], SourceBatch.magnitudeOf(values[at + i], degree));
        }
      }
    }

    /** Counts what was carried towards the bound, and reports it as {@link SourceBatch} does. */
    void finish(Consumer<double[]> sent) {
      table.addMagnitudes(carried);
      if (merger.isExact() && Arrays.stream(carried).noneMatch(merger::exceeds)) {
        for (long half : new long[] {-1L << Integer.SIZE, -1L >>> Integer.SIZE}) {
          sent.accept(
              Arrays.stream(carried).mapToDouble(each -> merger.toDouble(each & half)).toArray());
        }
      }
    }
  }
}
