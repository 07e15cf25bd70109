package tessera.core.table.primitive;

/**
 * Merges whole rows, each so many longs of a {@link Merger}'s bits. Sums use the Vector API in an
 * executor that has it: the compiler does not vectorise a loop over two places in arrays of one
 * type, since they might overlap.
 */
public final class RowMerger {
  private static final boolean HAS_VECTOR_API =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  private final Merger merger;
  private final Merger.Kind kind;
  private final int width;

  /** How many longs of a row are left to {@link RowLanes}. */
  private final int inVectors;

  public RowMerger(Merger merger, int width) {
    this.merger = merger;
    this.width = width;
    kind = merger.kind();
    boolean isSum =
        kind != Merger.Kind.MIN && kind != Merger.Kind.MAX && kind != Merger.Kind.CUSTOM;
    inVectors = isSum ? wholeVectors(width) : 0;
  }

  /** How many of so many longs fill whole vectors. */
  static int wholeVectors(int longs) {
    return longs > 1 && HAS_VECTOR_API ? RowLanes.wholeVectors(longs) : 0;
  }

  public Merger merger() {
    return merger;
  }

  public int width() {
    return width;
  }

  /** Merges the row that begins at {@code start} into the one that begins at {@code at}. */
  public void merge(long[] into, int at, long[] from, int start) {
    if (width == 1) {
      into[at] = merger.apply(into[at], from[start]);
      return;
    }
    if (inVectors > 0) {
      RowLanes.add(kind, into, at, from, start, inVectors);
    }
    merger.mergeInto(into, at + inVectors, from, start + inVectors, width - inVectors);
  }

  /** Merges several rows into one. Their numbers are a range of an array. */
  public void mergeAll(long[] into, int at, long[] from, char[] rows, int first, int end) {
    int done = inVectors;
    for (int i = first; done > 0 && i < end; i++) {
      RowLanes.add(kind, into, at, from, rows[i] * width, done);
    }
    for (; kind == Merger.Kind.ADD && done + 4 <= width; done += 4) {
      addFourColumns(into, at, from, rows, first, end, done);
    }
    for (int i = first; done < width && i < end; i++) {
      merger.mergeInto(into, at + done, from, rows[i] * width + done, width - done);
    }
  }

  /** Keeps the sums in registers. */
  private void addFourColumns(
      long[] into, int at, long[] from, char[] rows, int first, int end, int column) {
    long a = 0;
    long b = 0;
    long c = 0;
    long d = 0;
    for (int i = first; i < end; i++) {
      int start = rows[i] * width + column;
      a += from[start];
      b += from[start + 1];
      c += from[start + 2];
      d += from[start + 3];
    }
    into[at + column] += a;
    into[at + column + 1] += b;
    into[at + column + 2] += c;
    into[at + column + 3] += d;
  }

  /** Merges a row of {@link RowFormat#toUnweighted}, multiplied by a weight. */
  public void mergeWeighted(long[] into, int at, long[] from, int start, double weight) {
    int done = 0;
    if (inVectors > 0
        && kind == Merger.Kind.ADD_FLOATS
        && Math.abs(Math.getExponent(weight)) < Float.MAX_EXPONENT) {
      RowLanes.addMultiple(into, at, from, start, (float) weight, inVectors);
      done = inVectors;
    }
    for (int i = done; i < width; i++) {
      into[at + i] = merger.apply(into[at + i], merger.weigh(from[start + i], weight));
    }
  }
}
