package tessera.graph.leiden;

import java.util.Arrays;
import tessera.api.LongTable;
import tessera.graph.EdgeBatch;

/** The best label for each vertex of a batch, among its own and those of its neighbours. */
final class Choices {
  final long[] best;

  /** By how much each vertex's score rises; 0 if it stays. */
  final double[] rises;

  /**
   * The vertices of a batch, by row.
   *
   * @param othersVolumes those of the other vertices that have the same label
   */
  record Rows(long[] ids, long[] volumes, long[] labels, long[] othersVolumes) {}

  /** Edges that weigh nothing do not count. */
  Choices(
      Objective objective,
      EdgeBatch batch,
      Rows rows,
      long[] ofTargets,
      LongTable.View volumes,
      Tally tally) {
    best = rows.labels.clone();
    rises = new double[best.length];
    double[] staying = new double[best.length];
    int[] ends = new int[best.length];
    int candidates = 0;
    tally.clear();
    for (int row = 0; row < best.length; row++) {
      int start = tally.open();
      addEdges(objective, batch, row, rows.ids[row], ofTargets, tally);
      staying[row] =
          objective.score(tally.weightOf(best[row]), rows.volumes[row], rows.othersVolumes[row]);
      candidates = keepCandidates(tally, start, best[row], staying[row], candidates);
      ends[row] = candidates;
    }
    long[] found = volumes.fetch(Arrays.copyOf(tally.labels, candidates)).await();
    for (int row = 0, at = 0; row < best.length; row++) {
      for (; at < ends[row]; at++) {
        double rise =
            objective.score(tally.weights[at], rows.volumes[row], found[at]) - staying[row];
        if (rise > rises[row] || (rise == rises[row] && rise > 0 && tally.labels[at] < best[row])) {
          rises[row] = rise;
          best[row] = tally.labels[at];
        }
      }
    }
  }

  private static void addEdges(
      Objective objective, EdgeBatch batch, int row, long id, long[] labels, Tally tally) {
    long[] targets = batch.targets();
    double[] weights = batch.weights();
    for (int edge = batch.start(row), end = batch.start(row + 1); edge < end; edge++) {
      double units = objective.unitsOf(weights[edge]);
      if (units > 0 && targets[edge] != id) {
        tally.add(labels[edge], units);
      }
    }
  }

  /** Moves to the front the labels that may be better, since a score is at most its weight. */
  private static int keepCandidates(Tally tally, int start, long own, double staying, int kept) {
    int end = kept;
    for (int at = start; at < tally.size; at++) {
      if (tally.weights[at] > staying && tally.labels[at] != own) {
        tally.labels[end] = tally.labels[at];
        tally.weights[end++] = tally.weights[at];
      }
    }
    return end;
  }
}
