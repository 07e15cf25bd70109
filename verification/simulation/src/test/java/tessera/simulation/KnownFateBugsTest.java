package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

/** Each passes only while its bug shows. */
@Tag("known-bug")
class KnownFateBugsTest extends CountingCluster {
  @Test
  void jobThatPublishesEarlyStillTakesCheckpoints() {
    cluster.offer(
        "count",
        () ->
            (tables, _) -> {
              var output = tables.output();
              var write =
                  tables.kernel(
                      "write", partition -> partition.of(output).add(partition.index()).endLine());
              var idle = tables.kernel("idle", _ -> {});
              return controller -> {
                controller.pass(write);
                for (int round = 0; round < 100; round++) {
                  controller.round(idle);
                }
              };
            });
    Submission job = submit(counting(1).withArguments(List.of("--publish=table")));
    await(() -> job.state() == JobState.DONE);

    assertThrows(AssertionError.class, () -> assertThat(kinds(job)).contains("checkpoint"));
  }

  @Test
  void crashesUnderEarlierLeadersCount() {
    int[] crashes = {0};
    cluster.offer(
        "count",
        () ->
            (_, _) ->
                _ -> {
                  crashes[0]++;
                  world.currentMachine().process().orElseThrow().children().stream()
                      .filter(child -> child.job().equals("count"))
                      .findFirst()
                      .orElseThrow()
                      .end(new ProcessExit(ProcessExit.Cause.CRASHED, "crashed"));
                });
    Submission job = submit(counting(1).withArguments(List.of()));
    Machine controller = cluster.controllers().getFirst();
    while (crashes[0] < 5 && !job.state().stopped()) {
      int before = crashes[0];
      await(() -> crashes[0] > before + 1 || job.state().stopped());
      controller.kill();
      cluster.start(controller);
    }

    assertThrows(AssertionError.class, () -> assertThat(crashes[0]).isLessThan(5));
    await(() -> job.state() == JobState.FAILED);
  }
}
