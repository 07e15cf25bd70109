package org.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** The jobs on rows of floats, through crashes. */
@ExtendWith(TesseraExtension.class)
class RowJobsTest {
  @Test
  void factorisationLearnsAsAPlainLoopDoes(JobTester tester) {
    double[] expected = PlainRowLoops.factorisation(new Ratings(60, 7, 2), 10);
    assertThat(expected[9]).isLessThan(expected[0] / 3);
    String options = "--users 60 --item-bits 7 --batches 2 --rounds 10";
    check(
        tester.crashRuns(4).tolerance(1e-4).run(MatrixFactorisation::new, options.split(" ", -1)),
        expected);
  }

  @Test
  void featuresSpreadAsInAPlainLoop(JobTester tester, @TempDir Path directory) throws IOException {
    Random random = new Random(1);
    String links =
        Stream.generate(() -> random.nextInt(150) + " " + random.nextInt(400) + "\n")
            .limit(1000)
            .collect(Collectors.joining());
    Files.writeString(directory.resolve("part-0"), links);
    check(
        tester
            .crashRuns(4)
            .tolerance(1e-4)
            .file("in", links)
            .run(FeaturePropagation::new, "--input=in", "--hops=4"),
        PlainRowLoops.propagation(directory, 4));
  }

  private static void check(JobResult result, double[] expected) {
    assertThat(result.byKey())
        .hasSize((int) Arrays.stream(expected).filter(Double::isFinite).count());
    result
        .byKey()
        .forEach(
            (key, value) -> {
              double due = expected[Integer.parseInt(key)];
              assertThat(Double.parseDouble(value)).isCloseTo(due, within(1e-4 * due));
            });
  }
}
