package tessera.jobs.kmeans;

import tessera.jobs.kmeans.DistanceBounds.Stripe;

/** Floors from products of floats, which need no slack. */
final class FloatFilter extends Filter {
  private static final int PANEL_WIDTH = 2 * Simd.FLOAT_LANES;

  private final float[] centre;
  private final Measures points;
  private final float[][] rows;
  private final float[][] products = new float[SLOTS][Simd.COLUMNS];
  private Measures multiplied = new Measures(0);

  static final class Columns extends Measures {
    /** Each holds a few centroids, dimension by dimension. */
    private final float[][] panels;

    Columns(DistanceBounds bounds, int[] members) {
      super(Math.ceilDiv(members.length, PANEL_WIDTH) * PANEL_WIDTH);
      float[] centred = new float[bounds.centre.length];
      panels = new float[terms.length / PANEL_WIDTH][centred.length * PANEL_WIDTH];
      for (int column = 0; column < members.length; column++) {
        setTerm(column, centred, bounds.centred(members[column], centred));
        float[] panel = panels[column / PANEL_WIDTH];
        for (int i = 0; i < centred.length; i++) {
          panel[i * PANEL_WIDTH + column % PANEL_WIDTH] = centred[i];
        }
      }
    }
  }

  FloatFilter(DistanceBounds bounds, int capacity) {
    centre = bounds.centre;
    points = new Measures(capacity);
    rows = new float[capacity][centre.length];
  }

  @Override
  void set(int row, float[] values, int offset) {
    points.setTerm(row, rows[row], Simd.subtractAndSquare(values, offset, centre, rows[row]));
  }

  @Override
  int multiply(Stripe stripe, int[] chosen, int from, int count) {
    Columns columns = stripe.floats();
    for (int panel = 0; panel < columns.panels.length; panel++) {
      for (int slot = 0; slot < count; slot += Simd.TILE_ROWS) {
        Simd.multiplyFloats(
            rows, chosen, from + slot, columns.panels[panel], products, slot, panel * PANEL_WIDTH);
      }
    }
    multiplied = columns;
    return columns.terms.length;
  }

  @Override
  int floors(int slot, int row, int skipped, int[] keys) {
    return multiplied.floors(products[slot], points, row, skipped, keys);
  }
}
