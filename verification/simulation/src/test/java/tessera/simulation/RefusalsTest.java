package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.store.Manifest;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Failure;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;

/** Faults after which going on could give a wrong answer, so that stopping is the right one. */
class RefusalsTest {
  private static final String LINKS = "/shared/links";

  private final SingleJobRun job =
      new SingleJobRun(
          PageRank::new, List.of("--input", LINKS, "--iterations", "100"), Map.of(LINKS, ring(1)));

  /** The one split's rows are on one worker, and only its death has them read again. */
  @Test
  void anInputThatChangedBeforeAReloadIsRefusedUnlessNoneOfItIsReadAgain() {
    SingleJobRun.Ending undisturbed = job.run(4, 8, 1, _ -> {});
    int refused = 0;
    for (int victim = 0; victim < 4; victim++) {
      SingleJobRun.Ending ending = changeInputAndKill(victim);
      if (ending.failure().isPresent()) {
        refused++;
        assertThat(ending.failure().get().kind()).isEqualTo(Failure.Kind.BAD_INPUT);
        assertThat(ending.failure().get().message()).contains("changed");
        assertThat(ending.files()).isEmpty();
      } else {
        assertThat(linesOf(ending)).isNotEmpty().isEqualTo(linesOf(undisturbed));
      }
    }
    assertThat(refused).isEqualTo(1);
  }

  private SingleJobRun.Ending changeInputAndKill(int victim) {
    return job.run(
        4,
        8,
        1,
        stage ->
            atRound(
                stage,
                5,
                cluster -> {
                  cluster.world().shared().put(LINKS, ring(2));
                  cluster.workers().get(victim).kill();
                }));
  }

  private static List<String> linesOf(SingleJobRun.Ending ending) {
    return ending.files().entrySet().stream()
        .filter(file -> file.getKey().contains("part-"))
        .flatMap(file -> new String(file.getValue(), StandardCharsets.UTF_8).lines())
        .sorted()
        .toList();
  }

  @Test
  void rolledBackMetadataIsRefusedAndNoCheckpointFileIsRemoved() {
    Map<String, byte[]> backup = new HashMap<>();
    Map<String, byte[]> latest = new HashMap<>();
    List<Machine> workers = new ArrayList<>();
    SingleJobRun.Ending ending =
        job.run(
            4,
            8,
            1,
            stage -> {
              atRound(stage, 5, cluster -> backup.putAll(cluster.ensemble().metadata()));
              atRound(
                  stage,
                  60,
                  cluster -> {
                    Machine controller = cluster.controllers().getFirst();
                    controller.kill();
                    latest.putAll(cluster.ensemble().metadata());
                    cluster.ensemble().restore(backup);
                    cluster.start(controller);
                    workers.addAll(cluster.workers());
                  });
            });

    assertThat(ending.failure().orElseThrow().message()).contains("has seen a later record");
    latest.keySet().removeIf(key -> !key.startsWith("checkpoint-"));
    Manifest saved = Wire.decode(Manifest.class, latest.values().iterator().next());
    List<String> files =
        workers.stream()
            .flatMap(worker -> worker.disk().filesUnder(Cluster.STATE).stream())
            .toList();
    assertThat(saved.files())
        .isNotEmpty()
        .allSatisfy(
            checkpointFile ->
                assertThat(files)
                    .filteredOn(file -> file.endsWith(checkpointFile.name().fileName()))
                    .hasSize(3));
  }

  private static void atRound(SingleJobRun.Stage stage, int round, Consumer<Cluster> action) {
    stage.submission().onRound(round, () -> action.accept(stage.cluster()));
  }

  private static byte[] ring(int step) {
    return IntStream.range(0, 100)
        .mapToObj(page -> page + " " + (page + step) % 100 + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
