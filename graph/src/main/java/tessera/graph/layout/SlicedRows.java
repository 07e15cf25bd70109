package tessera.graph.layout;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.engine.table.primitive.Fold;

/**
 * Edges from one block of sources to a few thousand targets, as a sparse matrix in SELL-C-sigma
 * format (Kreutzer et al., 2014). A row is a target and a column is a source's slot. Rows are
 * sorted by length and cut into slices of four, so the loop over a slice has four independent sums,
 * and a trip count that rarely differs from the last one.
 *
 * <p>A slice is a word with its rows' numbers, then a word for each column, of four 16-bit slots.
 * Shorter rows are padded with slot 0, whose value is neutral. A long row is cut into several.
 */
public final class SlicedRows {
  /** Sigma: few enough rows that their totals, and nearby sources, stay in the fastest cache. */
  public static final int MAX_ROWS = 2048;

  private static final int SLICE_ROWS = 4;
  private static final int MAX_LENGTH = 64;
  private static final int FIELD = 0xffff;

  private final int rows;
  private final long[] words;

  /** Each slice's columns. */
  private final byte[] lengths;

  /** Four for each column. */
  private final double @Nullable [] weights;

  /** Where among the totals row 0 lies. */
  private int base;

  /** Where each row lies, if they are too far apart for offsets from the base. */
  private int @Nullable [] scattered;

  private SlicedRows(
      int rows, long[] words, byte[] lengths, double @Nullable [] weights, int base) {
    this.rows = rows;
    this.words = words;
    this.lengths = lengths;
    this.weights = weights;
    this.base = base;
  }

  /**
   * Merges each row's values into its total.
   *
   * @param values by slot; the length is a power of two, which spares the loops their range checks
   */
  public void mergeInto(long[] totals, long[] values, Combiner combiner) {
    if (scattered == null) {
      mergeInto(totals, base, values, combiner);
    } else {
      long[] byRow = new long[rows];
      Arrays.fill(byRow, combiner.fold().identity());
      mergeInto(byRow, 0, values, combiner);
      combiner.mergeAll(byRow, 0, rows, scattered, 0, totals);
    }
  }

  /** Says, once, where each row's total lies. The indexes ascend. */
  public void renumber(int[] indexes) {
    base = indexes[0];
    if (indexes[rows - 1] - base > FIELD) {
      scattered = Arrays.copyOf(indexes, rows);
      return;
    }
    for (int slice = 0, at = 0; slice < lengths.length; at += 1 + lengths[slice++]) {
      long renumbered = 0;
      for (int shift = 0; shift < Long.SIZE; shift += Character.SIZE) {
        renumbered |= (long) (indexes[(int) (words[at] >>> shift) & FIELD] - base) << shift;
      }
      words[at] = renumbered;
    }
  }

  public long bytes() {
    return 8L * words.length
        + lengths.length
        + (weights == null ? 0 : 8L * weights.length)
        + (scattered == null ? 0 : 4L * rows);
  }

  private void mergeInto(long[] totals, int first, long[] values, Combiner combiner) {
    if (!combiner.isSum()) {
      merge(totals, first, values, combiner);
    } else if (combiner.weighted()) {
      sumWeighted(totals, first, values, Objects.requireNonNull(weights), combiner.scale());
    } else {
      sum(totals, first, values);
    }
  }

  private void sum(long[] totals, int first, long[] values) {
    long[] data = words;
    int mask = values.length - 1;
    int at = 0;
    for (byte length : lengths) {
      long targets = data[at];
      long a = 0;
      long b = 0;
      long c = 0;
      long d = 0;
      int last = at + length;
      do {
        long slots = data[++at];
        a += values[(int) slots & mask];
        b += values[(int) (slots >>> 16) & mask];
        c += values[(int) (slots >>> 32) & mask];
        d += values[(int) (slots >>> 48) & mask];
      } while (at < last);
      at++;
      add(totals, first, targets, a, b, c, d);
    }
  }

  private void sumWeighted(
      long[] totals, int first, long[] values, double[] factors, double scale) {
    long[] data = words;
    int mask = values.length - 1;
    int at = 0;
    int edge = 0;
    for (byte length : lengths) {
      long targets = data[at];
      long a = 0;
      long b = 0;
      long c = 0;
      long d = 0;
      int last = at + length;
      do {
        long slots = data[++at];
        a += Combiner.weigh(values[(int) slots & mask], factors[edge], scale);
        b += Combiner.weigh(values[(int) (slots >>> 16) & mask], factors[edge + 1], scale);
        c += Combiner.weigh(values[(int) (slots >>> 32) & mask], factors[edge + 2], scale);
        d += Combiner.weigh(values[(int) (slots >>> 48) & mask], factors[edge + 3], scale);
        edge += SLICE_ROWS;
      } while (at < last);
      at++;
      add(totals, first, targets, a, b, c, d);
    }
  }

  private static void add(long[] totals, int first, long targets, long a, long b, long c, long d) {
    totals[first + ((int) targets & FIELD)] += a;
    totals[first + ((int) (targets >>> 16) & FIELD)] += b;
    totals[first + ((int) (targets >>> 32) & FIELD)] += c;
    totals[first + (int) (targets >>> 48)] += d;
  }

  private void merge(long[] totals, int first, long[] values, Combiner combiner) {
    Fold fold = combiner.fold();
    double[] factors = combiner.weighted() ? weights : null;
    for (int slice = 0, at = 0; slice < lengths.length; at += 1 + lengths[slice++]) {
      for (int row = 0; row < SLICE_ROWS; row++) {
        int shift = row * Character.SIZE;
        int target = first + ((int) (words[at] >>> shift) & FIELD);
        long total = totals[target];
        for (int column = 0; column < lengths[slice]; column++) {
          long value = values[(int) (words[at + 1 + column] >>> shift) & FIELD];
          if (factors != null) {
            value = combiner.weigh(value, factors[SLICE_ROWS * (at - slice + column) + row]);
          }
          total = fold.apply(total, value);
        }
        totals[target] = total;
      }
    }
  }

  /** Converts compressed sparse rows (CSR). One thread uses an instance many times. */
  public static final class Builder {
    private final int[] nextOfLength = new int[MAX_LENGTH + 1];

    // The pieces that rows are cut into, longest first.
    private int[] pieceRows = new int[0];
    private int[] pieceStarts = new int[0];
    private int[] pieceLengths = new int[0];

    /**
     * Converts at most {@link #MAX_ROWS} rows. Until they are renumbered, row r's total lies at r.
     *
     * @param starts row r's edges are those from {@code starts[r]} to {@code starts[r + 1]}
     */
    public SlicedRows build(
        int[] starts, int fromRow, int toRow, char[] slots, double @Nullable [] weights) {
      int pieces = sortPieces(starts, fromRow, toRow);
      byte[] lengths = new byte[Math.ceilDiv(pieces, SLICE_ROWS)];
      int columns = 0;
      for (int slice = 0; slice < lengths.length; slice++) {
        lengths[slice] = (byte) pieceLengths[SLICE_ROWS * slice];
        columns += lengths[slice];
      }
      long[] words = new long[lengths.length + columns];
      for (int slice = 0, at = 0; slice < lengths.length; at += 1 + lengths[slice++]) {
        transpose(SLICE_ROWS * slice, slots, words, at);
      }
      double[] sliced = weights == null ? null : transposeWeights(weights, lengths, columns);
      return new SlicedRows(toRow - fromRow, words, lengths, sliced, fromRow);
    }

    /** A counting sort. Empty pieces, of row 0, fill the last slice. */
    private int sortPieces(int[] starts, int fromRow, int toRow) {
      Arrays.fill(nextOfLength, 0);
      for (int row = fromRow; row < toRow; row++) {
        int length = starts[row + 1] - starts[row];
        nextOfLength[MAX_LENGTH] += length / MAX_LENGTH;
        nextOfLength[length % MAX_LENGTH]++;
      }
      int all = 0;
      for (int length = MAX_LENGTH; length >= 0; length--) {
        int count = nextOfLength[length];
        nextOfLength[length] = all;
        all += count;
      }
      int pieces = nextOfLength[0];
      if (pieceRows.length < all + SLICE_ROWS) {
        pieceRows = new int[2 * all + SLICE_ROWS];
        pieceStarts = new int[pieceRows.length];
        pieceLengths = new int[pieceRows.length];
      }
      for (int row = fromRow; row < toRow; row++) {
        int start = starts[row];
        for (; starts[row + 1] - start >= MAX_LENGTH; start += MAX_LENGTH) {
          addPiece(row - fromRow, start, MAX_LENGTH);
        }
        addPiece(row - fromRow, start, starts[row + 1] - start);
      }
      Arrays.fill(pieceRows, pieces, pieces + SLICE_ROWS, 0);
      Arrays.fill(pieceLengths, pieces, pieces + SLICE_ROWS, 0);
      return pieces;
    }

    private void addPiece(int row, int start, int length) {
      int piece = nextOfLength[length]++;
      pieceRows[piece] = row;
      pieceStarts[piece] = start;
      pieceLengths[piece] = length;
    }

    private void transpose(int piece, char[] slots, long[] words, int at) {
      words[at] =
          word(pieceRows[piece], pieceRows[piece + 1], pieceRows[piece + 2], pieceRows[piece + 3]);
      int a = pieceStarts[piece];
      int b = pieceStarts[piece + 1];
      int c = pieceStarts[piece + 2];
      int d = pieceStarts[piece + 3];
      int shortest = pieceLengths[piece + 3];
      for (int i = 0; i < shortest; i++) {
        words[at + 1 + i] = word(slots[a + i], slots[b + i], slots[c + i], slots[d + i]);
      }
      for (int row = 0; pieceLengths[piece + row] > shortest; row++) {
        for (int i = shortest; i < pieceLengths[piece + row]; i++) {
          words[at + 1 + i] |= (long) slots[pieceStarts[piece + row] + i] << (row * Character.SIZE);
        }
      }
    }

    private double[] transposeWeights(double[] weights, byte[] lengths, int columns) {
      double[] sliced = new double[SLICE_ROWS * columns];
      for (int slice = 0, at = 0; slice < lengths.length; at += SLICE_ROWS * lengths[slice++]) {
        for (int row = 0; row < SLICE_ROWS; row++) {
          int piece = SLICE_ROWS * slice + row;
          for (int i = 0; i < pieceLengths[piece]; i++) {
            sliced[at + SLICE_ROWS * i + row] = weights[pieceStarts[piece] + i];
          }
        }
      }
      return sliced;
    }

    private static long word(long a, long b, long c, long d) {
      return a | b << 16 | c << 32 | d << 48;
    }
  }
}
