package tessera.core.table.primitive;

/**
 * Merges whole rows, each so many longs of a {@link Merger}'s bits. Sums use the Vector API in an
 * executor that has it: the compiler does not vectorise a loop over two places in arrays of one
 * type, since they might overlap.
 */
public final class RowMerger {
  private static final boolean HAS_VECTOR_API =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  private static final int LINE_LONGS = 8;

  /** Beyond so much of a row, the processor fetches ahead by itself. */
  private static final int MAX_WARMED_LONGS = 80;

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

  /**
   * Loads a row's cache lines. A loop that does nothing else overlaps their misses. It must store
   * the sum of the results, or the loads are optimised away.
   */
  public long warm(long[] rows, int at) {
    int last = at + Math.min(width, MAX_WARMED_LONGS) - 1;
    long seen = rows[at] + rows[last];
    for (int line = at + LINE_LONGS; line < last; line += LINE_LONGS) {
      seen += rows[line];
    }
    return seen;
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
    int done = inVectors;
    // Written out, since the compiler's unrolling pays only for longer rows.
    for (; kind == Merger.Kind.ADD && done + 4 <= width; done += 4) {
      into[at + done] += from[start + done];
      into[at + done + 1] += from[start + done + 1];
      into[at + done + 2] += from[start + done + 2];
      into[at + done + 3] += from[start + done + 3];
    }
    merger.mergeInto(into, at + done, from, start + done, width - done);
  }

  /** Whether {@link #addAll} can be used. */
  public boolean addsWholeLines() {
    return kind == Merger.Kind.ADD && width % LINE_LONGS == 0;
  }

  /**
   * Adds up some rows in registers, and then to one row. Those of {@code from} begin at {@code
   * first}.
   */
  public void addAll(long[] into, int at, long[] from, int first, char[] rows, int start, int end) {
    for (int line = 0; line < width; line += LINE_LONGS) {
      long sum0 = 0;
      long sum1 = 0;
      long sum2 = 0;
      long sum3 = 0;
      long sum4 = 0;
      long sum5 = 0;
      long sum6 = 0;
      long sum7 = 0;
      for (int i = start; i < end; i++) {
        int row = first + rows[i] * width + line;
        sum0 += from[row];
        sum1 += from[row + 1];
        sum2 += from[row + 2];
        sum3 += from[row + 3];
        sum4 += from[row + 4];
        sum5 += from[row + 5];
        sum6 += from[row + 6];
        sum7 += from[row + 7];
      }
      int total = at + line;
      into[total] += sum0;
      into[total + 1] += sum1;
      into[total + 2] += sum2;
      into[total + 3] += sum3;
      into[total + 4] += sum4;
      into[total + 5] += sum5;
      into[total + 6] += sum6;
      into[total + 7] += sum7;
    }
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
