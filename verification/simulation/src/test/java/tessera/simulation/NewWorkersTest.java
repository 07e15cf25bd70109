package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.World;

/** Moving partitions to new workers costs a set-up, so a job does it only once that would pay. */
class NewWorkersTest {
  private static final int WORKERS = 12;
  private static final int SHORT_JOB_ROUNDS = 55;
  private static final int LONG_JOB_ROUNDS = 150;

  /** In units of {@link World#compute}: a set-up takes as long as six to eight rounds. */
  private static final int DECLARE_WORK = 200;

  private static final int KERNEL_WORK = 25;

  private final AtomicReference<World> world = new AtomicReference<>();

  @Test
  void moveThatGainsLittleIsMadeOnlyInALongJob() {
    assertThat(workersAfterMoves(1, SHORT_JOB_ROUNDS)).isEmpty();
    assertThat(workersAfterMoves(1, LONG_JOB_ROUNDS)).containsExactly(WORKERS + 1);
  }

  @Test
  void moveThatGainsMuchIsMadeInAShortJobToo() {
    assertThat(workersAfterMoves(WORKERS, SHORT_JOB_ROUNDS)).containsExactly(2 * WORKERS);
  }

  private List<Integer> workersAfterMoves(int added, int rounds) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(rounds, WORKERS, 3, 100);
    SingleJobRun.Ending ending =
        new SingleJobRun(this::slowLedger, size.options(), Map.of())
            .run(
                WORKERS,
                2 * WORKERS,
                1,
                stage -> {
                  world.set(stage.cluster().world());
                  stage
                      .submission()
                      .onRound(
                          2,
                          () ->
                              IntStream.range(0, added).forEach(_ -> stage.cluster().addWorker()));
                })
            .requireDone();
    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    return ending.events().stream()
        .filter(event -> event.kind().equals("moved"))
        .map(event -> Integer.parseInt(event.get("workers").orElseThrow()))
        .toList();
  }

  private Job slowLedger() {
    Job ledger =
        Interception.of(
            new Ledger(),
            (method, arguments) -> {
              if (method.equals("kernel")) {
                arguments[2] = slowed((Kernel.Body<?>) arguments[2]);
              }
            });
    return (tables, options) -> {
      compute(DECLARE_WORK);
      return ledger.declare(tables, options);
    };
  }

  private <A> Kernel.Body<A> slowed(Kernel.Body<A> body) {
    return (partition, argument) -> {
      compute(KERNEL_WORK);
      body.run(partition, argument);
    };
  }

  private void compute(int units) {
    IntStream.range(0, units).forEach(_ -> world.get().compute());
  }
}
