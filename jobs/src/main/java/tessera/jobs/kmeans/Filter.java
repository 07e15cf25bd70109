package tessera.jobs.kmeans;

import java.util.Arrays;
import tessera.jobs.kmeans.DistanceBounds.Stripe;

/**
 * Gives a batch of points a <em>floor</em> under their squared distance to each centroid, at the
 * speed of a matrix product. Floors only rule centroids out, so their bits may differ between
 * processors. Each kernel has its own filter.
 *
 * <p>A floor is {@code |x|² + |c|² - 2 x·c}, less all that rounding to floats can have added: with
 * d dimensions, under {@code (3d + 16) · 2^-24} of {@code |x|² + |c|²}. Each point and centroid has
 * a <em>term</em>, which is its squared length less that; the <em>unit</em> of its values; and a
 * <em>slack</em>. The product of two slacks bounds what coarser values took from {@code x·c}.
 */
abstract sealed class Filter permits FloatFilter, ShortFilter {
  /** How many rows are multiplied at a time. They and a stripe should fit in a core's cache. */
  static final int SLOTS = 10 * Simd.TILE_ROWS;

  /** Covers whatever is lost to underflow. */
  private static final float LEAST_MARGIN = 1e-30f;

  private static final float MAX_SQUARED_LENGTH = 1e37f;

  /** Of some points, or of a stripe's centroids. Padding has infinite floors. */
  static class Measures {
    final float[] terms;
    final float[] units;
    final float[] slacks;

    Measures(int count) {
      terms = new float[count];
      units = new float[count];
      slacks = new float[count];
      Arrays.fill(terms, Float.POSITIVE_INFINITY);
      Arrays.fill(units, 1);
    }

    /** Where a float could overflow, it clears the vector, and makes all its floors negative. */
    final void setTerm(int index, float[] centred, float squaredLength) {
      if (squaredLength <= MAX_SQUARED_LENGTH) {
        terms[index] = squaredLength * (1 - (4f * centred.length + 32) * 0x1p-24f) - LEAST_MARGIN;
      } else {
        Arrays.fill(centred, 0);
        terms[index] = -2 * MAX_SQUARED_LENGTH;
      }
    }

    /** The floors of one point under these centroids; see {@link Simd#floors}. */
    final int floors(float[] products, Measures points, int row, int skipped, int[] keys) {
      return Simd.floors(
          products,
          points.terms[row],
          points.units[row],
          points.slacks[row],
          terms,
          units,
          slacks,
          skipped,
          keys);
    }
  }

  /** Puts a point in a row. */
  abstract void set(int row, float[] values, int offset);

  /**
   * Multiplies at most {@link #SLOTS} chosen rows by a stripe, and returns its width with padding.
   * The list must go on to a whole tile.
   */
  abstract int multiply(Stripe stripe, int[] chosen, int from, int count);

  /** Gives the keys of a row that was just multiplied, once, and returns the lowest. */
  abstract int floors(int slot, int row, int skipped, int[] keys);
}
