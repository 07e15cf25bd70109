package tessera.graph.layout;

/**
 * The loops of {@link GroupedRows} for an exact sum along weighted edges. Each takes the pieces
 * {@code p} of one length, and the weights {@code w} from that of their first edge.
 */
final class WeightedSums {
  private WeightedSums() {}

  /** Adds each piece's weighted values to the total at {@code base} plus its row. */
  static void sum(
      char[] p, int[] ends, double[] w, double scale, long[] values, long[] totals, int base) {
    int edge = sum1(p, ends[0], ends[1], w, 0, scale, values, totals, base);
    edge = sum2(p, ends[1], ends[2], w, edge, scale, values, totals, base);
    edge = sum3(p, ends[2], ends[3], w, edge, scale, values, totals, base);
    edge = sum4(p, ends[3], ends[4], w, edge, scale, values, totals, base);
    edge = sum5(p, ends[4], ends[5], w, edge, scale, values, totals, base);
    edge = sum6(p, ends[5], ends[6], w, edge, scale, values, totals, base);
    edge = sum7(p, ends[6], ends[7], w, edge, scale, values, totals, base);
    sum8(p, ends[7], ends[8], w, edge, scale, values, totals, base);
  }

  // Each returns the edge after its last. Both positions derive from one counter, so that the
  // compiler hoists the range checks of both arrays.

  private static int sum1(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 2;
    for (int i = 0; i < pieces; i++) {
      int at = from + 2 * i;
      int edge = firstEdge + i;
      totals[base + p[at]] += one(p, at + 1, w, edge, values, scale);
    }
    return firstEdge + pieces;
  }

  private static int sum2(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 3;
    for (int i = 0; i < pieces; i++) {
      int at = from + 3 * i;
      int edge = firstEdge + 2 * i;
      totals[base + p[at]] += two(p, at + 1, w, edge, values, scale);
    }
    return firstEdge + 2 * pieces;
  }

  private static int sum3(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 4;
    for (int i = 0; i < pieces; i++) {
      int at = from + 4 * i;
      int edge = firstEdge + 3 * i;
      totals[base + p[at]] +=
          two(p, at + 1, w, edge, values, scale) + one(p, at + 3, w, edge + 2, values, scale);
    }
    return firstEdge + 3 * pieces;
  }

  private static int sum4(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 5;
    for (int i = 0; i < pieces; i++) {
      int at = from + 5 * i;
      int edge = firstEdge + 4 * i;
      totals[base + p[at]] += four(p, at + 1, w, edge, values, scale);
    }
    return firstEdge + 4 * pieces;
  }

  private static int sum5(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 6;
    for (int i = 0; i < pieces; i++) {
      int at = from + 6 * i;
      int edge = firstEdge + 5 * i;
      totals[base + p[at]] +=
          four(p, at + 1, w, edge, values, scale) + one(p, at + 5, w, edge + 4, values, scale);
    }
    return firstEdge + 5 * pieces;
  }

  private static int sum6(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 7;
    for (int i = 0; i < pieces; i++) {
      int at = from + 7 * i;
      int edge = firstEdge + 6 * i;
      totals[base + p[at]] +=
          four(p, at + 1, w, edge, values, scale) + two(p, at + 5, w, edge + 4, values, scale);
    }
    return firstEdge + 6 * pieces;
  }

  private static int sum7(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 8;
    for (int i = 0; i < pieces; i++) {
      int at = from + 8 * i;
      int edge = firstEdge + 7 * i;
      totals[base + p[at]] +=
          four(p, at + 1, w, edge, values, scale)
              + two(p, at + 5, w, edge + 4, values, scale)
              + one(p, at + 7, w, edge + 6, values, scale);
    }
    return firstEdge + 7 * pieces;
  }

  private static int sum8(
      char[] p,
      int from,
      int to,
      double[] w,
      int firstEdge,
      double scale,
      long[] values,
      long[] totals,
      int base) {
    int pieces = (to - from) / 9;
    for (int i = 0; i < pieces; i++) {
      int at = from + 9 * i;
      int edge = firstEdge + 8 * i;
      totals[base + p[at]] +=
          four(p, at + 1, w, edge, values, scale) + four(p, at + 5, w, edge + 4, values, scale);
    }
    return firstEdge + 8 * pieces;
  }

  private static long one(char[] slots, int at, double[] w, int edge, long[] values, double scale) {
    return EdgeFold.weigh(values[slots[at] & (values.length - 1)], w[edge], scale);
  }

  private static long two(char[] slots, int at, double[] w, int edge, long[] values, double scale) {
    return one(slots, at, w, edge, values, scale) + one(slots, at + 1, w, edge + 1, values, scale);
  }

  private static long four(
      char[] slots, int at, double[] w, int edge, long[] values, double scale) {
    return two(slots, at, w, edge, values, scale) + two(slots, at + 2, w, edge + 2, values, scale);
  }
}
