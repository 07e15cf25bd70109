package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A job serves for some rounds, and then writes its table and ends while calls still arrive. */
class LastCallsTest {
  private static final Job BALLOT =
      (tables, _) -> {
        LongTable votes = tables.longs("votes", Partitioner.hash(), Merge.sum());
        ServedTable.declare(tables, votes);
        Output output = tables.output();
        var write =
            tables.kernel(
                "write",
                part -> part.of(votes).forEach((key, _) -> part.of(output).add(key).endLine()));
        return controller -> {
          for (int round = 0; round < 20; round++) {
            controller.serve();
          }
          controller.pass(write);
        };
      };

  /** Rounds go on while a checkpoint is being recorded, so the last ones are in none. */
  private static final Latencies SLOW_RECORD =
      new Latencies(
          Latencies.USUAL.loop(),
          Latencies.USUAL.task(),
          Latencies.USUAL.kernel(),
          Latencies.USUAL.network(),
          Latencies.USUAL.disk(),
          800 * MILLISECOND);

  @AutoClose private final World world = new World(new SeededRandom(1), SLOW_RECORD);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private final SimulatedClient client = new SimulatedClient(cluster, "voter", 60 * SECOND);
  private final Map<Long, Reply> replies = new TreeMap<>();

  @Test
  void exactlyTheAcknowledgedUpdatesAreInTheOutput() {
    Submission job = start();
    long sent = 0;
    for (; !job.state().stopped() && sent < 100_000; sent++) {
      vote(sent, Optional.empty());
      world.eventQueue().runFor(10 * MILLISECOND);
    }
    world.eventQueue().runFor(20 * SECOND);

    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(replies).hasSize((int) sent);
    List<Long> written =
        world.shared().filesIn(SingleJobRun.OUTPUT).entrySet().stream()
            .filter(file -> file.getKey().contains("part-"))
            .flatMap(file -> new String(file.getValue(), UTF_8).lines())
            .map(Long::valueOf)
            .toList();
    replies.values().removeIf(Reply.Refused.class::isInstance);
    assertThat(replies.values()).hasOnlyElementsOfType(Reply.Served.class);
    assertThat(replies.keySet()).containsExactlyInAnyOrderElementsOf(written);
  }

  @Test
  void callThatIsMeantForAnEarlierJobOfThatNameIsRefused() {
    long submission = start().spec().submission();
    vote(1, Optional.of(submission));
    vote(2, Optional.of(submission + 1));
    world.eventQueue().runUntil(() -> replies.size() == 2, 60 * SECOND);

    assertThat(replies.values()).hasExactlyElementsOfTypes(Reply.Served.class, Reply.Refused.class);
  }

  private Submission start() {
    cluster.offer("ballot", () -> BALLOT);
    Submission job = SingleJobRun.submission(cluster, "ballot", List.of(), SingleJobRun.OUTPUT, 3);
    job.submit();
    world.eventQueue().runUntil(job::accepted, 60 * SECOND);
    return job;
  }

  private void vote(long key, Optional<Long> submission) {
    TableRequest update = new TableRequest.Update(key, 1, new TableRequest.NamedId("vote-" + key));
    List<byte[]> requests = List.of(TableRequest.CODEC.encode(update));
    client.ask(
        new Request.Call("ballot", submission, ServedTable.serviceName("votes"), requests),
        reply -> replies.put(key, reply));
  }
}
