package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tessera.cli.Command.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.protocol.Status;

/** What {@code plan} foresees against what workers report while a job is held in a round. */
class PlanIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.withUserJar(work, 3, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank.PageRank, spread, --input generated:web?links=12M&seed=3",
    "pagerank.PageRank, spread, --input generated:rmat?links=12M&seed=3",
    "components.Components, spread, --input generated:web?links=6M&seed=3",
    "paths.Paths, relax, --input generated:web?links=6M&seed=3 --source 1",
  })
  void thePlanIsWithinAQuarterOfWhatTablesThenHold(String job, String kernel, String options)
      throws Exception {
    Path bait = Files.createTempFile(work, "bait", "");
    List<Object> words = new ArrayList<>(UserJar.held("tessera.jobs." + job, kernel, 2, bait));
    words.addAll(List.of(options.split(" ")));
    JsonNode plan =
        Results.json(
            Command.start(work, "plan", words, "--output", "out", "--workers", 3, "--json")
                .succeeds()
                .out());
    Command run =
        cluster.start("run", words, "--output", "out", "--overwrite", "--checkpoint-every", 1);
    try {
      run.awaitTrap(bait);
      // Each worker's word on the held step is also its latest on its tables.
      Status status =
          eventually()
              .until(
                  cluster.client()::status,
                  now ->
                      now.jobs().getLast().waitingFor().stream()
                          .map(each -> each.activity().phase())
                          .toList()
                          .equals(List.of("in kernel " + kernel)));
      long id = status.jobs().getLast().id();
      Map<String, Long> held = new TreeMap<>();
      status.workers().stream()
          .flatMap(worker -> worker.jobs().stream())
          .filter(share -> share.job() == id)
          .forEach(
              share ->
                  share
                      .tableBytes()
                      .forEach((table, bytes) -> held.merge(table, bytes, Long::sum)));
      assertThat(plan.get("table_bytes").asLong())
          .as("%s and %s", plan, held)
          .isCloseTo(held.values().stream().mapToLong(Long::longValue).sum(), withinPercentage(25));
    } finally {
      Files.delete(bait);
      run.succeeds();
    }
  }

  /** Workers reported 229 GB of tables, before narrow bins saved 16 (journal/plan.md). */
  @Test
  void theMainJobIsPlannedAsItRanOnAHundredMachines() throws Exception {
    String input = "generated:web?links=40000M&seed=4177";
    Command command =
        Command.start(work, "plan", "pagerank", "--input", input, "--workers", 100, "--json");
    JsonNode plan = Results.json(command.succeeds().out());

    assertThat(plan.get("table_bytes").asLong()).isCloseTo(213_000_000_000L, withinPercentage(8));
    assertThat(plan.get("advised_workers").asInt()).isBetween(88, 100);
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
