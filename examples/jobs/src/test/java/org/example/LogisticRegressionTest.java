package org.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
class LogisticRegressionTest {
  @Test
  void weightsAreThoseOfAPlainLoopThroughCrashes(JobTester tester) {
    String options = "--batch-size 200 --batches 3 --rounds 12 --feature-bits 10 --seed 4";
    JobResult result = tester.crashRuns(3).run(LogisticRegression::new, options.split(" ", -1));

    double[] expected = PlainLoops.regression(new Clicks(4, 10), 200, 3, 12, 0.2);
    Map<String, String> weights = result.byKey();
    assertThat(weights).hasSize((int) Arrays.stream(expected).filter(w -> w != 0).count());
    weights.forEach(
        (feature, weight) ->
            assertThat(Double.parseDouble(weight))
                .isCloseTo(expected[Integer.parseInt(feature)], within(1e-12)));
    int greatest =
        IntStream.range(0, expected.length)
            .boxed()
            .max(Comparator.comparingDouble(feature -> expected[feature]))
            .orElseThrow();
    assertThat(result.notes().getLast()).startsWith("greatest: [Weight[feature=" + greatest + ",");
  }
}
