package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * A job that takes no checkpoints, as when it gets no calls, must still let go of what it has
 * opened.
 */
class DrainBesideOpenedRunsTest {
  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerOfAnIdleServingJobCanBeDrained(boolean afterRestart) {
    world.limitTables(8 << 10);
    Cluster cluster = new Cluster(world, ClusterShape.plain(5));
    cluster.offer("job", DrainBesideOpenedRunsTest::serving);
    new Submission(
            cluster, new JobSpec("job", 1, "job", new byte[0], List.of(), "/", 3, 1, "", 5, 0))
        .submit();
    world.eventQueue().runFor(60 * SECOND);
    if (afterRestart) {
      cluster.workers().get(1).kill();
      cluster.start(cluster.workers().get(1));
      world.eventQueue().runFor(60 * SECOND);
    }

    List<Reply> replies = new ArrayList<>();
    new SimulatedClient(cluster, "operator", 2 * SECOND)
        .ask(new Request.Drain("worker-0"), replies::add);
    world.eventQueue().runUntil(() -> !replies.isEmpty(), 300 * SECOND);

    assertThat(replies).singleElement().isInstanceOf(Reply.Accepted.class);
  }

  @Test
  void workerOfABatchJobThatTakesNoCheckpointsCanBeDrained() {
    world.limitTables(8 << 10);
    Cluster cluster = new Cluster(world, ClusterShape.plain(5));
    cluster.offer("job", DrainBesideOpenedRunsTest::endless);
    var spec =
        new JobSpec("job", 1, "job", new byte[0], List.of(), "/", 3, JobSpec.NEVER, "", 5, 0);
    new Submission(cluster, spec).submit();
    cluster.machines().forEach(machine -> machine.setLag(SECOND / 500));
    world.eventQueue().runFor(20 * SECOND);

    List<Reply> replies = new ArrayList<>();
    new SimulatedClient(cluster, "operator", 2 * SECOND)
        .ask(new Request.Drain("worker-0"), replies::add);
    world.eventQueue().runUntil(() -> !replies.isEmpty(), 120 * SECOND);

    assertThat(replies).singleElement().isInstanceOf(Reply.Accepted.class);
  }

  private static Job endless() {
    return (tables, _) -> {
      var sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
      var add =
          tables.kernel(
              "add",
              partition -> {
                for (long key = 0; key < (partition.round() == 1 ? 40_000 : 1); key++) {
                  partition.of(sums).update(key, key);
                }
              });
      return controller -> IntStream.range(0, 1_000_000).forEach(_ -> controller.round(add));
    };
  }

  private static Job serving() {
    return (tables, _) -> {
      var sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
      var _ = ServedTable.declare(tables, sums);
      var fill =
          tables.kernel(
              "fill",
              partition -> {
                for (long key = 0; key < 40_000; key++) {
                  partition.of(sums).update(key, key);
                }
              });
      return controller -> {
        controller.round(fill);
        controller.serve();
      };
    };
  }
}
