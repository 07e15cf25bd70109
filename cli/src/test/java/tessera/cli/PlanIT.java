package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code plan} foresees, against what a run finds. */
class PlanIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @ParameterizedTest
  @ValueSource(
      strings = {"web?links=6M&seed=3", "rmat?links=6M&seed=3", "crawl?links=6M&seed=3&ids=hashed"})
  void theCountsAreWithinAThirdOfThoseThatARunLoads(String graph) throws Exception {
    String input = "generated:" + graph;
    JsonNode plan = plan(input);
    Command.start(
            work,
            "run",
            "import",
            "--input",
            input,
            "--output",
            "saved",
            "--overwrite",
            "--workers",
            1)
        .succeeds();
    JsonNode exact = plan("saved");
    assertThat(plan.get("links")).isEqualTo(exact.get("links"));
    assertThat(plan.get("table_bytes").asLong())
        .isCloseTo(exact.get("table_bytes").asLong(), withinPercentage(33));
  }

  @Test
  void theMainJobFitsOnFiftyMachinesOf4GiB() throws Exception {
    JsonNode plan = plan("generated:web?links=40000M&seed=4177");
    assertThat(plan.get("pages").asLong()).isCloseTo(3_077_000_000L, withinPercentage(10));
    assertThat(plan.get("advised_workers").asInt()).isBetween(35, 50);
  }

  @Test
  void tablesThatSpillAreCountedOnTheDisks() throws Exception {
    List<String> size = List.of("--entries=32M", "--entry-bytes=62", "--heap=550m", "--json");
    JsonNode plan =
        Results.json(Command.start(work, "plan", "frontier", "--port=1", size).succeeds().out());

    // Such a frontier has taken 17 GB on four workers.
    assertThat(plan.get("disk_bytes").asLong()).isBetween(15_000_000_000L, 25_000_000_000L);
    assertThat(plan.get("advised_workers").asInt()).isBetween(2, 4);
    assertThat(plan.get("uncounted").toString()).doesNotContain("urls");
  }

  @Test
  void leidenIsGivenRoomForItsCoarseGraphs() throws Exception {
    JsonNode plan =
        Results.json(
            Command.start(work, "plan", "leiden", "--input", "generated:web?links=1M", "--json")
                .succeeds()
                .out());
    assertThat(plan.get("table_bytes").asLong()).isGreaterThan(400 * plan.get("pages").asLong());
    assertThat(plan.get("replicated_bytes").asLong()).isEqualTo(100_000_000);
  }

  private static JsonNode plan(String input) throws Exception {
    return Results.json(
        Command.start(work, "plan", "pagerank", "--input", input, "--json").succeeds().out());
  }

  @Test
  void eachVectorThatIsHeldTakesHeapAndALargeJobIsLedToASample() throws Exception {
    String plan = "plan kmeans --input generated:vectors?count=900M --k 65536 --heap 12g --json";
    JsonNode all = Results.json(Command.start(work, List.of(plan.split(" "))).succeeds().out());
    assertThat(all.get("table_bytes").asLong()).isGreaterThan(48 * 900_000_000L);
    assertThat(all.get("advice").toString()).contains("--sample 16777216 --probes 8");

    List<String> words = List.of((plan + " --sample 16M").split(" "));
    JsonNode sampled = Results.json(Command.start(work, words).succeeds().out());
    assertThat(sampled.get("disk_bytes").asLong()).isEqualTo(16_000_000L * 128 * Float.BYTES);
    assertThat(sampled.get("fewest_workers").asInt()).isOne();
    assertThat(sampled.get("advice")).isEmpty();
  }

  @Test
  void vectorsAreCountedAndWhatCannotBePlannedIsRefused() {
    Command.start(
            work,
            List.of("generate vectors --count 1000 --dimensions 8 --output points".split(" ")))
        .succeeds();
    assertThat(
            Command.start(work, "plan", "kmeans", "--input", "points", "--k", 2).succeeds().out())
        .contains("1,000 vectors and 8 dimensions", "32.0 kB");
    Command.start(work, "plan", "counters").exitsWith(2);
    Command.start(work, "plan", "pagerank", "--input", "nowhere").exitsWith(2);
    Command.start(work, "plan", "kmeans", "--input", "points", "--k", 2, "--heap", "1m")
        .exitsWith(2);
  }
}
