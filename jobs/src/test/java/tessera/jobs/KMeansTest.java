package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.BadInputException;
import tessera.jobs.kmeans.KMeans;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** The whole k-means job. The tester repeats each run with crashes. */
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class KMeansTest {
  @Test
  void itIsLloydsAlgorithmEvenFarFromTheOrigin(JobTester tester) {
    Random random = new Random(1);
    double[][] points = new double[900][];
    Arrays.setAll(
        points, _ -> random.doubles(11, 1e5, 1e5 + 9).map(value -> (float) value).toArray());
    double[][] centroids = Arrays.copyOf(points, 7);
    tester
        .file("vectors/a", fvecs(Arrays.copyOf(points, 100)))
        .file("vectors/b", fvecs(Arrays.copyOfRange(points, 100, 900)))
        .file("start", fvecs(centroids));
    JobResult result = run(tester, "--input vectors --centroids start --iterations 6");

    for (int round = 0; round < 6; round++) {
      centroids = lloyd(points, centroids);
    }
    assertThat(result.rounds()).isEqualTo(6);
    assertThat(result.file("centroids.fvecs")).isEqualTo(fvecs(centroids));
    Arrays.stream(centroids).forEach(each -> Arrays.setAll(each, i -> (float) each[i]));
    Map<String, String> clusters = result.byKey();
    assertThat(clusters).hasSize(points.length);
    for (int number = 0; number < points.length; number++) {
      assertThat(clusters.get("" + number)).isEqualTo("" + nearest(points[number], centroids));
    }
  }

  @Test
  void tiesGoToTheLowestIndexAndAnEmptyClusterKeepsItsCentroid(JobTester tester) {
    tester.file("vectors", onALine(0, 2, 4)).file("start", onALine(3, 1, 90)).crashRuns(0);
    JobResult result = run(tester, "--input vectors --centroids start");
    assertThat(result.file("centroids.fvecs")).isEqualTo(onALine(3, 0, 90));
    assertThat(result.lines()).containsExactly("0 1", "1 0", "2 0");
    assertThat(result.notes()).containsExactly("converged in round 2");
    assertThat(result.warning().orElseThrow()).startsWith("1 of the 3 clusters are empty");
  }

  @Test
  void skippedVectorsLeaveTheOthersTheirNumbers(JobTester tester) {
    tester
        .file("in/a.csv", "0\n1,1\nx\n2\n")
        .file("in/b.fvecs", onALine(Double.NaN, 90))
        .file("start", onALine(3, 80));
    JobResult result =
        run(tester.crashRuns(2), "--input in --no-header --centroids start --max-bad-records 3");
    assertThat(result.lines()).containsExactly("0 0", "3 0", "5 1");
    assertThat(result.file("centroids.fvecs")).isEqualTo(onALine(1, 90));
    assertThatThrownBy(
            () -> run(tester, "--input in --no-header --centroids start --max-bad-records 2"))
        .hasMessageContaining("has 3 bad records");
  }

  @Test
  void anIdThatTheOutputCannotHoldIsFoundAtLoad(JobTester tester) {
    tester.file("a.csv", "a,1,2\n\"b\nc\",3,4\n").crashRuns(0);
    assertThatThrownBy(() -> run(tester, "--input a.csv --no-header --k 1"))
        .hasMessageContainingAll("a.csv:2", "line break");
    assertThat(run(tester, "--input a.csv --no-header --k 1 --max-bad-records 1").lines())
        .containsExactly("a 0");
  }

  @Test
  void itWarnsOnlyIfItMissesAToleranceThatWasGiven(JobTester tester) {
    tester.file("vectors", onALine(0, 2, 4)).file("start", onALine(3, 1)).crashRuns(0);
    String input = "--input vectors --centroids start ";
    assertThat(run(tester, input + "--iterations 1").warning()).isEmpty();
    assertThat(run(tester, input + "--iterations 2 --tolerance 0.5").warning()).isEmpty();
    assertThat(run(tester, input + "--iterations 1 --tolerance 0.5").warning().orElseThrow())
        .startsWith("did not converge to --tolerance 0.5");
    assertThatThrownBy(() -> run(tester, input + "--seed 2")).hasMessageContaining("leave one out");
  }

  @Test
  void theSampledStartFindsEveryCloudAndDependsOnlyOnTheSeed(JobTester tester) {
    // Twelve clouds, of which the last has two points and the first a third of them all.
    Random random = new Random(2);
    double[][] points =
        IntStream.range(0, 12)
            .flatMap(cloud -> IntStream.range(0, 2 + 300 / (1 + cloud * cloud * 3)).map(_ -> cloud))
            .mapToObj(
                cloud -> new double[] {cloud * 1000 + random.nextGaussian(), random.nextDouble()})
            .toArray(double[][]::new);
    tester.file("vectors", fvecs(points));
    JobResult result = run(tester, "--input vectors --k 12");
    Map<String, String> clusters = result.byKey();
    assertThat(Set.copyOf(clusters.values())).hasSize(12);
    assertThat(
            IntStream.range(0, points.length)
                .mapToObj(
                    number ->
                        Math.round(points[number][0] / 1000) + " " + clusters.get("" + number))
                .distinct())
        .hasSize(12);

    tester.workers(5).partitions(17).crashRuns(0);
    byte[] centroids = result.file("centroids.fvecs");
    assertThat(run(tester, "--input vectors --k 12").file("centroids.fvecs")).isEqualTo(centroids);
    assertThat(run(tester, "--input vectors --k 12 --seed 2").file("centroids.fvecs"))
        .isNotEqualTo(centroids);
  }

  @Test
  void fewerDistinctVectorsThanClustersLeaveSomeEmpty(JobTester tester) {
    tester.file("vectors", onALine(5, 5, 8, 5)).crashRuns(0);
    JobResult result = run(tester, "--input vectors --k 4");
    assertThat(result.file("centroids.fvecs")).hasSize(4 * 8);
    assertThat(Set.copyOf(result.byKey().values())).containsOnly("0", "1");
  }

  @Test
  void aStartThatDoesNotSuitTheVectorsIsRefused(JobTester tester) {
    tester.file("vectors", onALine(1, 2)).file("three", onALine(1, 2, 3));
    tester.file("wide", fvecs(new double[1][2]));
    Map.of(
            "--k 3", "--k: k is 3, but",
            "--centroids three", "three: k is 3, but",
            "--centroids wide", "wide: the centroids have 2 dimensions",
            "--k 1 --centroids wide", "not both",
            "--iterations 1", "either --k")
        .forEach(
            (options, message) ->
                assertThatThrownBy(() -> run(tester, "--input vectors " + options))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining(message));
  }

  @Test
  void sumsOfWidelySpreadValuesMayExceedAMessage(JobTester tester) {
    Random random = new Random(1);
    double[][] points = new double[64][];
    Arrays.setAll(points, _ -> random.doubles(1 << 14).toArray());
    points[5][0] = 3e38;
    points[6][0] = 1e-44;
    tester.file("vectors", fvecs(points)).workers(1).partitions(1).crashRuns(0);
    JobResult result = run(tester, "--input vectors --centroids vectors --iterations 1");
    assertThat(Arrays.mismatch(result.file("centroids.fvecs"), fvecs(points))).isEqualTo(-1);
  }

  @Test
  void aLargeKStartsFromDistinctPointsWhateverTheWorkers(JobTester tester) {
    tester.file("vectors", onALine(IntStream.range(0, 3300).mapToDouble(i -> i % 1100).toArray()));
    String options = "--input vectors --iterations 0 --k ";
    JobResult result = run(tester.crashRuns(2), options + 1050);
    assertThat(Set.copyOf(result.byKey().values())).hasSize(1050);

    tester.workers(5).partitions(17).crashRuns(0);
    assertThat(run(tester, options + 1050).file("centroids.fvecs"))
        .isEqualTo(result.file("centroids.fvecs"));
    assertThat(run(tester, options + 1200).warning().orElseThrow())
        .startsWith("100 of the 1200 clusters are empty");
  }

  @Test
  void probingSaysThatItIsApproximateAndDoesNotDependOnTheWorkers(JobTester tester) {
    tester.file("vectors", fvecs(uniform(1500, 12)));
    String options = "--input vectors --k 100 --iterations 4";
    JobResult result = run(tester.crashRuns(3), options + " --probes 2");
    assertThat(result.notes()).anyMatch(note -> note.contains("approximate"));

    tester.workers(5).partitions(17).crashRuns(0);
    assertThat(run(tester, options + " --probes 2").byKey()).isEqualTo(result.byKey());
    assertThat(run(tester, options).byKey())
        .isNotEqualTo(result.byKey())
        .isEqualTo(run(tester, options + " --probes 10").byKey());
  }

  @Test
  void centroidsThatCannotFitAreRefusedBeforeAnyVectorIsRead(JobTester tester) {
    tester.file("vectors", onALine(1, Double.NaN));
    assertThatThrownBy(() -> run(tester, "--input vectors --k 2000000000"))
        .hasMessageContaining("2,000,000,000 centroids of 1 dimensions do not fit in memory");
  }

  private static double[][] uniform(int count, int dimensions) {
    Random random = new Random(1);
    double[][] points = new double[count][];
    Arrays.setAll(points, _ -> random.doubles(dimensions).toArray());
    return points;
  }

  private static JobResult run(JobTester tester, String options) {
    return tester.run(KMeans::new, options.split(" ", -1));
  }

  private static double[][] lloyd(double[][] points, double[][] centroids) {
    double[][] means = new double[centroids.length][points[0].length];
    int[] counts = new int[centroids.length];
    for (double[] point : points) {
      int cluster = nearest(point, centroids);
      counts[cluster]++;
      Arrays.setAll(means[cluster], i -> means[cluster][i] + point[i]);
    }
    Arrays.setAll(means, at -> Arrays.stream(means[at]).map(sum -> sum / counts[at]).toArray());
    return means;
  }

  private static int nearest(double[] point, double[][] centroids) {
    return IntStream.range(0, centroids.length)
        .reduce((a, b) -> distance(point, centroids[b]) < distance(point, centroids[a]) ? b : a)
        .orElseThrow();
  }

  private static double distance(double[] one, double[] other) {
    return IntStream.range(0, one.length).mapToDouble(i -> Math.pow(one[i] - other[i], 2)).sum();
  }

  private static byte[] onALine(double... places) {
    return fvecs(Arrays.stream(places).mapToObj(x -> new double[] {x}).toArray(double[][]::new));
  }

  static byte[] fvecs(double[][] vectors) {
    ByteBuffer bytes = ByteBuffer.allocate(vectors.length * (4 + 4 * vectors[0].length));
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    for (double[] vector : vectors) {
      bytes.putInt(vector.length);
      Arrays.stream(vector).forEach(value -> bytes.putFloat((float) value));
    }
    return bytes.array();
  }
}
