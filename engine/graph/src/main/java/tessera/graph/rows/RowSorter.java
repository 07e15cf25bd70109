package tessera.graph.rows;

import tessera.graph.ids.RadixSort;

/** Sorts rows by source, and joins those of one source. One thread uses an instance many times. */
final class RowSorter {
  /** Below this mean degree, sorting each edge costs less than moving each row. */
  private static final int MIN_ROW_EDGES = 4;

  private final RadixSort sort = new RadixSort();
  private long[] origins = new long[0];

  /** Whether rows are so short that sorting them costs as much as sorting their edges. */
  static boolean areShort(long rows, long edges) {
    return edges < MIN_ROW_EDGES * rows;
  }

  /** Replaces the rows of {@code sorted} by those of {@code rows}, which is left empty. */
  void sort(RowBatch rows, RowBatch sorted) {
    sorted.clear();
    if (rows.rows == 0) {
      return;
    }
    if (areShort(rows.rows, rows.edges()) && !hasEmptyRow(rows)) {
      sortEdges(rows, sorted);
    } else {
      sortRows(rows, sorted);
    }
    rows.clear();
  }

  private void sortEdges(RowBatch rows, RowBatch sorted) {
    int count = rows.edges();
    sorted.reserve(count + 1, count);
    rows.spreadSources(sorted.sources);
    if (rows.weighted) {
      sort.sort(sorted.sources, origins(count), 0, count);
      for (int i = 0; i < count; i++) {
        sorted.targets[i] = rows.targets[(int) origins[i]];
        sorted.weights[i] = rows.weights[(int) origins[i]];
      }
    } else {
      System.arraycopy(rows.targets, 0, sorted.targets, 0, count);
      sort.sort(sorted.sources, sorted.targets, 0, count);
    }
    for (int i = 1; i <= count; i++) {
      sorted.starts[i] = i;
    }
    joinRepeats(sorted.sources, count, sorted);
  }

  private void sortRows(RowBatch rows, RowBatch sorted) {
    sorted.reserve(rows.rows, rows.edges());
    sort.sort(rows.sources, origins(rows.rows), 0, rows.rows);
    for (int i = 0, at = 0; i < rows.rows; i++) {
      int first = rows.starts[(int) origins[i]];
      int degree = rows.starts[(int) origins[i] + 1] - first;
      System.arraycopy(rows.targets, first, sorted.targets, at, degree);
      if (rows.weighted) {
        System.arraycopy(rows.weights, first, sorted.weights, at, degree);
      }
      at += degree;
      sorted.starts[i + 1] = at;
    }
    joinRepeats(rows.sources, rows.rows, sorted);
  }

  /** The numbers from 0. */
  private long[] origins(int count) {
    origins = origins.length < count ? new long[count + count / 8] : origins;
    for (int i = 0; i < count; i++) {
      origins[i] = i;
    }
    return origins;
  }

  private static boolean hasEmptyRow(RowBatch rows) {
    int least = 1;
    for (int row = 0; row < rows.rows; row++) {
      least = Math.min(least, rows.starts[row + 1] - rows.starts[row]);
    }
    return least == 0;
  }

  /** Without a branch: each row is written, and kept only if the next has another source. */
  private static void joinRepeats(long[] sources, int count, RowBatch sorted) {
    long[] keptSources = sorted.sources;
    int[] starts = sorted.starts;
    int kept = 0;
    for (int i = 0; i < count - 1; i++) {
      long difference = sources[i] ^ sources[i + 1];
      keptSources[kept] = sources[i];
      starts[kept + 1] = starts[i + 1];
      kept += (int) ((difference | -difference) >>> 63);
    }
    keptSources[kept] = sources[count - 1];
    starts[kept + 1] = starts[count];
    sorted.rows = kept + 1;
  }
}
