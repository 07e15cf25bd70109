package tessera.graph.view;

import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.DoubleTable;
import tessera.api.LongTable;
import tessera.api.Table;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.table.primitive.Fold;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;
import tessera.graph.exchange.Scatter;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.Vertices;

/** One partition's vertices and edges, as one run of a kernel sees them. */
final class GraphView implements Graph.View {
  /**
   * Vertices are visited so many at a time. Short calls let the compiler replace the loop early in
   * the first round, and an epoch can end between them.
   */
  private static final int BATCH = 2048;

  /** Computes what some vertices send. */
  @FunctionalInterface
  private interface Evaluation {
    /**
     * Visits the first {@code count} vertices; those up to {@code sources} get consecutive slots.
     */
    void evaluate(int[] order, int count, int sources, long[] values, int firstSlot);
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
  public void forEachVertex(Consumer<Graph.Vertex> visitor) {
    try (VertexCursor cursor = cursor()) {
      for (int from = 0; from < vertices.count(); from += BATCH) {
        run.lane().checkAborted();
        visit(cursor, visitor, from, Math.min(vertices.count(), from + BATCH));
      }
    }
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
    partition.forEachEdge(vertex, visitor);
  }

  @Override
  public void sendAlong(LongTable table, ToLongFunction<Graph.Vertex> value) {
    try (VertexCursor cursor = cursor()) {
      cursor.values(table, table.keys());
      long[] sent = new long[batchLength()];
      send(
          table,
          (order, count, sources, values, firstSlot) -> {
            for (int i = 0; i < count; i++) {
              sent[i] = value.applyAsLong(cursor.at(order[i]));
            }
            System.arraycopy(sent, 0, values, firstSlot, sources);
          });
    }
  }

  @Override
  public void sendAlong(DoubleTable table, ToDoubleFunction<Graph.Vertex> value) {
    try (VertexCursor cursor = cursor()) {
      VertexColumn target = cursor.values(table, table.keys());
      double[] sent = new double[batchLength()];
      send(
          table,
          (order, count, sources, values, firstSlot) -> {
            evaluate(cursor, value, order, count, sent);
            target.addMagnitude(
                graph.input().weighted()
                    ? keepForWeighing(target.fold(), sent, order, sources, values, firstSlot)
                    : convert(target.fold(), sent, order, sources, values, firstSlot));
          });
    }
  }

  private void send(Table table, Evaluation evaluation) {
    if (graph.input().use() == GraphInput.Use.FOLLOW) {
      throw new IllegalStateException(
          "sending along edges needs GraphInput.Use.SEND_ALONG or BOTH");
    }
    Scatter scatter = views.scatter(table, sendsByTable[table.index()]++, partition);
    long[] values = scatter.values(run.lane());
    int[] order = new int[batchLength()];
    run.beginHandover();
    int next = 0;
    for (EdgePartition.Block block : partition.blocks()) {
      evaluate(next, block.endVertex(), evaluation, order, values);
      scatter.scatter(run.partition(), block, run.lane());
      next = block.endVertex();
    }
    // The vertices after the last source.
    evaluate(next, vertices.count(), evaluation, order, values);
    run.endHandover();
  }

  /**
   * Within a batch sources go first, so a kernel's test for vertices without edges is predictable.
   */
  private void evaluate(int first, int end, Evaluation evaluation, int[] order, long[] values) {
    for (int from = first, slot = 1; from < end; from += BATCH) {
      run.lane().checkAborted();
      int to = Math.min(end, from + BATCH);
      int sources = vertices.sourcesFirst(from, to, order);
      evaluation.evaluate(order, to - from, sources, values, slot);
      slot += sources;
    }
  }

  private static void evaluate(
      VertexCursor cursor,
      ToDoubleFunction<Graph.Vertex> value,
      int[] order,
      int count,
      double[] sent) {
    for (int i = 0; i < count; i++) {
      sent[i] = value.applyAsDouble(cursor.at(order[i]));
    }
  }

  /** Returns the summed magnitudes of what the sources' edges will carry, for an exact sum. */
  private long convert(
      Fold fold, double[] sent, int[] order, int sources, long[] values, int first) {
    long magnitude = 0;
    long overflow = 0;
    for (int i = 0; i < sources; i++) {
      long bits = fold.toBits(sent[i]);
      values[first + i] = bits;
      long size = Math.abs(bits);
      long degree = vertices.outDegree(order[i]);
      magnitude += size * degree;
      overflow |= Math.multiplyHigh(size, degree) | ((size * degree) | magnitude) >>> 63;
    }
    return overflow == 0 ? magnitude : Long.MAX_VALUE;
  }

  /** As {@link #convert}, but values stay doubles until they have met their weights. */
  private long keepForWeighing(
      Fold fold, double[] sent, int[] order, int sources, long[] values, int first) {
    long magnitude = 0;
    for (int i = 0; i < sources; i++) {
      values[first + i] = Double.doubleToLongBits(sent[i]);
      long bits = fold.toBits(sent[i] * vertices.outWeight(order[i]));
      magnitude = Fold.addMagnitudes(magnitude, Math.abs(bits));
    }
    return magnitude;
  }

  private static void visit(VertexCursor cursor, Consumer<Graph.Vertex> visitor, int from, int to) {
    for (int vertex = from; vertex < to; vertex++) {
      visitor.accept(cursor.at(vertex));
    }
  }

  private int batchLength() {
    return Math.min(BATCH, vertices.count());
  }

  private VertexCursor cursor() {
    run.checkRunning();
    return new VertexCursor(graph, partition, run);
  }
}
