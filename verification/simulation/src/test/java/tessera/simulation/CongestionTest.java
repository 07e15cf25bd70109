package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;

/** Paths between workers whose round trips are longer than a stream waits before it redials. */
class CongestionTest {
  private static final int WORKERS = 5;

  @ParameterizedTest(name = "a round trip of {0} ms")
  @ValueSource(ints = {2200, 3000, 4500})
  void congestedPathsAreNotTakenForBrokenOnes(int roundTripMillis) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(6, WORKERS, 3, 100);
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(
                WORKERS,
                WORKERS,
                1,
                stage ->
                    stage
                        .submission()
                        .onRound(2, () -> congest(stage.cluster().workers(), roundTripMillis)))
            .requireDone();

    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
  }

  /** As when several JVMs start on each core. A stream redials after 2 s, and again after 4. */
  @Test
  void handshakesMayOutlastSeveralRedials() {
    LedgerWorkload.Size size = new LedgerWorkload.Size(2, WORKERS, 3, 100);
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(
                WORKERS,
                WORKERS,
                1,
                stage -> {
                  // The workers join first: this is about their connections to each other.
                  stage.cluster().world().eventQueue().runFor(2000 * MILLISECOND);
                  stage
                      .cluster()
                      .workers()
                      .forEach(worker -> worker.setHandshakeDelay(5000 * MILLISECOND));
                })
            .requireDone();

    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
  }

  /** As when hundreds of workers start together, and the controller has one core. */
  @Test
  void workerJoinsThoughItsHandshakeWaitsLongInTheControllersQueue() {
    LedgerWorkload.Size size = new LedgerWorkload.Size(2, WORKERS, 3, 100);

    new SingleJobRun(Ledger::new, size.options(), Map.of())
        .run(
            WORKERS,
            WORKERS,
            1,
            stage -> stage.cluster().workers().getLast().setHandshakeDelay(5000 * MILLISECOND))
        .requireDone();
  }

  /** TCP's handshake and TLS's take a round trip each. */
  private static void congest(List<Machine> workers, int roundTripMillis) {
    for (Machine worker : workers) {
      worker.setHandshakeDelay(2 * roundTripMillis * MILLISECOND);
      workers.stream()
          .filter(other -> !other.equals(worker))
          .forEach(other -> worker.setDelayTo(other, roundTripMillis * MILLISECOND / 2));
    }
  }
}
