package tessera.graph.view;

import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.DoubleTable;
import tessera.api.IntRows;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.RowTable;
import tessera.api.Table;
import tessera.core.input.LocalFile;
import tessera.core.input.ScratchSpace;
import tessera.core.kernel.view.KernelRun;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.graph.exchange.Changes;
import tessera.graph.exchange.Content;
import tessera.graph.exchange.Reach;
import tessera.graph.exchange.Scatter;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.Vertices;
import tessera.graph.rows.RowCursor;
import tessera.graph.saved.Import;

/** One partition's vertices and edges, as one run of a kernel sees them. */
final class GraphView implements Graph.View, Import.Rows, ScratchSpace {
  /**
   * Vertices are visited so many at a time. Short calls let the compiler replace the loop early in
   * the first round, and an epoch can end between them.
   */
  private static final int BATCH = 2048;

  /** Computes what some vertices send. */
  @FunctionalInterface
  private interface Evaluation {
    /** Visits a range of vertices, gives its sources consecutive slots, and counts those. */
    int evaluate(int from, int to, long[] values, int firstSlot);
  }

  private final GraphViews views;
  private final Graph graph;
  private final EdgePartition partition;
  private final Vertices vertices;
  private final KernelRun run;
  private final int[] sendsByTable;
  private final VertexIds ids;

  GraphView(GraphViews views, Graph graph, EdgePartition partition, KernelRun run, VertexIds ids) {
    this.ids = ids;
    this.views = views;
    this.graph = graph;
    this.partition = partition;
    this.run = run;
    vertices = partition.vertices();
    sendsByTable = new int[run.tables().all().size()];
  }

  @Override
  public void forEachVertex(Graph.Scope scope, Consumer<Graph.Vertex> visitor) {
    try (VertexCursor cursor = cursor(scope)) {
      for (int from = 0; from < vertices.count(); from += BATCH) {
        run.thread().checkAborted();
        int to = Math.min(vertices.count(), from + BATCH);
        if (scope == Graph.Scope.SOURCES) {
          visitSources(cursor, visitor, from, to);
        } else {
          visit(cursor, visitor, from, to);
        }
      }
    }
  }

  @Override
  public RowCursor rows() throws IOException {
    run.requireOwner();
    return views.rowsOf(run.partition()).open(run.thread());
  }

  @Override
  public LocalFile derivedFile() {
    run.requireOwner();
    return views.local.derivedFile();
  }

  @Override
  public long bufferBytes() {
    return views.bufferBytes();
  }

  @Override
  public VertexIds ids() {
    return ids;
  }

  @Override
  public int size() {
    return vertices.count();
  }

  @Override
  public int indexOf(long id) {
    return vertices.indexOf(id);
  }

  @Override
  public IntToDoubleFunction valuesOf(DoubleTable table) {
    try (VertexCursor cursor = cursor(Graph.Scope.ALL_VERTICES)) {
      VertexColumn column = cursor.column(table);
      return index -> column.merger().toDouble(column.get(index, -1));
    }
  }

  @Override
  public long idAt(int index) {
    return vertices.id(index);
  }

  @Override
  public void forEachEdge(long id, Graph.EdgeVisitor visitor) {
    int vertex = vertices.indexOf(id);
    if (vertex < 0) {
      throw new IllegalArgumentException(
          Long.toUnsignedString(id) + " is not a vertex of partition " + run.partition());
    }
    run.requireOwner();
    partition.forEachEdge(vertex, visitor);
  }

  @Override
  public long outDegreeAt(int index) {
    return vertices.outDegree(index);
  }

  @Override
  public long targetAt(int index, long position) {
    return followed().target(index, position);
  }

  @Override
  public double weightAt(int index, long position) {
    return followed().weight(index, position);
  }

  @Override
  public void copyEdges(int index, long[] targets, double[] weights, int at) {
    run.thread().checkAborted();
    followed().copyEdges(index, targets, weights, at);
  }

  @Override
  public void sendAlong(LongTable table, Graph.Scope scope, ToLongFunction<Graph.Vertex> value) {
    try (VertexCursor cursor = cursor(scope)) {
      var _ = cursor.column(table);
      send(
          table,
          scope,
          false,
          cursor,
          (from, to, values, firstSlot) ->
              evaluateSources(cursor, value, from, to, values, firstSlot),
          sink -> {
            var _ = value.applyAsLong(sink);
          });
    }
  }

  @Override
  public void sendAlong(
      DoubleTable table,
      Graph.Scope scope,
      ToDoubleFunction<Graph.Vertex> value,
      DoubleConsumer sent) {
    sendDoubles(table, scope, false, value, sent);
  }

  @Override
  public <A> void sendAlong(
      RowTable<A> table,
      Graph.Scope scope,
      BiConsumer<Graph.Vertex, A> value,
      Consumer<double[]> sent) {
    try (VertexCursor cursor = cursor(scope)) {
      boolean weighted = vertices.hasWeights() && !(table instanceof IntRows);
      VertexRows<A>.Sending rows = cursor.rows(table).new Sending(value, weighted);
      Scatter.Evaluation evaluation =
          inBatches(
              scope,
              cursor,
              (from, to, values, firstSlot) -> {
                int[] slot = {firstSlot};
                visitSources(cursor, source -> rows.evaluate(source, values, slot[0]++), from, to);
                return slot[0] - firstSlot;
              },
              rows::visit);
      run.beginFlush();
      views
          .rowScatter(table, sendsByTable[table.index()]++, scope, partition, weighted)
          .scatter(partition, evaluation, run.thread());
      rows.finish(sent);
      run.endFlush();
    }
  }

  @Override
  public void sendChanges(
      DoubleTable table,
      Graph.Scope scope,
      ToDoubleFunction<Graph.Vertex> value,
      DoubleConsumer sent) {
    if (!(table.merge() instanceof Merge.ExactSum) || table.lifetime() != Lifetime.ROUND) {
      throw new IllegalArgumentException(
          "sendChanges needs a table with Merge.exactSum and Lifetime.ROUND; use sendAlong for \"%s\""
              .formatted(table.name()));
    }
    sendDoubles(table, scope, true, value, sent);
  }

  private void sendDoubles(
      DoubleTable table,
      Graph.Scope scope,
      boolean asChanges,
      ToDoubleFunction<Graph.Vertex> value,
      DoubleConsumer sent) {
    try (VertexCursor cursor = cursor(scope)) {
      VertexColumn target = cursor.column(table);
      SourceBatch batch =
          new SourceBatch(vertices, target.merger(), Math.min(BATCH, vertices.count()));
      send(
          table,
          scope,
          asChanges,
          cursor,
          (from, to, values, firstSlot) -> {
            int sources = batch.evaluate(cursor, value, from, to, values, firstSlot);
            target.addMagnitude(batch.magnitude());
            batch.reportMagnitude(sent);
            return sources;
          },
          sink -> {
            var _ = value.applyAsDouble(sink);
          });
    }
  }

  private Scatter.Evaluation inBatches(
      Graph.Scope scope, VertexCursor cursor, Evaluation sources, Consumer<Graph.Vertex> sinks) {
    if (!graph.input().use().sendsAlong()) {
      throw new IllegalStateException(
          "sending along edges needs GraphInput.Use.SEND_ALONG or BOTH");
    }
    return (_, first, end, values) -> {
      int slot = 0;
      for (int from = first; from < end; from += BATCH) {
        run.thread().checkAborted();
        int to = Math.min(end, from + BATCH);
        slot += sources.evaluate(from, to, values, slot);
        if (scope == Graph.Scope.ALL_VERTICES) {
          visitWithoutEdges(cursor, sinks, from, to);
        }
      }
      return slot;
    };
  }

  private void send(
      Table table,
      Graph.Scope scope,
      boolean asChanges,
      VertexCursor cursor,
      Evaluation sources,
      Consumer<Graph.Vertex> sinks) {
    Scatter.Evaluation evaluation = inBatches(scope, cursor, sources, sinks);
    run.beginFlush();
    int earlier = sendsByTable[table.index()]++;
    Reach reach = Reach.of(scope);
    if (!asChanges) {
      scatter(table, earlier, reach, Content.UPDATES, evaluation);
    } else {
      Changes changes = views.changes(table, earlier);
      Content content = changes.join(scope);
      boolean addsSinks = changes.addsSinks();
      Scatter.Evaluation changed = changes.of(partition, evaluation);
      scatter(table, earlier, addsSinks ? Reach.SOURCES : reach, content, changed);
      if (addsSinks) {
        scatter(table, earlier, Reach.SINKS, content, changes.wholeValuesOf(partition));
      }
    }
    run.endFlush();
  }

  private void scatter(
      Table table, int earlier, Reach reach, Content content, Scatter.Evaluation evaluation) {
    views
        .scatter(table, earlier, reach, partition)
        .scatter(partition, content, evaluation, run.thread());
  }

  private int evaluateSources(
      VertexCursor cursor,
      ToLongFunction<Graph.Vertex> value,
      int from,
      int to,
      long[] values,
      int firstSlot) {
    int slot = firstSlot;
    for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
      for (long rest = vertices.withEdges(first, from, to); rest != 0; rest &= rest - 1) {
        values[slot++] =
            value.applyAsLong(cursor.atSource(first + Long.numberOfTrailingZeros(rest)));
      }
    }
    return slot - firstSlot;
  }

  private void visitSources(VertexCursor cursor, Consumer<Graph.Vertex> visitor, int from, int to) {
    for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
      for (long rest = vertices.withEdges(first, from, to); rest != 0; rest &= rest - 1) {
        visitor.accept(cursor.atSource(first + Long.numberOfTrailingZeros(rest)));
      }
    }
  }

  /** Visited apart from the sources, so that a kernel's test for having edges is predictable. */
  private void visitWithoutEdges(
      VertexCursor cursor, Consumer<Graph.Vertex> visitor, int from, int to) {
    for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
      for (long rest = vertices.withoutEdges(first, from, to); rest != 0; rest &= rest - 1) {
        visitor.accept(cursor.atSink(first + Long.numberOfTrailingZeros(rest)));
      }
    }
  }

  private static void visit(VertexCursor cursor, Consumer<Graph.Vertex> visitor, int from, int to) {
    for (int vertex = from; vertex < to; vertex++) {
      visitor.accept(cursor.at(vertex));
    }
  }

  private CsrEdges followed() {
    run.requireOwner();
    return partition.followed();
  }

  private VertexCursor cursor(Graph.Scope scope) {
    run.checkRunning();
    return new VertexCursor(graph, partition, run, scope);
  }
}
