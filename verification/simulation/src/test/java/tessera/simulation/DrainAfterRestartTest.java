package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.invariant.DrainedMeansUnneeded;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;

/**
 * A worker is drained, erased, restarted and drained again before the leader has heard of the
 * restart. Then a job is submitted. Random faults almost never do this.
 */
public class DrainAfterRestartTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  public void secondDrainAppliesToTheNewProcess(long seed) {
    List<Reply> replies = new ArrayList<>();
    new SingleJobRun(Ledger::new, new LedgerWorkload.Size(20, 3, 10, 10).options(), Map.of())
        .run(3, 8, seed, stage -> drainTwice(stage.cluster(), replies))
        .requireDone();

    assertThat(replies).hasSize(2).hasOnlyElementsOfType(Reply.Accepted.class);
  }

  private static void drainTwice(Cluster cluster, List<Reply> replies) {
    cluster.world().addObserver(new DrainedMeansUnneeded(cluster));
    cluster.addWorker();
    cluster.world().eventQueue().runFor(20 * SECOND);
    Machine worker = cluster.workers().getFirst();
    SimulatedClient operator = new SimulatedClient(cluster, "operator", 2 * SECOND);
    Request drain = new Request.Drain(cluster.nameOf(worker));
    operator.ask(
        drain,
        first -> {
          replies.add(first);
          worker.cutPower();
          worker.disk().erase();
          cluster.start(worker);
          operator.ask(drain, replies::add);
        });
    cluster.world().eventQueue().runFor(20 * SECOND);
  }
}
