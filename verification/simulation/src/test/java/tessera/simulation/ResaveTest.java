package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.Event;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.SingleJobRun;

/** Whether a batch job saves its checkpoint again before it repeats the rounds after it. */
class ResaveTest {
  @ParameterizedTest(name = "{0} workers: saved again at once: {1}")
  @CsvSource({"18, false", "6, true"})
  void onlyALargeJobWaitsForItsNextCheckpoint(int workers, boolean atOnce) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(8, workers, 3, 100);
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(
                workers,
                workers,
                1,
                stage ->
                    stage
                        .submission()
                        .onRound(5, () -> stage.cluster().workers().get(3).cutPower()))
            .requireDone();

    List<Event> after =
        ending.events().stream().dropWhile(event -> !event.kind().equals("recovery")).toList();
    Event next =
        after.stream().filter(event -> event.kind().equals("checkpoint")).findFirst().orElseThrow();
    assertThat(next.get("round").equals(after.getFirst().get("from_round"))).isEqualTo(atOnce);
    assertThat(next.get("survives_lost_disks")).contains("2");
  }
}
