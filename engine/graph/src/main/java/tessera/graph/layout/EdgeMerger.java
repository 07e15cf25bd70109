package tessera.graph.layout;

import tessera.core.table.dense.DenseValues;
import tessera.core.table.dense.KeySubset;
import tessera.core.table.primitive.Merger;

/**
 * How the values of sources become totals for one table. Wrapping sums, which exact sums are, have
 * loops of their own; all other merges share the general ones.
 *
 * @param weighted whether values are doubles that are yet to be multiplied by their edges' weights,
 *     and not the merge's own bits
 */
public record EdgeMerger(Merger merger, boolean weighted) {
  /**
   * In place of a double, for a source that sends nothing: a NaN that no kernel's value becomes.
   */
  private static final long UNSENT = -1;

  /** The value that changes no total. */
  public long neutral() {
    return weighted && !merger.isExact() ? UNSENT : merger.identity();
  }

  /** Merges {@code values[from + i]} into {@code totals[indexes[first + i]]}. */
  public void mergeAll(
      long[] values, int from, int count, int[] indexes, int first, long[] totals) {
    if (isSum()) {
      for (int i = 0; i < count; i++) {
        totals[indexes[first + i]] += values[from + i];
      }
    } else {
      for (int i = 0; i < count; i++) {
        int at = indexes[first + i];
        totals[at] = merger.apply(totals[at], values[from + i]);
      }
    }
  }

  /** The same for a table in either form. */
  public void mergeAll(
      long[] values, int from, int count, int[] indexes, int first, DenseValues table) {
    long[] totals = table.array();
    KeySubset subset = table.subset();
    if (subset == null) {
      mergeAll(values, from, count, indexes, first, totals);
    } else if (isSum()) {
      for (int i = 0; i < count; i++) {
        totals[subset.positionOf(indexes[first + i])] += values[from + i];
      }
    } else {
      for (int i = 0; i < count; i++) {
        int at = subset.positionOf(indexes[first + i]);
        totals[at] = merger.apply(totals[at], values[from + i]);
      }
    }
  }

  /** Replaces {@code values[from + i]} by what it contributes along an edge of weight i. */
  void weighAll(long[] values, int from, double[] weights, int count) {
    if (isSum()) {
      double scale = scale();
      for (int i = 0; i < count; i++) {
        values[from + i] = weigh(values[from + i], weights[i], scale);
      }
    } else {
      for (int i = 0; i < count; i++) {
        values[from + i] = weigh(values[from + i], weights[i]);
      }
    }
  }

  boolean isSum() {
    return merger.kind() == Merger.Kind.ADD;
  }

  /** The units of an exact sum in 1. */
  double scale() {
    return 1 / merger.toDouble(1);
  }

  /** What an edge adds to an exact sum. Its source has checked the bound. */
  static long weigh(long value, double weight, double scale) {
    return (long) Math.rint(Double.longBitsToDouble(value) * weight * scale);
  }

  /** What an edge contributes to any merge. */
  long weigh(long value, double weight) {
    return value == UNSENT
        ? merger.identity()
        : merger.toBits(Double.longBitsToDouble(value) * weight);
  }
}
