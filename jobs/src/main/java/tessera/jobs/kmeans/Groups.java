package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The upper level of a two-level search, as in an inverted file: k centroids, clustered into about
 * √k groups. Each worker builds it from the centroids alone, in a fixed order, so all have the
 * same. Its kernels share that work.
 *
 * <p>In many dimensions the mean of unrelated vectors lies near the middle, where it is among the
 * nearest for every point. So a group's centre is its mean moved outwards: to one radius for all
 * groups, or to that of its own members, which suits few dimensions. A trial shows which of the two
 * gives more even groups.
 */
record Groups(Centroids centres, DistanceBounds members) {
  private static final int ITERATIONS = 4;

  /** How many centroids a kernel takes at a time. */
  private static final int PIECE = 2048;

  /** At most; empty groups are dropped. */
  static int countFor(int clusters) {
    return (int) Math.ceil(Math.sqrt(clusters));
  }

  static Groups of(Centroids centroids, SharedWork work) {
    int[] all = IntStream.range(0, centroids.count()).toArray();
    double[] middle = work.once("middle", () -> mean(all, centroids));
    double radius = work.once("radius", () -> radius(all, centroids, middle));
    Centroids plain = work.once("plain", () -> seeds(centroids, seed -> seed));
    Centroids even =
        work.once("even", () -> seeds(centroids, seed -> atRadius(seed, middle, radius)));
    List<int[]> ofPlain = membersOf(plain, centroids, work, "plain");
    List<int[]> ofEven = membersOf(even, centroids, work, "even");
    boolean isEven = searchCost(ofEven) < searchCost(ofPlain);
    Function<int[], double[]> centreOf =
        group ->
            atRadius(
                mean(group, centroids), middle, isEven ? radius : radius(group, centroids, middle));
    List<int[]> members = isEven ? ofEven : ofPlain;
    for (int iteration = 1; ; iteration++) {
      List<int[]> groups = members;
      List<double[]> moved =
          work.each(
              "means " + iteration, groups.size(), group -> centreOf.apply(groups.get(group)));
      Centroids centres = work.once("centres " + iteration, () -> new Centroids(moved));
      if (iteration == ITERATIONS) {
        return work.once(
            "groups", () -> new Groups(centres, new DistanceBounds(centroids, groups)));
      }
      members = membersOf(centres, centroids, work, "" + iteration);
    }
  }

  private static Centroids seeds(Centroids centroids, UnaryOperator<double[]> move) {
    int count = countFor(centroids.count());
    return new Centroids(
        IntStream.range(0, count)
            .mapToObj(group -> centroids.get((int) ((long) group * centroids.count() / count)))
            .map(move)
            .toList());
  }

  /** Of searching each centroid's own group. */
  private static long searchCost(List<int[]> groups) {
    return groups.stream().mapToLong(group -> (long) group.length * group.length).sum();
  }

  private static List<int[]> membersOf(
      Centroids centres, Centroids centroids, SharedWork work, String name) {
    List<int[]> nearest =
        work.each(
            "search " + name,
            Math.ceilDiv(centroids.count(), PIECE),
            piece -> nearest(centres, centroids, piece * PIECE));
    return work.once("members " + name, () -> collect(centres, nearest));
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

  private static List<int[]> collect(Centroids centres, List<int[]> nearest) {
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

  private static double radius(int[] group, Centroids centroids, double[] middle) {
    double total = 0;
    for (int index : group) {
      total += Centroids.distance(centroids.get(index), middle);
    }
    return total / group.length;
  }

  private static double[] atRadius(double[] place, double[] middle, double radius) {
    double own = Centroids.distance(place, middle);
    double stretch = own > 0 ? radius / own : 1;
    double[] moved = new double[place.length];
    Arrays.setAll(moved, i -> middle[i] + stretch * (place[i] - middle[i]));
    return moved;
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
