package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Submission;

/** A table is published while too few disks can take its copies. */
class FullHoldersTest extends CountingCluster {
  @Test
  void jobWhoseResultNoDiskTakesFailsWithinMinutesAndCanBeResumed() {
    Submission job = submit(counting(1).withArguments(List.of("--publish=table")));
    awaitRound(job, ROUNDS - 1);
    List<Runnable> repairs =
        cluster.workers().stream().map(each -> each.disk().health().fill()).toList();
    await(() -> job.state().stopped());

    assertThat(job.failure().orElseThrow().message()).contains("No space left");
    repairs.forEach(Runnable::run);
    job.resume();
    await(() -> job.state() == JobState.DONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void workerIsLeftOutOnlyForItsOwnDisk(int sound) {
    // Or one would stand in for the third disk.
    cluster.controllers().forEach(each -> each.colocateWith(cluster.workers().getFirst()));
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    awaitRound(job, 1);
    List<Runnable> repairs =
        cluster.workers().stream()
            .skip(sound)
            .map(each -> each.disk().health().failNamedFiles())
            .toList();
    world.eventQueue().runFor(70 * SECOND);

    assertThat(job.events().stream().flatMap(event -> event.get("message").stream()))
        .filteredOn(message -> message.contains("is left out"))
        .isNotEmpty()
        .allMatch(message -> message.matches("(\\S+) is left out: .*\\1 cannot write: .*"));
    repairs.forEach(Runnable::run);
    await(() -> job.state() == JobState.DONE);
  }
}
