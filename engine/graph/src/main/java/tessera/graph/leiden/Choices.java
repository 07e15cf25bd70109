package tessera.graph.leiden;

import java.util.Arrays;
import tessera.api.LongTable;

/** The best label for each of some vertices, among its own and those of its neighbours. */
final class Choices {
  final long[] best;

  /** By how much each vertex's score rises; 0 if it stays. */
  final double[] rises;

  /**
   * For each vertex that stays, how far all other labels' scores are below its own, even if its own
   * volume should double.
   */
  final double[] margins;

  private final Objective objective;
  private final Rows rows;
  private final Tally tally;
  private final double[] staying;
  private final double[] penalties;

  /** Where each vertex's candidates end, at the front of the tally. */
  private final int[] ends;

  private int candidates;

  /**
   * Decides, with one read of the candidates' volumes.
   *
   * @param labels each vertex's own
   * @param ofLabels the volume of each of those
   * @param ofTargets the label of each edge's target
   */
  Choices(
      Objective objective,
      Rows rows,
      long[] labels,
      long[] ofLabels,
      long[] ofTargets,
      LongTable.View volumes,
      Tally tally) {
    this.objective = objective;
    this.rows = rows;
    this.tally = tally;
    best = labels.clone();
    rises = new double[best.length];
    margins = new double[best.length];
    penalties = new double[best.length];
    staying = new double[best.length];
    ends = new int[best.length];
    tally.clear();
    for (int row = 0; row < best.length; row++) {
      findCandidates(row, ofLabels[row], ofTargets);
    }
    choose(volumes.fetch(Arrays.copyOf(tally.labels, candidates)).await());
  }

  /** A score is at most its weight, so most labels are out before their volumes are known. */
  private void findCandidates(int row, long ofLabel, long[] ofTargets) {
    int start = tally.open();
    long own = best[row];
    double inside = 0;
    for (int edge = rows.starts[row], end = rows.starts[row + 1]; edge < end; edge++) {
      if (ofTargets[edge] == own) {
        inside += rows.units[edge];
      } else {
        tally.add(ofTargets[edge], rows.units[edge]);
      }
    }
    staying[row] = objective.score(inside, rows.volumes[row], ofLabel - rows.volumes[row]);
    penalties[row] = inside - staying[row];
    if (staying[row] < 0 && own != rows.ids[row]) {
      // It is better off alone, which it usually is under its own id.
      tally.add(rows.ids[row], 0);
    }
    double rival = 0;
    for (int at = start; at < tally.size; at++) {
      if (tally.weights[at] > staying[row]) {
        tally.labels[candidates] = tally.labels[at];
        tally.weights[candidates++] = tally.weights[at];
      } else if (tally.weights[at] > rival) {
        rival = tally.weights[at];
      }
    }
    ends[row] = candidates;
    margins[row] = staying[row] - rival;
  }

  private void choose(long[] volumes) {
    for (int row = 0, at = 0; row < best.length; row++) {
      for (; at < ends[row]; at++) {
        double rise =
            objective.score(tally.weights[at], rows.volumes[row], volumes[at]) - staying[row];
        if (-rise < margins[row]) {
          margins[row] = -rise;
        }
        if (rise > rises[row]) {
          rises[row] = rise;
          best[row] = tally.labels[at];
        }
      }
      margins[row] -= penalties[row];
    }
  }
}
