package tessera.jobs.kmeans;

import java.util.Arrays;
import tessera.jobs.kmeans.DistanceBounds.Stripe;

/**
 * Floors from products of 16-bit integers, of which a register holds twice as many as floats.
 *
 * <p>A vector is scaled and rounded so that no <em>chunk</em> of 128 dimensions is longer than 181.
 * By Cauchy-Schwarz the product of two chunks is then within 181² = 32,761, and fits in a short.
 *
 * <p>With {@code x = p + e} and {@code c = q + f}, where p and q are rounded, {@code x·c - p·q =
 * e·c + p·f}, which is at most {@code |e||c| + |p||f|}. For any t above 0 that is at most {@code
 * √(|e|²/t + t|p|²) · √(|f|²/t + t|c|²)}. Those roots are the slacks. They are tightest when t is
 * the usual relative error.
 */
final class ShortFilter extends Filter {
  private static final int PANEL_WIDTH = 2 * Simd.SHORT_LANES;
  private static final int CHUNK = 128;

  /** Rounding lengthens a chunk by at most √128 / 2, which is under 5.7. */
  private static final float CHUNK_LENGTH = 175;

  /** Below this, underflow may have spoiled a squared length, so this is used instead. */
  private static final float LEAST_SQUARED_LENGTH = 1e-30f;

  /**
   * Far more than the rounding of a slack, and of the scaled values that its error is taken from.
   */
  private static final double SLACK_MARGIN = 1.002;

  private final float[] centre;
  private final float[] centred;
  private final Measures points;

  /** By chunk, and then by row. */
  private final int[][][] rows;

  private final short[][] products = new short[SLOTS][Simd.COLUMNS];
  private final float[][] totals = new float[SLOTS][Simd.COLUMNS];
  private Measures multiplied = new Measures(0);

  static final class Columns extends Measures {
    /** For each chunk, panels that hold a few centroids dimension by dimension. */
    private final short[][][] panels;

    Columns(DistanceBounds bounds, int[] members) {
      super(Math.ceilDiv(members.length, PANEL_WIDTH) * PANEL_WIDTH);
      float[] centred = new float[bounds.centre.length];
      int[][][] rounded = newRows(1, centred.length);
      panels = new short[rounded.length][][];
      Arrays.setAll(
          panels,
          chunk -> new short[terms.length / PANEL_WIDTH][rounded[chunk][0].length * PANEL_WIDTH]);
      for (int column = 0; column < members.length; column++) {
        setTerm(column, centred, bounds.centred(members[column], centred));
        quantize(centred, rounded, 0, this, column);
        for (int chunk = 0; chunk < rounded.length; chunk++) {
          fillLane(
              panels[chunk][column / PANEL_WIDTH], laneOf(column % PANEL_WIDTH), rounded[chunk][0]);
        }
      }
    }

    /** The lane that {@link Simd#widen} takes to this column. */
    private static int laneOf(int column) {
      int within = column % Simd.SHORT_LANES;
      return column - within + within % Simd.FLOAT_LANES * 2 + within / Simd.FLOAT_LANES;
    }

    private static void fillLane(short[] panel, int lane, int[] values) {
      for (int i = 0; i < values.length; i++) {
        panel[i * PANEL_WIDTH + lane] = (short) values[i];
      }
    }
  }

  ShortFilter(DistanceBounds bounds, int capacity) {
    bounds.helpToBuildShorts();
    centre = bounds.centre;
    centred = new float[centre.length];
    points = new Measures(capacity);
    rows = newRows(capacity, centre.length);
  }

  private static int[][][] newRows(int count, int dimensions) {
    int[][][] rows = new int[Math.ceilDiv(dimensions, CHUNK)][][];
    Arrays.setAll(rows, chunk -> new int[count][Math.min(CHUNK, dimensions - chunk * CHUNK)]);
    return rows;
  }

  /** Rounds a vector into a row, and sets its unit and slack. */
  private static void quantize(
      float[] centred, int[][][] rows, int row, Measures measures, int index) {
    float longest = 0;
    double squaredLength = 0;
    for (int chunk = 0; chunk < rows.length; chunk++) {
      float squared = Simd.squaredLength(centred, chunk * CHUNK, rows[chunk][row].length);
      longest = Math.max(longest, squared);
      squaredLength += squared;
    }
    float unit = (float) Math.sqrt(Math.max(longest, LEAST_SQUARED_LENGTH)) / CHUNK_LENGTH;
    double squaredError = 0;
    for (int chunk = 0; chunk < rows.length; chunk++) {
      squaredError += Simd.quantize(centred, chunk * CHUNK, 1 / unit, rows[chunk][row]);
    }
    // The rounded vector's squared length is at most (1 + t)|x|² + (1 + 1/t)|e|².
    double t = Math.sqrt(rows[0][row].length / 12.0) / CHUNK_LENGTH;
    double squaredSlack =
        (1 / t + t + 1) * unit * unit * squaredError
            + t * (1 + t) * (squaredLength + LEAST_SQUARED_LENGTH);
    measures.units[index] = unit;
    measures.slacks[index] = (float) (SLACK_MARGIN * Math.sqrt(squaredSlack));
  }

  @Override
  void set(int row, float[] values, int offset) {
    points.setTerm(row, centred, Simd.subtractAndSquare(values, offset, centre, centred));
    quantize(centred, rows, row, points, row);
  }

  @Override
  int multiply(Stripe stripe, int[] chosen, int from, int count) {
    Columns columns = stripe.shorts();
    for (int chunk = 0; chunk < rows.length; chunk++) {
      int column = 0;
      for (short[] panel : columns.panels[chunk]) {
        for (int slot = 0; slot < count; slot += Simd.TILE_ROWS) {
          Simd.multiplyShorts(rows[chunk], chosen, from + slot, panel, products, slot, column);
        }
        column += PANEL_WIDTH;
      }
      for (int slot = 0; slot < count; slot++) {
        Simd.widen(products[slot], column, totals[slot]);
      }
    }
    multiplied = columns;
    return columns.terms.length;
  }

  @Override
  int floors(int slot, int row, int skipped, int[] keys) {
    return multiplied.floors(totals[slot], points, row, skipped, keys);
  }
}
