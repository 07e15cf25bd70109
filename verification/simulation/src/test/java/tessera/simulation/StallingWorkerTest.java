package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SimulatedProcess;

class StallingWorkerTest {
  private final LedgerWorkload.Size size = new LedgerWorkload.Size(600, 4, 5, 40);

  @Test
  void aWorkerThatStandsStillForLongerThanManyRoundsGivesUpItsPartitions() {
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(4, 4, 1, StallingWorkerTest::stallFromRoundThree)
            .requireDone();

    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("moved"))
        .first()
        .extracting(event -> event.get("cause").orElseThrow())
        .isEqualTo("worker-2 is slow");
  }

  private static void stallFromRoundThree(SingleJobRun.Stage stage) {
    EventQueue eventQueue = stage.cluster().world().eventQueue();
    Machine worker = stage.cluster().workers().get(2);
    stage.submission().onRound(3, () -> stall(eventQueue, worker.process().orElseThrow()));
  }

  private static void stall(EventQueue eventQueue, SimulatedProcess process) {
    process.pause();
    eventQueue.after(300 * MILLISECOND, process::resume);
    eventQueue.after(350 * MILLISECOND, () -> stall(eventQueue, process));
  }
}
