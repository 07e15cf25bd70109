package tessera.graph.view;

import org.jspecify.annotations.Nullable;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Table;
import tessera.core.kernel.view.KernelRun;
import tessera.graph.Graph;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.Vertices;

/** The vertex that a visit of one partition has reached. Closing it merges the visit's updates. */
final class VertexCursor implements Graph.Vertex, AutoCloseable {
  private final Graph graph;
  private final EdgePartition partition;
  private final Vertices vertices;
  private final KernelRun run;
  private final @Nullable VertexColumn[] byTable;
  private @Nullable DoubleTable expectedTable;
  private @Nullable VertexColumn expectedColumn;
  private int vertex;
  private boolean closed;

  VertexCursor(Graph graph, EdgePartition partition, KernelRun run) {
    this.graph = graph;
    this.partition = partition;
    this.run = run;
    vertices = partition.vertices();
    byTable = new VertexColumn[run.tables().all().size()];
  }

  VertexCursor at(int number) {
    vertex = number;
    return this;
  }

  @Override
  public long id() {
    return vertices.id(vertex);
  }

  @Override
  public long outDegree() {
    return vertices.outDegree(vertex);
  }

  @Override
  public double outWeight() {
    return vertices.outWeight(vertex);
  }

  @Override
  public long get(LongTable table) {
    return values(table, table.keys()).get(vertex);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An equal handle only takes the longer way.
  public double get(DoubleTable table) {
    VertexColumn values = expectedColumn;
    if (table != expectedTable || values == null) {
      values = values(table, table.keys());
    }
    return values.fold().toDouble(values.get(vertex));
  }

  @Override
  public void update(LongTable table, long value) {
    values(table, table.keys()).update(vertex, value);
  }

  @Override
  public void update(DoubleTable table, double value) {
    VertexColumn values = values(table, table.keys());
    values.update(vertex, values.fold().toBits(value));
  }

  @Override
  public void update(DoubleTable table, double[] updates, int count) {
    if (count > 0) {
      values(table, table.keys()).update(vertex, updates, count);
    }
  }

  @Override
  public void forEachEdge(Graph.EdgeVisitor visitor) {
    partition.forEachEdge(vertex, visitor);
  }

  /**
   * Opens the table that the visit is most likely to read. A loop that reads no other then has no
   * call in it, and the compiler can move the look-ups out of the loop.
   */
  VertexColumn expectReads(DoubleTable table) {
    VertexColumn values = values(table, table.keys());
    expectedTable = table;
    expectedColumn = values;
    return values;
  }

  VertexColumn values(Table table, Keys keys) {
    VertexColumn values = byTable[table.index()];
    return values != null ? values : open(table, keys);
  }

  static IllegalStateException usedLate(KernelRun run) {
    return run.misuse("a vertex can be used only while it is visited; keep its id instead");
  }

  private VertexColumn open(Table table, Keys keys) {
    run.checkRunning();
    if (closed) {
      throw usedLate(run);
    }
    if (!(keys instanceof Keys.Dense(Graph owner) && owner.index() == graph.index())) {
      throw new IllegalArgumentException(
          "table \"%s\" is not keyed by the vertices of \"%s\""
              .formatted(table.name(), graph.name()));
    }
    VertexColumn values = new VertexColumn(run.tables().numbers(table), run);
    byTable[table.index()] = values;
    return values;
  }

  @Override
  public void close() {
    closed = true;
    for (VertexColumn values : byTable) {
      if (values != null) {
        values.close();
      }
    }
  }
}
