package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** Each passes only while its bug shows. */
@Tag("known-bug")
class KnownFateBugsTest extends CountingCluster {
  @Test
  void commitWaitsForAnOutageAsLongAsARoundWould() {
    Submission job = submit(counting(0));
    await(() -> world.shared().read(World.SHARED + "/out/part-00000").isPresent());
    world.eventQueue().after(60 * SECOND, world.shared().health().takeDown());
    await(() -> job.state().stopped());

    assertThrows(AssertionError.class, () -> assertThat(job.state()).isEqualTo(JobState.DONE));
    world.eventQueue().runFor(60 * SECOND);
    job.resume();
    requireExact(job);
  }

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
