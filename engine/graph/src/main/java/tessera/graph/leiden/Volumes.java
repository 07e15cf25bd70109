package tessera.graph.leiden;

import java.util.BitSet;
import java.util.stream.IntStream;
import tessera.graph.EdgeBatch;
import tessera.graph.Graph;

/** The volumes of a partition's vertices, by index. They are found on first use. */
final class Volumes {
  /** The vertices that have weight only on their self-loops. */
  final BitSet isolated = new BitSet();

  long[] all = {};

  Volumes of(Graph.View graph, double scale) {
    if (all.length != graph.size()) {
      all = new long[graph.size()];
      for (var batch = new EdgeBatch(graph, IntStream.range(0, all.length).toArray());
          batch.next(); ) {
        for (int row = 0; row < batch.rows(); row++) {
          add(batch, row, graph.idAt(batch.index(row)), scale);
        }
      }
    }
    return this;
  }

  private void add(EdgeBatch batch, int row, long id, double scale) {
    double volume = 0;
    boolean linked = false;
    for (int edge = batch.start(row); edge < batch.start(row + 1); edge++) {
      double units = Math.rint(batch.weights()[edge] * scale * scale);
      volume += units;
      linked |= units > 0 && batch.targets()[edge] != id;
    }
    all[batch.index(row)] = (long) volume;
    isolated.set(batch.index(row), !linked);
  }
}
