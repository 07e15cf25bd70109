package tessera.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.protocol.Event;
import tessera.protocol.Event.Field;
import tessera.protocol.Status;

class ProgressTest {
  @Test
  void publishedInputIsReportedWithItsVersion() {
    assertThat(shown("loaded", Field.of("table_version", 3)))
        .startsWith("Loaded version 3 of a published table in ");
    assertThat(shown("loaded", Field.of("records", 5), Field.of("table_version", 3)))
        .startsWith("Loaded 5 records and version 3 of a published table in ");
  }

  @Test
  void inputsWithoutCountsAreNotReportedAsVectors() {
    assertThat(shown("loaded")).startsWith("Loaded the job's inputs in ");
    assertThat(shown("loaded", Field.of("table_version", 0)))
        .startsWith("Loaded the job's inputs in ");
  }

  @Test
  void theLastLineSaysThatAResultFallsShort() {
    assertThat(shown("done", Field.of("warning", "did not converge")).lines().toList().getLast())
        .isEqualTo("Warning: did not converge");
    assertThat(shown("done")).doesNotContain("Warning");
  }

  @Test
  void roundShowsOnlyTheJobsOwnAggregates() {
    assertThat(shown("round", Field.of("published_rows", 0), Field.of("changed", 2)))
        .contains("changed 2")
        .doesNotContain("published_rows");
  }

  @Test
  void roundsHaveABarAndAnEstimateIfTheirNumberIsKnown() {
    Event round =
        new Event(
            1,
            "round",
            List.of(
                Field.of("round", 10), Field.of("seconds", 2.0), Field.of("expected_rounds", 40)));
    assertThat(inTerminal(progress -> progress.show(round)))
        .contains("[#####---------------] Round 10 of 40, about 60 s left: 2.0 s, 0 B sent");
    assertThat(shown("round", Field.of("round", 10))).startsWith("Round 10: ");
  }

  @Test
  void roundsOfANewKernelAreNotEstimatedByEarlierOnes() {
    Progress progress = new Progress(new PrintStream(new ByteArrayOutputStream()), false);
    String line = "";
    for (int round = 1; round <= 11; round++) {
      List<Field> fields =
          List.of(
              Field.of("round", round),
              Field.of("kernel", round < 11 ? "assign" : "label"),
              Field.of("seconds", round < 11 ? 1.0 : 5.0),
              Field.of("expected_rounds", 20));
      line = progress.round(new Event(round, "round", fields));
    }
    assertThat(line).contains("Round 11 of 20, about 45 s left");
  }

  @Test
  void longStepHasABarAndAnEstimate() {
    assertThat(inTerminal(progress -> progress.show(new Status.OpenStep("loading", 1, 25, 5000))))
        .contains("[#####---------------] Loading, step 1: 25%, about 15 s left in this step");
    Status.OpenStep output = new Status.OpenStep("pass after round 30, kernel write", 40, 0, 5000);
    assertThat(inTerminal(progress -> progress.show(output)))
        .contains("kernel write: 0%")
        .doesNotContain("left");
  }

  private static String inTerminal(Consumer<Progress> action) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    action.accept(new Progress(new PrintStream(out, true, UTF_8), true));
    return out.toString(UTF_8);
  }

  private static String shown(String kind, Field... fields) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new Progress(new PrintStream(out, true, UTF_8), false)
        .show(new Event(1, kind, List.of(fields)));
    return out.toString(UTF_8);
  }
}
