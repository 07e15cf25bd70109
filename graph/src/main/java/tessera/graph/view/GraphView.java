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

  /** Some vertices in the order of their visit, and the degrees of those that have edges. */
  private record Batch(int[] order, long[] degrees) {}

  /** Computes what some vertices send. */
  @FunctionalInterface
  private interface Evaluation {
    /**
     * Visits the first {@code count} vertices; those up to {@code sources} get consecutive slots.
     */
    void evaluate(Batch batch, int count, int sources, long[] values, int firstSlot);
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
          (batch, count, sources, values, firstSlot) -> {
            for (int i = 0; i < count; i++) {
              sent[i] = value.applyAsLong(cursor.at(batch.order[i]));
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
          (batch, count, sources, values, firstSlot) -> {
            evaluate(cursor, value, batch.order, count, sent);
            target.addMagnitude(
                vertices.hasWeights()
                    ? keepForWeighing(target.fold(), sent, batch.order, sources, values, firstSlot)
                    : convert(target.fold(), sent, batch.degrees, sources, values, firstSlot));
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
    Batch batch = new Batch(new int[batchLength()], new long[batchLength()]);
    run.beginHandover();
    int next = 0;
    for (EdgePartition.Block block : partition.blocks()) {
      evaluate(next, block.endVertex(), evaluation, batch, values);
      scatter.scatter(run.partition(), block, run.lane());
      next = block.endVertex();
    }
    // The vertices after the last source.
    evaluate(next, vertices.count(), evaluation, batch, values);
    run.endHandover();
  }

  /**
   * Within a batch sources go first, so a kernel's test for vertices without edges is predictable.
   */
  private void evaluate(int first, int end, Evaluation evaluation, Batch batch, long[] values) {
    for (int from = first, slot = 1; from < end; from += BATCH) {
      run.lane().checkAborted();
      int to = Math.min(end, from + BATCH);
      int sources = vertices.sourcesFirst(from, to, batch.order, batch.degrees);
      evaluation.evaluate(batch, to - from, sources, values, slot);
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
  private static long convert(
      Fold fold, double[] sent, long[] degrees, int sources, long[] values, int first) {
    if (fold.isExact()) {
      // Each of these loops is simple enough for the compiler to vectorise.
      double scale = 1 / fold.toDouble(1);
      double mostUnits = Math.rint(greatestMagnitude(sent, sources) * scale);
      if (mostUnits * sum(degrees, sources) < 0x1p62 && !fold.exceeds((long) mostUnits)) {
        round(sent, scale, sources, values, first);
        return magnitude(values, first, degrees, sources);
      }
    }
    long magnitude = 0;
    for (int i = 0; i < sources; i++) {
      long bits = fold.toBits(sent[i]);
      values[first + i] = bits;
      long product = Math.abs(bits) * degrees[i];
      boolean overflows = Math.multiplyHigh(Math.abs(bits), degrees[i]) != 0 || product < 0;
      magnitude = Fold.addMagnitudes(magnitude, overflows ? Long.MAX_VALUE : product);
    }
    return magnitude;
  }

  /** NaN if any is. */
  private static double greatestMagnitude(double[] numbers, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits = Math.max(bits, Double.doubleToRawLongBits(numbers[i]) & Long.MAX_VALUE);
    }
    return Double.longBitsToDouble(bits);
  }

  private static double sum(long[] numbers, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += numbers[i];
    }
    return (double) sum;
  }

  private static void round(double[] numbers, double scale, int count, long[] values, int first) {
    for (int i = 0; i < count; i++) {
      values[first + i] = (long) Math.rint(numbers[i] * scale);
    }
  }

  private static long magnitude(long[] values, int first, long[] degrees, int count) {
    long magnitude = 0;
    for (int i = 0; i < count; i++) {
      magnitude += Math.abs(values[first + i]) * degrees[i];
    }
    return magnitude;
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
