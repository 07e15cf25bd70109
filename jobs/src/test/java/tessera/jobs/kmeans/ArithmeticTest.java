package tessera.jobs.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The SIMD arithmetic against plain loops. The build runs it at several register widths. */
@Tag("simd")
class ArithmeticTest {
  private static final int COUNT = 700;
  private static final int[][] DIMENSIONS_AND_CLUSTERS = {
    {1, 1}, {2, 5}, {16, 32}, {43, 70}, {17, 150}, {64, 33}
  };

  @ParameterizedTest
  @EnumSource
  void screeningAndBoundsNeverChangeTheNearestCentroidOrItsDistance(Data data) {
    for (int[] shape : DIMENSIONS_AND_CLUSTERS) {
      float[][] points = data.points(COUNT, shape[0], shape[1]);
      Scale scale = Scale.of(Data.view(points, 0, COUNT));
      Centroids centroids = Data.firstOf(points, shape[1]);
      Assignments assignments = new Assignments(COUNT, scale, centroids);
      for (int round = 0; round < 12; round++) {
        ClusterSums sums = new ClusterSums(scale, centroids.count());
        double shownCost = assignments.renew(Data.view(points, 0, COUNT), centroids).value();
        double[] distances = new double[COUNT];
        Nearest.findAll(
            Data.view(points, 0, COUNT),
            centroids,
            point -> distances[(int) point.number] += point.distance);
        BigDecimal cost = BigDecimal.ZERO;
        for (int number = 0; number < COUNT; number++) {
          int nearest = plainNearest(points[number], centroids);
          assertThat(assignments.clusterOf(number)).isEqualTo(nearest);
          assertThat(distances[number])
              .isEqualTo(plainDistance(points[number], centroids.get(nearest)));
          sums.add(points[number], 0, nearest, 1);
          cost = cost.add(new BigDecimal(distances[number]));
        }
        assertThat(assignments.sums.totals()).isEqualTo(sums.totals());
        assertThat(shownCost).isEqualTo(cost.doubleValue());
        centroids = ClusterSums.means(scale, sums.totals(), centroids);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void meansAreThoseOfExactSumsHoweverThePointsAreCut(Data data) {
    float[][] points = data.points(COUNT, 19, 1);
    // The second half all but cancels the first, so the mean is in the lowest bits.
    for (int number = 1; number < COUNT / 2; number++) {
      for (int i = 0; i < 10; i++) {
        points[COUNT - number][i] = -points[number][i];
      }
    }
    Centroids means = meansOf(points, 0, 1, 333, COUNT);
    assertThat(means.get(0)).isEqualTo(meansOf(points, 0, 0, COUNT).get(0));
    assertThat(means.get(1)).as("an empty cluster").isEqualTo(Centroids.widen(points[1]));
    for (int i = 0; i < 19; i++) {
      BigDecimal sum = BigDecimal.ZERO;
      for (float[] point : points) {
        sum = sum.add(new BigDecimal(point[i]));
      }
      double mean = sum.divide(BigDecimal.valueOf(COUNT), MathContext.DECIMAL128).doubleValue();
      assertThat(means.get(0)[i]).isCloseTo(mean, within(2 * Math.ulp(mean)));
    }
  }

  /** Puts every point in the first of two clusters. */
  private static Centroids meansOf(float[][] points, int... cuts) {
    Scale scale = Scale.of(Data.view(points, 0, 0));
    for (int part = 1; part < cuts.length; part++) {
      scale = scale.widen(Scale.of(Data.view(points, cuts[part - 1], cuts[part])));
    }
    long[] totals = new ClusterSums(scale, 2).totals();
    for (int part = 1; part < cuts.length; part++) {
      ClusterSums sums = new ClusterSums(scale, 2);
      Arrays.stream(points, cuts[part - 1], cuts[part]).forEach(point -> sums.add(point, 0, 0, 1));
      totals = ClusterSums.merge(totals, sums.totals());
    }
    return ClusterSums.means(scale, totals, Data.firstOf(points, 2));
  }

  private static int plainNearest(float[] point, Centroids centroids) {
    int nearest = 0;
    for (int index = 1; index < centroids.count(); index++) {
      if (plainDistance(point, centroids.get(index))
          < plainDistance(point, centroids.get(nearest))) {
        nearest = index;
      }
    }
    return nearest;
  }

  private static double plainDistance(float[] point, double[] centroid) {
    double[] sums = new double[8];
    for (int i = 0; i < point.length; i++) {
      sums[i % 8] += (point[i] - centroid[i]) * (point[i] - centroid[i]);
    }
    return ((sums[0] + sums[1]) + (sums[2] + sums[3]))
        + ((sums[4] + sums[5]) + (sums[6] + sums[7]));
  }
}
