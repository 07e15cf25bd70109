package tessera.jobs.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.protocol.Event;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.World;

/** The SIMD arithmetic against plain loops. The build runs it at several register widths. */
@Tag("simd")
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class ArithmeticTest {
  private static final int COUNT = 700;
  private static final int[][] DIMENSIONS_AND_CLUSTERS = {
    {1, 1}, {2, 5}, {16, 32}, {43, 70}, {17, 150}, {64, 33}, {128, 64}, {150, 270}
  };

  @ParameterizedTest
  @EnumSource
  void screeningNeverChangesTheNearestCentroidOrItsDistance(Data data) {
    for (int[] shape : DIMENSIONS_AND_CLUSTERS) {
      float[][] points = data.points(COUNT, shape[0], shape[1]);
      Centroids centroids = Data.firstOf(points, shape[1]);
      for (int round = 0; round < (shape[0] > 64 ? 2 : 12); round++) {
        int[] clusters = new int[COUNT];
        double[] distances = new double[COUNT];
        Nearest.findAll(
            Data.view(points, 0, COUNT),
            centroids,
            point -> {
              clusters[(int) point.number] = point.nearest();
              distances[(int) point.number] += point.distance();
            });
        for (int number = 0; number < COUNT; number++) {
          assertThat(clusters[number]).isEqualTo(plainNearest(points[number], centroids));
          assertThat(distances[number])
              .isEqualTo(plainDistance(points[number], centroids.get(clusters[number])));
        }
        centroids = means(points, clusters, centroids);
      }
    }
  }

  /** The reference searches all centroids, and sums all points, afresh in each round. */
  @ParameterizedTest
  @EnumSource
  void boundsAndKeptSumsNeverChangeAClusterOrACentroid(Data data, JobTester tester) {
    for (int[] shape : Arrays.copyOf(DIMENSIONS_AND_CLUSTERS, 6)) {
      float[][] points = data.points(COUNT, shape[0], shape[1]);
      Centroids centroids = Data.firstOf(points, shape[1]);
      tester.file("in.fvecs", Data.firstOf(points, COUNT).toFvecs(0, COUNT));
      tester
          .file("start.fvecs", centroids.toFvecs(0, shape[1]))
          .workers(1)
          .partitions(2)
          .crashRuns(0);
      JobResult result =
          tester.run(
              KMeans::new,
              "--input",
              "in.fvecs",
              "--centroids",
              "start.fvecs",
              "--iterations",
              "12");
      for (int round = 0; round < 12; round++) {
        centroids = means(points, plainClusters(points, centroids), centroids);
      }
      assertThat(result.file("centroids.fvecs")).isEqualTo(centroids.toFvecs(0, shape[1]));
      int[] clusters =
          plainClusters(
              points, Centroids.FLOAT_CODEC.decode(Centroids.FLOAT_CODEC.encode(centroids)));
      assertThat(result.byKey())
          .hasSize(COUNT)
          .allSatisfy(
              (number, cluster) ->
                  assertThat(cluster).isEqualTo("" + clusters[Integer.parseInt(number)]));
    }
  }

  @ParameterizedTest
  @EnumSource
  void theCostOfEachRoundIsTheExactSumOfTheDistances(Data data) {
    for (int[] shape : Arrays.copyOf(DIMENSIONS_AND_CLUSTERS, 6)) {
      float[][] points = data.points(COUNT, shape[0], shape[1]);
      Centroids centroids = Data.firstOf(points, shape[1]);
      Map<String, byte[]> files =
          Map.of(
              World.SHARED + "/in.fvecs", Data.firstOf(points, COUNT).toFvecs(0, COUNT),
              World.SHARED + "/start.fvecs", centroids.toFvecs(0, shape[1]));
      List<String> options =
          List.of("--input", "in.fvecs", "--centroids", "start.fvecs", "--iterations", "12");
      List<Event> rounds =
          new SingleJobRun(KMeans::new, options, files)
              .run(1, 2, 0, _ -> {}).requireDone().events().stream()
                  .filter(event -> event.kind().equals("round"))
                  .toList();

      assertThat(rounds).as("the rounds until no centroid moved").hasSizeBetween(2, 12);
      for (Event round : rounds) {
        int[] clusters = plainClusters(points, centroids);
        BigDecimal cost = BigDecimal.ZERO;
        for (int number = 0; number < COUNT; number++) {
          double distance = plainDistance(points[number], centroids.get(clusters[number]));
          cost = cost.add(new BigDecimal(distance));
        }
        assertThat(round.get("cost").map(Double::valueOf)).contains(cost.doubleValue());
        centroids = means(points, clusters, centroids);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void noFloorIsAboveItsDistance(Data data) {
    for (int dimensions : new int[] {1, 2, 7, 128, 129, 300}) {
      float[][] points = data.points(Filter.SLOTS, dimensions, dimensions);
      Centroids centroids = Data.firstOf(points, 50);
      DistanceBounds bounds = centroids.bounds();
      int[] rows = IntStream.range(0, points.length).toArray();
      for (Filter filter :
          List.of(new ShortFilter(bounds, rows.length), new FloatFilter(bounds, rows.length))) {
        Arrays.stream(rows).forEach(row -> filter.set(row, points[row], 0));
        filter.multiply(bounds.groups.getFirst().getFirst(), rows, 0, rows.length);
        int[] keys = new int[Simd.COLUMNS];
        for (int row : rows) {
          filter.floors(row, row, -1, keys);
          for (int index = 0; index < centroids.count(); index++) {
            double floor = Float.intBitsToFloat(keys[index] & -Simd.COLUMNS);
            double distance = plainDistance(points[row], centroids.get(index));
            boolean easy = data == Data.UNIFORM && dimensions >= 128 && distance > 0;
            assertThat(floor).isBetween(easy ? 0.9 * distance : -Double.MAX_VALUE, distance);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTwoLevelSearchIsExactWithinTheNearestGroups(Data data) {
    float[][] points = data.points(COUNT, 21, 3);
    Centroids centroids = Data.firstOf(points, 300);
    Groups groups = centroids.groups();
    int[] found = new int[COUNT];
    Nearest search =
        new Nearest(centroids, 3, point -> found[(int) point.number] = point.nearest());
    Data.view(points, 0, COUNT).forEach(search::add);
    search.flush();
    for (int number = 0; number < COUNT; number++) {
      Stream<Integer> probed =
          IntStream.range(0, groups.centres().count())
              .boxed()
              .sorted(byDistance(points[number], groups.centres()))
              .limit(3)
              .flatMap(group -> groups.members().groups.get(group).stream())
              .flatMap(stripe -> Arrays.stream(stripe.members).boxed());
      assertThat(probed.min(byDistance(points[number], centroids))).contains(found[number]);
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
    ClusterSum total = sumOf(points, 0, 1, 333, COUNT);
    assertThat(ClusterSum.CODEC.encode(total))
        .isEqualTo(ClusterSum.CODEC.encode(sumOf(points, 0, COUNT)));
    for (int i = 0; i < 19; i++) {
      BigDecimal sum = BigDecimal.ZERO;
      for (float[] point : points) {
        sum = sum.add(new BigDecimal(point[i]));
      }
      double mean = sum.divide(BigDecimal.valueOf(COUNT), MathContext.DECIMAL128).doubleValue();
      assertThat(total.mean()[i]).isCloseTo(mean, within(2 * Math.ulp(mean)));
    }
  }

  private static ClusterSum sumOf(float[][] points, int... cuts) {
    ClusterSum total = new ClusterSum();
    for (int part = 1; part < cuts.length; part++) {
      ClusterSum sum = new ClusterSum();
      Arrays.stream(points, cuts[part - 1], cuts[part])
          .forEach(point -> sum.add(point, 0, 1, new double[point.length]));
      total = total.merge(ClusterSum.CODEC.decode(ClusterSum.CODEC.encode(sum)));
    }
    return total;
  }

  private static Centroids means(float[][] points, int[] clusters, Centroids previous) {
    List<ClusterSum> sums = Stream.generate(ClusterSum::new).limit(previous.count()).toList();
    for (int number = 0; number < points.length; number++) {
      sums.get(clusters[number]).add(points[number], 0, 1, new double[previous.dimensions()]);
    }
    return new Centroids(
        IntStream.range(0, sums.size())
            .mapToObj(at -> sums.get(at).count() > 0 ? sums.get(at).mean() : previous.get(at))
            .toList());
  }

  private static Comparator<Integer> byDistance(float[] point, Centroids centroids) {
    return Comparator.<Integer>comparingDouble(index -> plainDistance(point, centroids.get(index)))
        .thenComparing(Comparator.naturalOrder());
  }

  private static int[] plainClusters(float[][] points, Centroids centroids) {
    return Arrays.stream(points).mapToInt(point -> plainNearest(point, centroids)).toArray();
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
