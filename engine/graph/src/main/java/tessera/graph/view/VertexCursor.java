package tessera.graph.view;

import org.jspecify.annotations.Nullable;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.RowTable;
import tessera.api.Table;
import tessera.core.kernel.view.KernelRun;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.graph.Graph;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.Vertices;

/** The vertex that a visit of one partition has reached. Closing it merges the visit's updates. */
public final class VertexCursor implements Graph.Vertex, AutoCloseable {
  private final Graph graph;
  private final EdgePartition partition;
  private final Vertices vertices;
  private final KernelRun run;
  private final @Nullable VertexColumn[] byTable;
  private final @Nullable VertexRows<?>[] rowsByTable;
  private int vertex;
  private long outDegree;

  /** In the vertices' subset, or -1 if that has not been worked out. */
  private int position;

  private boolean closed;

  VertexCursor(Graph graph, EdgePartition partition, KernelRun run, Graph.Scope scope) {
    this.graph = graph;
    this.partition = partition;
    this.run = run;
    vertices = partition.vertices();
    byTable = new VertexColumn[run.tables().all().size()];
    rowsByTable = new VertexRows<?>[byTable.length];
    // Opening a table on its first use would put a call in the kernel's loop, and the compiler
    // could then move no look-up out of that loop.
    for (OwnedTable<?> table : run.tables().all()) {
      if (!(table instanceof NumberTable numbers) || !isOnVertices(table.declaration())) {
        continue;
      }
      if (table.declaration() instanceof RowTable<?> rows) {
        rowsByTable[table.index()] = new VertexRows<>(rows, vertices, run);
      } else {
        byTable[table.index()] = new VertexColumn(numbers, run, scope == Graph.Scope.SOURCES);
      }
    }
  }

  VertexCursor at(int number) {
    return at(number, vertices.outDegree(number), -1);
  }

  /**
   * For a vertex that has edges. The compiler can then see that its degree is not 0, and drops the
   * branch that a kernel has for the other vertices from the loop over sources.
   */
  VertexCursor atSource(int number) {
    return at(number, Math.max(1, vertices.outDegree(number)), -1);
  }

  /** The same for a caller that knows its position among the sources. */
  VertexCursor atSource(int number, int amongSources) {
    return at(number, Math.max(1, vertices.outDegree(number)), amongSources);
  }

  /** For a vertex that has no edges. */
  VertexCursor atSink(int number) {
    return at(number, 0, 0);
  }

  private VertexCursor at(int number, long degree, int amongSources) {
    position = amongSources;
    vertex = number;
    outDegree = degree;
    return this;
  }

  @Override
  public long id() {
    return vertices.id(vertex);
  }

  @Override
  public int index() {
    return vertex;
  }

  @Override
  public long outDegree() {
    return outDegree;
  }

  @Override
  public double outWeight() {
    return vertices.hasWeights() ? vertices.outWeight(vertex) : outDegree;
  }

  @Override
  public long get(LongTable table) {
    return column(table).get(vertex, position);
  }

  @Override
  public double get(DoubleTable table) {
    VertexColumn column = column(table);
    return column.merger().toDouble(column.get(vertex, position));
  }

  @Override
  public <A> void get(RowTable<A> table, A into) {
    rows(table).get(vertex, into);
  }

  @Override
  public <A> void update(RowTable<A> table, A row) {
    rows(table).update(vertex, row);
  }

  @Override
  public void update(LongTable table, long value) {
    column(table).update(vertex, value);
  }

  @Override
  public void update(DoubleTable table, double value) {
    VertexColumn column = column(table);
    column.update(vertex, column.merger().toBits(value));
  }

  @Override
  public void update(DoubleTable table, double[] updates, int count) {
    if (count > 0) {
      column(table).update(vertex, updates, count);
    }
  }

  @Override
  public void forEachEdge(Graph.EdgeVisitor visitor) {
    run.requireOwner();
    partition.forEachEdge(vertex, visitor);
  }

  /** The vertex's index in its partition, which must be one of that graph's. */
  public int indexIn(Graph other) {
    if (other.index() != graph.index()) {
      throw new IllegalArgumentException("the vertex is not one of \"" + other.name() + "\"");
    }
    return vertex;
  }

  /** Throws if the table is not on this graph's vertices, or if the visit is over. */
  VertexColumn column(Table table) {
    run.checkRunning();
    VertexColumn column = byTable[table.index()];
    if (column == null) {
      throw refusal(table);
    }
    return column;
  }

  /** As {@link #column}. */
  @SuppressWarnings("unchecked") // It was made from this very handle.
  <A> VertexRows<A> rows(RowTable<A> table) {
    run.checkRunning();
    VertexRows<?> rows = rowsByTable[table.index()];
    if (rows == null) {
      throw refusal(table);
    }
    return (VertexRows<A>) rows;
  }

  private RuntimeException refusal(Table table) {
    return closed
        ? run.misuse("a vertex can be used only while it is visited; keep its id instead")
        : new IllegalArgumentException(
            "table \"%s\" is not keyed by the vertices of \"%s\""
                .formatted(table.name(), graph.name()));
  }

  private boolean isOnVertices(Table table) {
    return table.keys() instanceof Keys.Dense(Graph owner) && owner.index() == graph.index();
  }

  @Override
  public void close() {
    closed = true;
    for (int table = 0; table < byTable.length; table++) {
      VertexColumn column = byTable[table];
      byTable[table] = null;
      if (column != null) {
        column.flush();
      }
      VertexRows<?> rows = rowsByTable[table];
      rowsByTable[table] = null;
      if (rows != null) {
        rows.close();
      }
    }
  }
}
