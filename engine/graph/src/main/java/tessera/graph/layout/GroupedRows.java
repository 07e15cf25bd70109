package tessera.graph.layout;

import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.table.primitive.Merger;

/**
 * Edges from one block of sources to a few thousand targets, as a sparse matrix: a row is a target,
 * and a column is a source's slot. Rows are cut into pieces of at most eight edges, and the pieces
 * are grouped by length, so that each group is an ELLPACK matrix without padding. A group is summed
 * by an unrolled loop with no branch but its own.
 *
 * <p>A piece is 16 bits for its row, and 16 for each slot.
 *
 * @param ends the pieces of length n lie from {@code ends[n - 1]} to {@code ends[n]}
 * @param weights one for each edge, in the order of the pieces
 */
public record GroupedRows(
    LocalFile.Block<char[]> pieces, int[] ends, LocalFile.@Nullable Block<double[]> weights) {
  private static final int MAX_LENGTH = 8;

  /** Takes an edge. */
  @FunctionalInterface
  public interface EdgeVisitor {
    void visit(int row, int slot, double weight);
  }

  /** Converts compressed sparse rows (CSR). One thread uses an instance many times. */
  public static final class Writer {
    private char[] pieces = new char[0];

    /**
     * Appends some of the rows to a file, numbered from 0.
     *
     * @param starts row r's edges are those from {@code starts[r]} to {@code starts[r + 1]}
     */
    public GroupedRows write(
        int[] starts,
        int fromRow,
        int toRow,
        char[] slots,
        double @Nullable [] weights,
        LocalFile file) {
      int[] counts = countPieces(starts, fromRow, toRow);
      int[] ends = new int[MAX_LENGTH + 1];
      int[] edgeEnds = new int[MAX_LENGTH + 1];
      for (int length = 1; length <= MAX_LENGTH; length++) {
        ends[length] = ends[length - 1] + counts[length] * (1 + length);
        edgeEnds[length] = edgeEnds[length - 1] + counts[length] * length;
      }
      pieces = pieces.length < ends[MAX_LENGTH] ? new char[2 * ends[MAX_LENGTH]] : pieces;
      copyPieces(starts, fromRow, toRow, slots, ends.clone(), pieces);
      double[] grouped =
          weights == null ? null : groupWeights(starts, fromRow, toRow, weights, edgeEnds);
      return new GroupedRows(
          file.append(pieces, 0, ends[MAX_LENGTH]),
          ends,
          grouped == null ? null : file.append(grouped, 0, grouped.length));
    }
  }

  public int edges() {
    int edges = 0;
    for (int length = 1; length <= MAX_LENGTH; length++) {
      edges += (ends[length] - ends[length - 1]) / (1 + length) * length;
    }
    return edges;
  }

  public void forEachEdge(ReadBuffers buffers, EdgeVisitor visitor) {
    char[] p = buffers.chars(pieces);
    double[] factors = weights == null ? null : buffers.doubles(weights);
    for (int length = 1, edge = 0; length <= MAX_LENGTH; length++) {
      for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
        for (int i = 1; i <= length; i++, edge++) {
          visitor.visit(p[at], p[at + i], factors == null ? 1 : factors[edge]);
        }
      }
    }
  }

  /**
   * Merges the values of each row r into {@code totals[base + r]}.
   *
   * @param values by slot; the length is a power of two, which spares the loops their range checks
   */
  public void mergeInto(
      long[] totals, int base, long[] values, EdgeMerger edgeMerger, ReadBuffers buffers) {
    char[] p = buffers.chars(pieces);
    if (!edgeMerger.isSum()) {
      merge(
          p,
          edgeMerger.weighted() ? buffers.doubles(weights) : null,
          totals,
          base,
          values,
          edgeMerger);
    } else if (edgeMerger.weighted()) {
      double[] factors = buffers.doubles(weights);
      for (int length = 1, edge = 0; length <= MAX_LENGTH; length++) {
        edge = sumWeighted(p, length, factors, edge, edgeMerger.scale(), values, totals, base);
      }
    } else {
      sum1(p, ends[0], ends[1], values, totals, base);
      sum2(p, ends[1], ends[2], values, totals, base);
      sum3(p, ends[2], ends[3], values, totals, base);
      sum4(p, ends[3], ends[4], values, totals, base);
      sum5(p, ends[4], ends[5], values, totals, base);
      sum6(p, ends[5], ends[6], values, totals, base);
      sum7(p, ends[6], ends[7], values, totals, base);
      sum8(p, ends[7], ends[8], values, totals, base);
    }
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

  /** Sums the pieces of one length, whose weights begin at an edge. Returns the edge after them. */
  private int sumWeighted(
      char[] p,
      int length,
      double[] factors,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int first) {
    int edge = firstEdge;
    for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
      long sum = 0;
      for (int i = 1; i <= length; i++) {
        sum += EdgeMerger.weigh(one(p, at + i, values), factors[edge++], scale);
      }
      totals[first + p[at]] += sum;
    }
    return edge;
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

  private void merge(
      char[] p,
      double @Nullable [] factors,
      long[] totals,
      int base,
      long[] values,
      EdgeMerger edgeMerger) {
    Merger merger = edgeMerger.merger();
    int edge = 0;
    for (int length = 1; length <= MAX_LENGTH; length++) {
      for (int at = ends[length - 1]; at < ends[length]; at += 1 + length) {
        int target = base + p[at];
        long total = totals[target];
        for (int i = 1; i <= length; i++, edge++) {
          long value = values[p[at + i]];
          total =
              merger.apply(total, factors == null ? value : edgeMerger.weigh(value, factors[edge]));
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
