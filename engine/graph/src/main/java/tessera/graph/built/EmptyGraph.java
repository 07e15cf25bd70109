package tessera.graph.built;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.DoubleTable;
import tessera.api.LongTable;
import tessera.api.Row;
import tessera.api.RowTable;
import tessera.core.table.KeyRanges;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.graph.view.NumericIds;

/** Any partition of a graph that has no vertices. */
final class EmptyGraph implements Graph.View, KeyRanges, DenseKeys {
  @Override
  public int partitionOf(long key) {
    return 0;
  }

  @Override
  public DenseKeys keysOf(int partition) {
    return this;
  }

  @Override
  public int count() {
    return 0;
  }

  @Override
  public int size() {
    return 0;
  }

  @Override
  public int indexOf(long id) {
    return -1;
  }

  @Override
  public VertexIds ids() {
    return new NumericIds(Row.Type.UINT64);
  }

  @Override
  public void forEachVertex(Graph.Scope scope, Consumer<Graph.Vertex> visitor) {}

  @Override
  public void sendAlong(
      DoubleTable table,
      Graph.Scope scope,
      ToDoubleFunction<Graph.Vertex> value,
      DoubleConsumer sent) {}

  @Override
  public void sendAlong(LongTable table, Graph.Scope scope, ToLongFunction<Graph.Vertex> value) {}

  @Override
  public <A> void sendAlong(
      RowTable<A> table,
      Graph.Scope scope,
      BiConsumer<Graph.Vertex, A> row,
      Consumer<double[]> sent) {}

  @Override
  public void sendChanges(
      DoubleTable table,
      Graph.Scope scope,
      ToDoubleFunction<Graph.Vertex> value,
      DoubleConsumer sent) {}

  @Override
  public long id(int index) {
    throw noVertex();
  }

  @Override
  public IntToDoubleFunction valuesOf(DoubleTable table) {
    return index -> Objects.checkIndex(index, 0);
  }

  @Override
  public long idAt(int index) {
    throw noVertex();
  }

  @Override
  public void forEachEdge(long vertex, Graph.EdgeVisitor visitor) {
    throw noVertex();
  }

  @Override
  public long outDegreeAt(int index) {
    throw noVertex();
  }

  @Override
  public long targetAt(int index, long position) {
    throw noVertex();
  }

  @Override
  public double weightAt(int index, long position) {
    throw noVertex();
  }

  @Override
  public void copyEdges(int index, long[] targets, double[] weights, int at) {
    throw noVertex();
  }

  private static IllegalArgumentException noVertex() {
    return new IllegalArgumentException("the graph has no vertices");
  }
}
