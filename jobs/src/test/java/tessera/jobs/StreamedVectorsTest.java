package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static tessera.jobs.KMeansTest.fvecs;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.StratifiedSample;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.kmeans.KMeans;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** K-means on a sample, assigning alone, the cosine, and dedup on vectors. */
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class StreamedVectorsTest {
  @Test
  void aSampleIsTrainedOnAloneAndEveryVectorGetsItsNearestCentroid(JobTester tester) {
    double[][] points = gaussian(900, 7, 1);
    StratifiedSample drawn = new StratifiedSample(900, 200, 5);
    double[][] sample =
        LongStream.range(0, 200)
            .mapToObj(index -> points[(int) drawn.member(index)])
            .toArray(double[][]::new);
    tester
        .file("all", fvecs(points))
        .file("sample", fvecs(sample))
        .file("start", fvecs(Arrays.copyOf(points, 9)));
    String common = "--centroids start --iterations 1 --distances --input ";
    JobResult result =
        kmeans(tester.partitions(4), common + "all --sample 200 --seed 5 --part-size 60");

    assertThat(result.rounds()).as("one of training, and four of labels").isEqualTo(5);
    assertThat(result.file("centroids.fvecs"))
        .isEqualTo(kmeans(tester.crashRuns(0), common + "sample").file("centroids.fvecs"));
    checkLabels(result, points, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--k 20", "--k 300 --probes 2 --metric cosine"})
  void aStartFromPartOfTheSampleDependsOnlyOnTheSeed(String choice, JobTester tester) {
    tester.file("all", fvecs(gaussian(12_000, 3, 2)));
    String options = "--input all --sample 10000 --iterations 2 " + choice;
    JobResult result = kmeans(tester.crashRuns(2), options);
    assertThat(result.warning()).isEmpty();

    tester.workers(5).partitions(17).crashRuns(0);
    assertThat(kmeans(tester, options + " --part-size 300").byKey()).isEqualTo(result.byKey());
    assertThat(kmeans(tester, options + " --seed 2").byKey()).isNotEqualTo(result.byKey());
  }

  @Test
  void aSampleMayExceedTheInputButNotFallShortOfK(JobTester tester) {
    tester.file("all", fvecs(gaussian(50, 2, 3))).crashRuns(0);
    assertThat(kmeans(tester, "--input all --k 5 --sample 1M").lines()).hasSize(50);
    assertThatThrownBy(() -> kmeans(tester, "--input all --k 5 --sample 4"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--sample takes only 4");
  }

  @Test
  void fewerVectorsThanCentroidsCanBeAssigned(JobTester tester) {
    double[][] points = gaussian(2, 5, 4);
    byte[] centroids = fvecs(gaussian(100, 5, 5));
    tester.file("new", fvecs(points)).file("model", centroids);
    JobResult result = kmeans(tester, "--input new --centroids model --iterations 0 --distances");
    assertThat(result.file("centroids.fvecs")).isEqualTo(centroids);
    assertThat(result.warning()).isEmpty();
    checkLabels(result, points, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --sample 300"})
  void theCosineIgnoresLengthsAndItsCentroidsAssignAlikeAgain(String sample, JobTester tester) {
    double[][] points = gaussian(600, 9, 6);
    double[][] scaled = new double[points.length][];
    Arrays.setAll(
        scaled, at -> Arrays.stream(points[at]).map(x -> Math.scalb(x, at % 200 - 100)).toArray());
    tester.file("points", fvecs(points)).file("scaled", fvecs(scaled));
    String common = "--metric cosine --distances --input ";
    JobResult result = kmeans(tester, common + "points --k 12" + sample);
    for (double[] centroid : centroidsOf(result, 9)) {
      assertThat(squared(centroid, new double[9])).isCloseTo(1, within(2e-7));
    }
    checkLabels(result, Arrays.stream(points).map(x -> unit(x)).toArray(double[][]::new), 0.5);

    tester.crashRuns(0).file("model", result.file("centroids.fvecs"));
    assertThat(kmeans(tester, common + "scaled --k 12" + sample).byKey()).isEqualTo(result.byKey());
    JobResult again = kmeans(tester, common + "points --centroids model --iterations 0");
    assertThat(again.byKey()).isEqualTo(result.byKey());
    assertThat(again.file("centroids.fvecs")).isEqualTo(result.file("centroids.fvecs"));
  }

  @Test
  void aClusterWhoseDirectionsCancelKeepsItsCentroid(JobTester tester) {
    tester.file("points", fvecs(new double[][] {{1, 0}, {-2, 0}})).crashRuns(0);
    tester.file("start", fvecs(new double[][] {{0, 5}}));
    assertThat(
            kmeans(tester, "--input points --centroids start --metric cosine")
                .file("centroids.fvecs"))
        .isEqualTo(fvecs(new double[][] {{0, 1}}));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--k 1", "--k 1 --sample 1", "--centroids one --iterations 0"})
  void aZeroVectorIsABadRecordUnderTheCosine(String choice, JobTester tester) {
    tester.file("in", fvecs(new double[][] {{1, 2}, {0, -0.0}, {2, 1}})).crashRuns(0);
    tester.file("one", fvecs(new double[][] {{1, 1}}));
    String options = "--input in " + choice;
    assertThat(kmeans(tester, options).lines()).hasSize(3);
    assertThatThrownBy(() -> kmeans(tester, options + " --metric cosine"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("vector 1", "only zeros");
    assertThat(kmeans(tester, options + " --metric cosine --max-bad-records 1").lines())
        .containsExactly("0 0", "2 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void dedupIsExactIfEveryClusterMayBeSearched(int dimensions, JobTester tester) {
    double[][] points = families(700, dimensions);
    tester.file("in", fvecs(points)).crashRuns(3);
    assertThat(dedup(tester, "--input in --k 30 --neighbours 29").byKey())
        .isEqualTo(exactGroups(points));
  }

  @Test
  void dedupTakesALargeClusterInBlocks(JobTester tester) {
    double[][] points = families(300, 20_000);
    tester.file("in", fvecs(points)).crashRuns(0);
    assertThat(dedup(tester, "--input in --k 2").byKey()).isEqualTo(exactGroups(points));
  }

  @Test
  void dedupMissesTheSamePairsOnAnyClusterAndJoinsNoOthers(JobTester tester) {
    double[][] points = families(700, 40);
    Map<String, String> exact = exactGroups(points);
    String options = "--input in --k 60 --neighbours 0";
    Map<String, String> found = dedup(tester.file("in", fvecs(points)), options).byKey();
    assertThat(found)
        .isNotEqualTo(exact)
        .allSatisfy((id, group) -> assertThat(exact.get(group)).isEqualTo(exact.get(id)));
    assertThat(dedup(tester.workers(5).partitions(17).crashRuns(0), options).byKey())
        .isEqualTo(found);
  }

  @Test
  void dedupNamesAGroupByItsSmallestId(JobTester tester) {
    String longId = "b".repeat(100);
    tester.file("in.csv", "id,x,y\nc,1,2\n" + longId + ",3,6\na,2,1\nd,1,2\n").crashRuns(0);
    assertThat(dedup(tester, "--input in.csv --header --similarity 1").lines())
        .containsExactlyInAnyOrder("a a", "c " + longId, "d " + longId, longId + " " + longId);
  }

  private static void checkLabels(JobResult result, double[][] points, double scale) {
    double[][] centroids = centroidsOf(result, points[0].length);
    Set<Integer> numbers =
        result.lines().stream()
            .map(
                line -> {
                  String[] fields = line.split(" ", -1);
                  double[] point = points[Integer.parseInt(fields[0])];
                  int nearest =
                      IntStream.range(0, centroids.length)
                          .boxed()
                          .min(Comparator.comparingDouble(at -> squared(point, centroids[at])))
                          .orElseThrow();
                  assertThat(fields[1]).isEqualTo("" + nearest);
                  assertThat(Double.parseDouble(fields[2]))
                      .isCloseTo(scale * squared(point, centroids[nearest]), within(1e-6));
                  return Integer.valueOf(fields[0]);
                })
            .collect(Collectors.toSet());
    assertThat(numbers).hasSameSizeAs(points).hasSameSizeAs(result.lines());
  }

  /** Components of the pairs with a cosine of 0.95. */
  private static Map<String, String> exactGroups(double[][] points) {
    double[][] units = Arrays.stream(points).map(x -> unit(x)).toArray(double[][]::new);
    int[] groups = IntStream.range(0, points.length).toArray();
    for (int one = 0; one < points.length; one++) {
      for (int other = 0; other < one; other++) {
        if (squared(units[one], units[other]) <= 0.1) {
          int kept = Math.min(groups[one], groups[other]);
          int gone = Math.max(groups[one], groups[other]);
          Arrays.setAll(groups, at -> groups[at] == gone ? kept : groups[at]);
        }
      }
    }
    Map<String, String> byId = new HashMap<>();
    IntStream.range(0, points.length).forEach(at -> byId.put("" + at, "" + groups[at]));
    return byId;
  }

  /** Half are copies of an earlier one: exact, or with noise on either side of the threshold. */
  private static double[][] families(int count, int dimensions) {
    Random random = new Random(7);
    double[][] points = gaussian(count, dimensions, 8);
    for (int at = 1; at < count; at += 2) {
      double noise = random.nextInt(5) * 0.11;
      points[at] =
          Arrays.stream(points[random.nextInt(at)])
              .map(x -> (float) (x + noise * random.nextGaussian()))
              .toArray();
    }
    return points;
  }

  private static double[][] gaussian(int count, int dimensions, long seed) {
    Random random = new Random(seed);
    double[][] points = new double[count][dimensions];
    Arrays.stream(points).forEach(x -> Arrays.setAll(x, _ -> (float) random.nextGaussian()));
    return points;
  }

  private static double[] unit(double[] point) {
    double length = Math.sqrt(squared(point, new double[point.length]));
    return Arrays.stream(point).map(x -> x / length).toArray();
  }

  private static double squared(double[] one, double[] other) {
    double total = 0;
    for (int i = 0; i < one.length; i++) {
      total += (one[i] - other[i]) * (one[i] - other[i]);
    }
    return total;
  }

  private static JobResult kmeans(JobTester tester, String options) {
    return tester.run(KMeans::new, options.split(" ", -1));
  }

  private static JobResult dedup(JobTester tester, String options) {
    return tester.run(Dedup::new, (options + " --metric cosine").split(" ", -1));
  }

  private static double[][] centroidsOf(JobResult result, int dimensions) {
    ByteBuffer bytes =
        ByteBuffer.wrap(result.file("centroids.fvecs")).order(ByteOrder.LITTLE_ENDIAN);
    double[][] centroids = new double[bytes.limit() / (4 + 4 * dimensions)][dimensions];
    for (double[] centroid : centroids) {
      assertThat(bytes.getInt()).isEqualTo(dimensions);
      Arrays.setAll(centroid, _ -> bytes.getFloat());
    }
    return centroids;
  }
}
