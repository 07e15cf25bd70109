package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Submission;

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
}
