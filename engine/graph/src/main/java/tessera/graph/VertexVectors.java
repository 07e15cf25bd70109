package tessera.graph;

import java.util.List;
import java.util.stream.IntStream;
import tessera.api.DoubleTable;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.RowTable;
import tessera.api.Tables;

/**
 * A short vector of doubles for each vertex of a graph, which can be sent along its edges. Vectors
 * are merged element by element. Each element is stored as a table of its own, so a vector costs as
 * much time and memory as that many numbers. A {@link RowTable} on the vertices is sent in one
 * pass.
 *
 * @param elements the tables, for anything else that a table of doubles can do
 */
public record VertexVectors(Graph graph, List<DoubleTable> elements) {
  public VertexVectors {
    elements = List.copyOf(elements);
  }

  /** Computes one element of the vector that a vertex sends. */
  @FunctionalInterface
  public interface ElementFunction {
    double apply(Graph.Vertex vertex, int element);
  }

  /**
   * Adds the tables {@code name-0}, {@code name-1} and so on to a job. The bound of an exact sum
   * applies to each element separately.
   */
  public static VertexVectors declare(
      Tables tables,
      String name,
      Graph graph,
      int length,
      Merge.OfDoubles merge,
      Lifetime lifetime) {
    if (length < 1) {
      throw new IllegalArgumentException("a vector needs at least one element, not " + length);
    }
    return new VertexVectors(
        graph,
        IntStream.range(0, length)
            .mapToObj(i -> tables.doubles(name + "-" + i, graph.vertices(), merge, lifetime))
            .toList());
  }

  /** One element of the vertex's vector, as the previous round left it. */
  public double get(Graph.Vertex vertex, int element) {
    return vertex.get(elements.get(element));
  }

  /** Sends an update to one element of this vertex's own vector. */
  public void update(Graph.Vertex vertex, int element, double value) {
    vertex.update(elements.get(element), value);
  }

  /**
   * As {@link Graph.View#sendAlong}, for vectors. The function is called once for each vertex and
   * element, in no particular order.
   */
  public void sendAlong(Partition partition, ElementFunction value) {
    for (int i = 0; i < elements.size(); i++) {
      int element = i;
      partition.of(graph).sendAlong(elements.get(i), vertex -> value.apply(vertex, element));
    }
  }
}
