package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.world.Timeline.MILLISECOND;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.cluster.SoleJob;
import tessera.simulation.invariant.Lines;
import tessera.simulation.workload.LedgerWorkload;
import tessera.simulation.world.Life;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Timeline;

class StallingWorkerTest {
  private final LedgerWorkload.Size size = new LedgerWorkload.Size(600, 4, 5, 40);

  @Test
  void aWorkerThatStandsStillForLongerThanManyRoundsGivesUpItsPartitions() {
    SoleJob.Ending ending =
        new SoleJob(Ledger::new, size.options(), Map.of())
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

  private static void stallFromRoundThree(SoleJob.Stage stage) {
    Timeline timeline = stage.cluster().world().timeline();
    Machine worker = stage.cluster().workers().get(2);
    stage.submission().onRound(3, () -> stall(timeline, worker.life().orElseThrow()));
  }

  private static void stall(Timeline timeline, Life life) {
    life.pause();
    timeline.after(300 * MILLISECOND, life::resume);
    timeline.after(350 * MILLISECOND, () -> stall(timeline, life));
  }
}
