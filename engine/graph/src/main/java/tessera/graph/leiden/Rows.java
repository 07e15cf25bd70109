package tessera.graph.leiden;

import java.util.Arrays;
import tessera.graph.EdgeBatch;
import tessera.graph.Graph;

/** A batch of vertices, with those of their edges that lead to others and weigh something. */
final class Rows {
  final long[] ids;
  final long[] volumes;
  final int[] starts;
  final double[] units;
  long[] targets;

  /** It takes over the batch's arrays. The volumes are by index. */
  Rows(Graph.View graph, EdgeBatch batch, long[] allVolumes, Objective objective) {
    ids = new long[batch.rows()];
    volumes = new long[ids.length];
    starts = new int[ids.length + 1];
    targets = batch.targets();
    units = batch.weights();
    for (int row = 0; row < ids.length; row++) {
      ids[row] = graph.idAt(batch.index(row));
      volumes[row] = allVolumes[batch.index(row)];
      starts[row + 1] = convert(batch.start(row), batch.start(row + 1), row, objective);
    }
    trim();
  }

  private int convert(int from, int to, int row, Objective objective) {
    int kept = starts[row];
    long id = ids[row];
    for (int edge = from; edge < to; edge++) {
      double weight = objective.unitsOf(units[edge]);
      if (weight > 0 && targets[edge] != id) {
        targets[kept] = targets[edge];
        units[kept++] = weight;
      }
    }
    return kept;
  }

  /** Drops the edges whose ends have different labels. */
  void keepWithin(long[] labels, long[] ofTargets) {
    int kept = 0;
    for (int row = 0, edge = 0; row < ids.length; row++) {
      for (int end = starts[row + 1]; edge < end; edge++) {
        targets[kept] = targets[edge];
        units[kept] = units[edge];
        kept += ofTargets[edge] == labels[row] ? 1 : 0;
      }
      starts[row + 1] = kept;
    }
    trim();
  }

  private void trim() {
    int edges = starts[ids.length];
    targets = edges == targets.length ? targets : Arrays.copyOf(targets, edges);
  }
}
