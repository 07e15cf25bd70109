package tessera.jobs.kmeans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Centroids as a {@link Filter} reads them: measured from their middle, which keeps floors tight
 * for data that is far from the origin, and cut into stripes. A worker's kernels share one.
 */
final class DistanceBounds {
  private static final int CENTRE_SAMPLES = 31;

  final Centroids centroids;
  final float[] centre;

  /** The stripes of each group. An exact search has one group. */
  final List<List<Stripe>> groups = new ArrayList<>();

  private final List<Stripe> stripes = new ArrayList<>();
  private final SharedWork building = new SharedWork();

  /** Up to {@link Simd#COLUMNS} centroids. Each form of them is built on first use. */
  final class Stripe {
    final int[] members;
    private FloatFilter.@Nullable Columns floats;
    private ShortFilter.@Nullable Columns shorts;

    private Stripe(int[] members) {
      this.members = members;
    }

    /** -1 unless the centroid is in the run of consecutive ones with which the stripe begins. */
    int columnOf(int index) {
      int column = index - members[0];
      return column >= 0 && column < members.length && members[column] == index ? column : -1;
    }

    synchronized FloatFilter.Columns floats() {
      FloatFilter.Columns columns =
          floats != null ? floats : new FloatFilter.Columns(DistanceBounds.this, members);
      floats = keepsFloats((long) centroids.count() * centre.length) ? columns : null;
      return columns;
    }

    synchronized ShortFilter.Columns shorts() {
      if (shorts == null) {
        shorts = new ShortFilter.Columns(DistanceBounds.this, members);
      }
      return shorts;
    }
  }

  DistanceBounds(Centroids centroids, List<int[]> membersByGroup) {
    this.centroids = centroids;
    centre = middleOf(centroids);
    for (int[] members : membersByGroup) {
      List<Stripe> group = new ArrayList<>();
      for (int from = 0; from < members.length; from += Simd.COLUMNS) {
        int to = Math.min(members.length, from + Simd.COLUMNS);
        group.add(new Stripe(Arrays.copyOfRange(members, from, to)));
      }
      groups.add(group);
      stripes.addAll(group);
    }
  }

  /** Few searches change from shorts to floats, so a large model does not keep room for both. */
  static boolean keepsFloats(long elements) {
    return elements <= 1 << 28;
  }

  /**
   * Kernels that start together share this work, where their searches would wait for each other.
   */
  void helpToBuildShorts() {
    var _ = building.each("shorts", stripes.size(), at -> stripes.get(at).shorts());
  }

  /** Stores a centroid less the centre, and returns the squared length of that, roughly. */
  float centred(int index, float[] into) {
    double[] centroid = centroids.get(index);
    for (int i = 0; i < into.length; i++) {
      into[i] = (float) (centroid[i] - centre[i]);
    }
    return Simd.squaredLength(into, 0, into.length);
  }

  /** A median, because one wild centroid would drag a mean away from all the others. */
  private static float[] middleOf(Centroids centroids) {
    float[] middle = new float[centroids.dimensions()];
    double[] column = new double[Math.min(centroids.count(), CENTRE_SAMPLES)];
    double[][] samples = new double[column.length][];
    Arrays.setAll(
        samples, at -> centroids.get((int) ((long) at * centroids.count() / column.length)));
    for (int i = 0; i < middle.length; i++) {
      for (int sample = 0; sample < column.length; sample++) {
        column[sample] = samples[sample][i];
      }
      Arrays.sort(column);
      middle[i] = (float) column[column.length / 2];
    }
    return middle;
  }
}
