package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The upper level of a two-level search, as in an inverted file: k centroids, clustered into about
 * √k groups. Each worker builds it from the centroids alone, in a fixed order, so all have the
 * same. Its kernels share that work.
 */
record Groups(Centroids centres, DistanceBounds members) {
  private static final int ITERATIONS = 3;

  /** How many centroids a kernel takes at a time. */
  private static final int PIECE = 2048;

  /** At most; empty groups are dropped. */
  static int countFor(int clusters) {
    return (int) Math.ceil(Math.sqrt(clusters));
  }

  static Groups of(Centroids centroids, SharedWork work) {
    Centroids centres = work.once("seeds", () -> seeds(centroids));
    double[] middle =
        work.once("middle", () -> mean(IntStream.range(0, centroids.count()).toArray(), centroids));
    List<int[]> members = List.of();
    for (int iteration = 0; iteration < ITERATIONS; iteration++) {
      Centroids before = centres;
      List<int[]> nearest =
          work.each(
              "search " + iteration,
              Math.ceilDiv(centroids.count(), PIECE),
              piece -> nearest(before, centroids, piece * PIECE));
      List<int[]> groups = work.once("members " + iteration, () -> membersOf(before, nearest));
      List<double[]> moved =
          work.each(
              "means " + iteration,
              groups.size(),
              group -> centre(groups.get(group), centroids, middle));
      centres = work.once("centres " + iteration, () -> new Centroids(moved));
      members = groups;
    }
    return new Groups(centres, new DistanceBounds(centroids, members));
  }

  private static Centroids seeds(Centroids centroids) {
    int count = countFor(centroids.count());
    return new Centroids(
        IntStream.range(0, count)
            .mapToObj(group -> centroids.row((int) ((long) group * centroids.count() / count))));
  }

  /** The groups of one piece of the centroids. */
  private static int[] nearest(Centroids centres, Centroids centroids, int first) {
    int[] groups = new int[Math.min(PIECE, centroids.count() - first)];
    Nearest search =
        new Nearest(centres, Nearest.EXACT, found -> groups[(int) found.number] = found.nearest());
    for (int at = 0; at < groups.length; at++) {
      search.add(at, centroids.row(first + at).floats(), 0);
    }
    search.flush();
    return groups;
  }

  private static List<int[]> membersOf(Centroids centres, List<int[]> nearest) {
    List<IntStream.Builder> groups =
        Stream.generate(IntStream::builder).limit(centres.count()).toList();
    int index = 0;
    for (int[] piece : nearest) {
      for (int group : piece) {
        groups.get(group).accept(index++);
      }
    }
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
