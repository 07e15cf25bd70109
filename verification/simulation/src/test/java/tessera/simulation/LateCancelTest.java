package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

class LateCancelTest {
  private static final String OUTPUT = World.SHARED + "/output";

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));

  @Test
  void cancelDuringACommitIsRefused() {
    cluster.offer("job", () -> LateCancelTest::writeIndexes);
    var arguments = List.of("--output", OUTPUT);
    var job =
        new Submission(
            cluster,
            new JobSpec("job", 1, "job", new byte[0], arguments, World.SHARED, 3, 1, "", 3, 0));
    job.submit();
    await(
        () ->
            cluster.ensemble().metadata().keySet().stream()
                .anyMatch(key -> key.startsWith("publication-")));
    world.shared().health().stall(5 * SECOND);

    List<Reply> replies = new ArrayList<>();
    new SimulatedClient(cluster, "client", 10 * SECOND)
        .ask(new Request.Cancel("job"), replies::add);

    await(() -> !replies.isEmpty() && job.state() == JobState.DONE);
    assertThat(replies.getFirst().toString()).contains("Refused", "too late to cancel");
    assertThat(world.shared().read(OUTPUT + "/_SUCCESS")).isPresent();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }

  private static Program writeIndexes(Tables tables, Options options) {
    Output output = tables.output();
    var write =
        tables.kernel("write", partition -> partition.of(output).add(partition.index()).endLine());
    return controller -> controller.pass(write);
  }
}
