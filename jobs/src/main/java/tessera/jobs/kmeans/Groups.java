package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The upper level of a two-level search, as in an inverted file: k centroids, clustered into about
 * √k groups. Each worker builds it from the centroids alone, in a fixed order, so all have the
 * same.
 */
record Groups(Centroids centres, DistanceBounds members) {
  private static final int ITERATIONS = 3;

  /** At most; empty groups are dropped. */
  static int countFor(int clusters) {
    return (int) Math.ceil(Math.sqrt(clusters));
  }

  static Groups of(Centroids centroids) {
    int count = countFor(centroids.count());
    Centroids centres =
        new Centroids(
            IntStream.range(0, count)
                .mapToObj(group -> centroids.get((int) ((long) group * centroids.count() / count)))
                .toList());
    double[] middle = mean(IntStream.range(0, centroids.count()).toArray(), centroids);
    List<int[]> members = List.of();
    for (int iteration = 0; iteration < ITERATIONS; iteration++) {
      members = membersOf(centres, centroids);
      centres =
          new Centroids(members.stream().map(group -> centre(group, centroids, middle)).toList());
    }
    return new Groups(centres, new DistanceBounds(centroids, members));
  }

  private static List<int[]> membersOf(Centroids centres, Centroids centroids) {
    List<IntStream.Builder> groups =
        Stream.generate(IntStream::builder).limit(centres.count()).toList();
    Nearest search =
        new Nearest(
            centres,
            Nearest.EXACT,
            found -> groups.get(found.nearest()).accept((int) found.number));
    for (int index = 0; index < centroids.count(); index++) {
      search.add(index, centroids.row(index).floats(), 0);
    }
    search.flush();
    return groups.stream()
        .map(group -> group.build().toArray())
        .filter(group -> group.length > 0)
        .toList();
  }

  /**
   * The group's mean, moved out to its members' distance from the middle. In many dimensions the
   * mean of a large group lies near the middle, where it would be among the nearest for every
   * point.
   */
  private static double[] centre(int[] group, Centroids centroids, double[] middle) {
    double[] centre = mean(group, centroids);
    double total = 0;
    for (int index : group) {
      total += Centroids.distance(centroids.get(index), middle);
    }
    double own = Centroids.distance(centre, middle);
    double stretch = own > 0 ? total / group.length / own : 1;
    Arrays.setAll(centre, i -> middle[i] + stretch * (centre[i] - middle[i]));
    return centre;
  }

  private static double[] mean(int[] group, Centroids centroids) {
    double[] sum = new double[centroids.dimensions()];
    for (int index : group) {
      double[] centroid = centroids.get(index);
      for (int i = 0; i < sum.length; i++) {
        sum[i] += centroid[i];
      }
    }
    Arrays.setAll(sum, i -> sum[i] / group.length);
    return sum;
  }
}
