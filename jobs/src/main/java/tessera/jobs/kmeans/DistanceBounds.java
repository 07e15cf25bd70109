package tessera.jobs.kmeans;

import java.util.Arrays;

/**
 * Gives a batch of points a <em>floor</em> under their squared distance to every centroid, at the
 * speed of a float32 matrix product. Floors only rule centroids out, so their bits may differ
 * between processors.
 *
 * <p>A floor is {@code |x|² + |c|² - 2 x·c}, less all that rounding can have added: with d
 * dimensions, under {@code (3d + 8) · 2^-24} of {@code |x|² + |c|²}. Both are measured from the
 * middle of the centroids, which keeps floors tight for data that is far from the origin. Where a
 * float would overflow, the floor is negative.
 *
 * <p>Centroids stand in <em>groups</em> of whole tiles, and a point may need only some of them. The
 * last group is padded with infinite floors.
 */
final class DistanceBounds {
  /** Covers whatever is lost to underflow. */
  private static final float LEAST_MARGIN = 1e-30f;

  private static final float MAX_SQUARED_LENGTH = 1e37f;

  /** A point keeps two bytes for each group, which this holds to a sixteenth of its own size. */
  private static final int DIMENSIONS_PER_GROUP = 8;

  private static final int MOST_GROUPS = 16;

  private static final int CENTRE_SAMPLES = 31;

  private final float[] centre;
  private final float shrink;
  private final int groupPanels;

  /** Each holds -2c for one SIMD register's worth of centroids, dimension by dimension. */
  private final float[][] panels;

  private final float[] centroidTerms;

  DistanceBounds(Centroids centroids) {
    int dimensions = centroids.dimensions();
    centre = middleOf(centroids);
    shrink = 1 - (4 * dimensions + 32) * 0x1p-24f;
    int lanes = Simd.FLOAT_LANES;
    int mostGroups = Math.clamp(dimensions / DIMENSIONS_PER_GROUP, 1, MOST_GROUPS);
    groupPanels = 2 * Math.ceilDiv(centroids.count(), 2 * lanes * mostGroups);
    int groups = Math.ceilDiv(centroids.count(), groupWidth());
    panels = new float[groups * groupPanels][dimensions * lanes];
    centroidTerms = new float[panels.length * lanes];
    Arrays.fill(centroidTerms, Float.POSITIVE_INFINITY);
    float[] centred = new float[dimensions];
    for (int index = 0; index < centroids.count(); index++) {
      double[] centroid = centroids.get(index);
      double squaredLength = 0;
      for (int i = 0; i < dimensions; i++) {
        centred[i] = (float) (centroid[i] - centre[i]);
        squaredLength += (double) centred[i] * centred[i];
      }
      centroidTerms[index] = termOf(centred, (float) squaredLength);
      for (int i = 0; i < dimensions; i++) {
        panels[index / lanes][i * lanes + index % lanes] = -2 * centred[i];
      }
    }
  }

  /** A median, because one wild centroid would drag a mean away from all the others. */
  private static float[] middleOf(Centroids centroids) {
    float[] middle = new float[centroids.dimensions()];
    double[] column = new double[Math.min(centroids.count(), CENTRE_SAMPLES)];
    for (int i = 0; i < middle.length; i++) {
      for (int sample = 0; sample < column.length; sample++) {
        column[sample] = centroids.get(sample * centroids.count() / column.length)[i];
      }
      Arrays.sort(column);
      middle[i] = (float) column[column.length / 2];
    }
    return middle;
  }

  int groups() {
    return panels.length / groupPanels;
  }

  /** How many centroids a group has, padding included. */
  int groupWidth() {
    return groupPanels * Simd.FLOAT_LANES;
  }

  /** Copies a point into a row for {@link #floors}, and returns its term. */
  float prepare(float[] values, int offset, float[] row) {
    return termOf(row, Simd.subtractAndSquare(values, offset, centre, row));
  }

  private float termOf(float[] centred, float squaredLength) {
    if (squaredLength <= MAX_SQUARED_LENGTH) {
      return squaredLength * shrink - LEAST_MARGIN;
    }
    Arrays.fill(centred, 0);
    return -2 * MAX_SQUARED_LENGTH;
  }

  /** Fills one group's floors for the chosen rows, whose list must have room for whole tiles. */
  void floors(int group, int[] chosen, int count, float[][] rows, float[] terms, float[][] floors) {
    for (int at = count; at % Simd.TILE_ROWS != 0; at++) {
      chosen[at] = chosen[0];
    }
    for (int panel = group * groupPanels; panel < (group + 1) * groupPanels; panel += 2) {
      for (int at = 0; at < count; at += Simd.TILE_ROWS) {
        Simd.multiplyTile(rows, terms, chosen, at, panels, centroidTerms, panel, floors);
      }
    }
  }
}
