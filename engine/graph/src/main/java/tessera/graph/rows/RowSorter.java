package tessera.graph.rows;

import tessera.graph.ids.RadixSort;

/** Sorts rows by source, and joins those of one source. One thread uses an instance many times. */
final class RowSorter {
  private final RadixSort sort = new RadixSort();
  private int[] order = new int[0];

  /** Replaces the rows of {@code sorted} by those of {@code rows}, which is left empty. */
  void sort(RowBatch rows, RowBatch sorted) {
    int count = rows.rows;
    order = order.length < count ? new int[rows.sources.length] : order;
    int notSingle = 0;
    for (int row = 0; row < count; row++) {
      order[row] = row;
      notSingle |= rows.starts[row + 1] - rows.starts[row] ^ 1;
    }
    sort.sort(rows.sources, order, count);
    sorted.clear();
    sorted.reserve(count + 1, rows.edges());
    if (notSingle == 0) {
      gatherSingleEdges(rows, sorted);
    } else {
      gatherRows(rows, sorted);
    }
    joinRepeats(rows.sources, count, sorted);
    rows.clear();
  }

  /** Shuffled input has one edge a row, so a row's number is also its edge's. */
  private void gatherSingleEdges(RowBatch rows, RowBatch sorted) {
    for (int i = 0; i < rows.rows; i++) {
      sorted.targets[i] = rows.targets[order[i]];
      sorted.starts[i + 1] = i + 1;
    }
    for (int i = 0; rows.weighted && i < rows.rows; i++) {
      sorted.weights[i] = rows.weights[order[i]];
    }
  }

  private void gatherRows(RowBatch rows, RowBatch sorted) {
    int at = 0;
    for (int i = 0; i < rows.rows; i++) {
      int first = rows.starts[order[i]];
      int degree = rows.starts[order[i] + 1] - first;
      if (degree == 1) {
        sorted.targets[at] = rows.targets[first];
      } else {
        System.arraycopy(rows.targets, first, sorted.targets, at, degree);
      }
      if (rows.weighted) {
        System.arraycopy(rows.weights, first, sorted.weights, at, degree);
      }
      at += degree;
      sorted.starts[i + 1] = at;
    }
  }

  /** Without a branch: each row is written, and kept only if the next has another source. */
  private static void joinRepeats(long[] sources, int count, RowBatch sorted) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      sorted.sources[kept] = sources[i];
      sorted.starts[kept + 1] = sorted.starts[i + 1];
      long difference = i + 1 < count ? sources[i] ^ sources[i + 1] : 1;
      kept += (int) ((difference | -difference) >>> 63);
    }
    sorted.rows = kept;
  }
}
