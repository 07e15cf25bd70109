package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Submission;

class FollowedTablesTest extends CountingCluster {
  /** Opening so many takes longer than publishing a version. */
  private static final int INPUTS = 400;

  private final Set<Long> versions = new TreeSet<>();

  @Test
  void inputsThatFollowOneTableReadOneVersion() {
    cluster.offer("publisher", () -> (tables, _) -> publisher(tables));
    cluster.offer("follower", () -> (tables, _) -> follower(tables));
    publish(0);

    Submission follower = submit(specOf("follower", "follower", List.of()));
    for (int turn = 1; versions.isEmpty() && !follower.state().stopped(); turn++) {
      publish(turn);
    }

    assertThat(versions).as("%s", follower.failure()).hasSize(1);
  }

  private void publish(int turn) {
    Submission job = submit(specOf("publisher-" + turn, "publisher", List.of("--publish=table")));
    await(() -> job.state() == JobState.DONE);
  }

  private static JobSpec specOf(String name, String code, List<String> options) {
    return new JobSpec(
        name, name.hashCode(), code, new byte[0], options, "/", WORKERS, 1, "", WORKERS, 0);
  }

  private static Program publisher(Tables tables) {
    var output = tables.output();
    var write =
        tables.kernel("write", partition -> partition.of(output).add(partition.index()).endLine());
    return controller -> controller.pass(write);
  }

  private Program follower(Tables tables) {
    List<PublishedInput> inputs =
        IntStream.range(0, INPUTS)
            .mapToObj(
                each ->
                    PublishedInput.declare(
                        tables, "input-" + each, "table", PublishedInput.Mode.LATEST))
            .toList();
    ServedTable.declare(tables, tables.longs("orders", Partitioner.hash(), Merge.sum()));
    var read =
        tables.kernel(
            "read",
            partition -> inputs.forEach(input -> versions.add(partition.of(input).version())));
    return controller -> controller.pass(read);
  }
}
