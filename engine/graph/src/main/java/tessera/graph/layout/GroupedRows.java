package tessera.graph.layout;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.table.primitive.Fold;

/**
 * Edges from one block of sources to a few thousand targets, as a sparse matrix: a row is a target,
 * and a column is a source's slot. Rows are cut into pieces of at most eight edges, and the pieces
 * are grouped by length, so that each group is an ELLPACK matrix without padding. A group is summed
 * by an unrolled loop with no branch but its own.
 *
 * <p>A piece is 16 bits for its row, and 16 for each slot.
 */
public final class GroupedRows {
  /** Few enough rows that their totals, and nearby sources, stay in the fastest cache. */
  public static final int MAX_ROWS = 2048;

  private static final int MAX_LENGTH = 8;

  private final int rows;

  /** May be shared with other instances. */
  private final char[] pieces;

  /** The pieces of length n lie from {@code ends[n - 1]} to {@code ends[n]}. */
  private final int[] ends;

  /** One for each edge, in the order of the pieces. */
  private final double @Nullable [] weights;

  /** Where among the totals row 0 lies. */
  private int base;

  /** Where each row lies, if they are too far apart for offsets from the base. */
  private int @Nullable [] scattered;

  private GroupedRows(int rows, char[] pieces, int[] ends, double @Nullable [] weights, int base) {
    this.rows = rows;
    this.pieces = pieces;
    this.ends = ends;
    this.weights = weights;
    this.base = base;
  }

  /**
   * Converts at most {@link #MAX_ROWS} compressed sparse rows (CSR). Until they are renumbered, row
   * r's total lies at r.
   *
   * @param starts row r's edges are those from {@code starts[r]} to {@code starts[r + 1]}
   */
  public static GroupedRows of(
      int[] starts,
      int fromRow,
      int toRow,
      char[] slots,
      double @Nullable [] weights,
      CharArena arena) {
    int[] counts = countPieces(starts, fromRow, toRow);
    int[] ends = new int[MAX_LENGTH + 1];
    int[] edgeEnds = new int[MAX_LENGTH + 1];
    for (int length = 1; length <= MAX_LENGTH; length++) {
      ends[length] = ends[length - 1] + counts[length] * (1 + length);
      edgeEnds[length] = edgeEnds[length - 1] + counts[length] * length;
    }
    CharArena.Slice slice = arena.allocate(ends[MAX_LENGTH]);
    char[] pieces = slice.array();
    for (int length = 0; length <= MAX_LENGTH; length++) {
      ends[length] += slice.start();
    }
    copyPieces(starts, fromRow, toRow, slots, ends.clone(), pieces);
    double[] grouped =
        weights == null ? null : groupWeights(starts, fromRow, toRow, weights, edgeEnds);
    return new GroupedRows(toRow - fromRow, pieces, ends, grouped, fromRow);
  }

  /**
   * Merges each row's values into its total.
   *
   * @param values by slot; the length is a power of two, which spares the loops their range checks
   */
  public void mergeInto(long[] totals, long[] values, EdgeFold combiner) {
    if (scattered != null || !combiner.isSum()) {
      merge(totals, values, combiner);
    } else if (combiner.weighted()) {
      WeightedSums.sum(
          pieces, ends, Objects.requireNonNull(weights), combiner.scale(), values, totals, base);
    } else {
      sum1(pieces, ends[0], ends[1], values, totals, base);
      sum2(pieces, ends[1], ends[2], values, totals, base);
      sum3(pieces, ends[2], ends[3], values, totals, base);
      sum4(pieces, ends[3], ends[4], values, totals, base);
      sum5(pieces, ends[4], ends[5], values, totals, base);
      sum6(pieces, ends[5], ends[6], values, totals, base);
      sum7(pieces, ends[6], ends[7], values, totals, base);
      sum8(pieces, ends[7], ends[8], values, totals, base);
    }
  }

  /** Says, once, where each row's total lies. The indexes ascend. */
  public void renumber(int[] indexes) {
    base = indexes[0];
    if (indexes[rows - 1] - base > Character.MAX_VALUE) {
      scattered = Arrays.copyOf(indexes, rows);
      return;
    }
    for (int length = 1; length <= MAX_LENGTH; length++) {
      for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
        pieces[at] = (char) (indexes[pieces[at]] - base);
      }
    }
  }

  public long bytes() {
    return 2L * (ends[MAX_LENGTH] - ends[0])
        + 4L * ends.length
        + (weights == null ? 0 : 8L * weights.length)
        + (scattered == null ? 0 : 4L * rows);
  }

  // A loop for each length: only with a constant stride does the compiler hoist the range checks.

  private static void sum1(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 2) {
      totals[first + p[at]] += one(p, at + 1, values);
    }
  }

  private static void sum2(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 3) {
      totals[first + p[at]] += two(p, at + 1, values);
    }
  }

  private static void sum3(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 4) {
      totals[first + p[at]] += two(p, at + 1, values) + one(p, at + 3, values);
    }
  }

  private static void sum4(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 5) {
      totals[first + p[at]] += four(p, at + 1, values);
    }
  }

  private static void sum5(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 6) {
      totals[first + p[at]] += four(p, at + 1, values) + one(p, at + 5, values);
    }
  }

  private static void sum6(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 7) {
      totals[first + p[at]] += four(p, at + 1, values) + two(p, at + 5, values);
    }
  }

  private static void sum7(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 8) {
      totals[first + p[at]] +=
          four(p, at + 1, values) + two(p, at + 5, values) + one(p, at + 7, values);
    }
  }

  private static void sum8(char[] p, int from, int to, long[] values, long[] totals, int first) {
    for (int at = from; at < to; at += 9) {
      totals[first + p[at]] += four(p, at + 1, values) + four(p, at + 5, values);
    }
  }

  private static long one(char[] slots, int at, long[] values) {
    return values[slots[at] & (values.length - 1)];
  }

  private static long two(char[] slots, int at, long[] values) {
    return one(slots, at, values) + one(slots, at + 1, values);
  }

  private static long four(char[] slots, int at, long[] values) {
    return two(slots, at, values) + two(slots, at + 2, values);
  }

  private void merge(long[] totals, long[] values, EdgeFold combiner) {
    Fold fold = combiner.fold();
    double[] factors = combiner.weighted() ? weights : null;
    int edge = 0;
    for (int length = 1; length <= MAX_LENGTH; length++) {
      for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
        int target = scattered == null ? base + pieces[at] : scattered[pieces[at]];
        long total = totals[target];
        for (int i = 1; i <= length; i++, edge++) {
          long value = values[pieces[at + i]];
          total = fold.apply(total, factors == null ? value : combiner.weigh(value, factors[edge]));
        }
        totals[target] = total;
      }
    }
  }

  /** By length. */
  private static int[] countPieces(int[] starts, int fromRow, int toRow) {
    int[] counts = new int[MAX_LENGTH + 1];
    int whole = 0;
    for (int row = fromRow; row < toRow; row++) {
      int edges = starts[row + 1] - starts[row];
      whole += edges / MAX_LENGTH;
      counts[edges % MAX_LENGTH]++;
    }
    counts[MAX_LENGTH] = whole;
    return counts;
  }

  /** A counting sort. The next piece of length n goes to {@code next[n - 1]}. */
  private static void copyPieces(
      int[] starts, int fromRow, int toRow, char[] slots, int[] next, char[] pieces) {
    for (int row = fromRow; row < toRow; row++) {
      for (int edge = starts[row]; edge < starts[row + 1]; edge += MAX_LENGTH) {
        int length = Math.min(MAX_LENGTH, starts[row + 1] - edge);
        int at = next[length - 1];
        next[length - 1] = at + 1 + length;
        pieces[at] = (char) (row - fromRow);
        System.arraycopy(slots, edge, pieces, at + 1, length);
      }
    }
  }

  private static double[] groupWeights(
      int[] starts, int fromRow, int toRow, double[] weights, int[] next) {
    double[] grouped = new double[next[MAX_LENGTH]];
    for (int row = fromRow; row < toRow; row++) {
      for (int edge = starts[row]; edge < starts[row + 1]; edge += MAX_LENGTH) {
        int length = Math.min(MAX_LENGTH, starts[row + 1] - edge);
        System.arraycopy(weights, edge, grouped, next[length - 1], length);
        next[length - 1] += length;
      }
    }
    return grouped;
  }
}
