package tessera.graph.leiden;

import java.util.BitSet;
import tessera.graph.Graph;

/** The volumes of a partition's vertices, by index. They are found on first use. */
final class Volumes {
  /** The vertices that have weight only on their self-loops. */
  final BitSet isolated = new BitSet();

  long[] all = {};

  Volumes of(Graph.View graph, double scale) {
    if (all.length != graph.size()) {
      all = new long[graph.size()];
      isolated.set(0, all.length);
      graph.forEachVertex(vertex -> add(vertex, scale));
    }
    return this;
  }

  private void add(Graph.Vertex vertex, double scale) {
    int index = vertex.index();
    long id = vertex.id();
    vertex.forEachEdge(
        (target, weight) -> {
          long units = (long) Math.rint(weight * scale * scale);
          all[index] += units;
          if (units > 0 && target != id && isolated.get(index)) {
            isolated.clear(index);
          }
        });
  }
}
