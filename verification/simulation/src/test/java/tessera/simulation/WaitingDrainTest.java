package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A job may use a worker whose drain is only requested, and never one that has been released. */
class WaitingDrainTest {
  private static final long PATIENCE = 60 * SECOND;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, 3, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 2 * SECOND);
  private int updates;

  @ParameterizedTest
  @ValueSource(strings = {"the leader", "the other worker"})
  void servingJobGoesOnThroughAFaultWhileADrainWaits(String restarted) {
    serve("");
    assertThat(ask(new Request.Drain("worker-0"))).singleElement().isEqualTo(new Reply.Accepted());
    List<Reply> drained = ask(new Request.Drain("worker-1"));

    restart(restarted.equals("the leader") ? leader() : cluster.workers().getLast());

    assertThat(update()).singleElement().isInstanceOf(Reply.Served.class);
    assertThat(drained).isEmpty();
    cluster.addWorker();
    world.eventQueue().runFor(PATIENCE);
    assertThat(drained).singleElement().isEqualTo(new Reply.Accepted());
    cluster.workers().subList(0, 2).forEach(Machine::kill);
    assertThat(update()).singleElement().isInstanceOf(Reply.Served.class);
  }

  @Test
  void newLeaderKeepsTheLastWorkerOfAJobThatHasNoFileOnIt() {
    serve(Cluster.CHECKPOINTS);
    assertThat(ask(new Request.Drain("worker-0"))).isNotEmpty();
    assertThat(ask(new Request.Drain("worker-1"))).isNotEmpty();
    List<Reply> drained = ask(new Request.Drain("worker-2"));

    restart(leader());

    assertThat(update()).singleElement().isInstanceOf(Reply.Served.class);
    assertThat(drained).isEmpty();
  }

  @Test
  void newLeaderDoesNotUseAReleasedWorker() {
    serve("");
    assertThat(ask(new Request.Drain("worker-0"))).singleElement().isEqualTo(new Reply.Accepted());

    restart(leader());
    cluster.workers().getLast().kill();

    List<Reply> replies = update();
    assertThat(replies).isEmpty();
    cluster.start(cluster.workers().getLast());
    assertThat(world.eventQueue().runUntil(() -> !replies.isEmpty(), PATIENCE)).isTrue();
  }

  private void serve(String checkpoints) {
    cluster.offer("job", Counters::new);
    var spec = new JobSpec("job", 1, "job", new byte[0], List.of(), "/", 3, 1, checkpoints, 6, 0);
    new Submission(cluster, spec).submit();
    world.eventQueue().runFor(10 * SECOND);
    assertThat(update()).singleElement().isInstanceOf(Reply.Served.class);
  }

  private Machine leader() {
    return Objects.requireNonNull(cluster.ensemble().leader());
  }

  private void restart(Machine machine) {
    machine.kill();
    cluster.start(machine);
  }

  private List<Reply> update() {
    var update = new TableRequest.Update(7, 1, new TableRequest.NamedId("update " + ++updates));
    return ask(
        new Request.Call(
            "job", ServedTable.serviceName("counts"), List.of(TableRequest.CODEC.encode(update))));
  }

  /** Waits for the reply, which is added to the list even if it comes later. */
  private List<Reply> ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    world.eventQueue().runUntil(() -> !replies.isEmpty(), PATIENCE);
    return replies;
  }
}
