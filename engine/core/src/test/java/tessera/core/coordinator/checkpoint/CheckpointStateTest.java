package tessera.core.coordinator.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.store.Dataset;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.task.TickClock;
import tessera.protocol.EpochMessage;
import tessera.protocol.JobSpec;

/** The automatic interval, for a job whose rounds and checkpoints each take a second. */
class CheckpointStateTest {
  private long seconds;
  private long ids;
  private final FailureDetector detector = new FailureDetector();
  private final Store store =
      new Store(
          new TickClock(),
          new Holders(detector, List::of),
          new HealthLedger(detector, new TickClock()),
          () -> ++ids,
          64);
  private final Dataset dataset = store.create();
  private final CheckpointState checkpoints = new CheckpointState(JobSpec.AUTOMATIC, dataset);

  @Test
  void anUndisturbedJobSavesEarlyOnceAndThenSeldom() {
    assertThat(runFor(60)).containsExactly(2L, 27L, 52L);
  }

  @Test
  void faultsThatComeSoonerThanTheUsualIntervalDoNotKeepAJobFromAdvancing() {
    runFor(12);
    for (int fault = 0; fault < 15; fault++) {
      long before = savedRound();
      runFor(12);
      assertThat(savedRound()).isGreaterThan(before);
    }
  }

  @Test
  void theIntervalGrowsBackOnceTheFaultsAreOver() {
    runFor(3);
    assertThat(runFor(80)).containsExactly(4L, 8L, 16L, 32L, 57L, 82L);
  }

  /** One epoch. Returns the rounds that it saved. */
  private List<Long> runFor(int rounds) {
    checkpoints.epochEnded();
    checkpoints.resumed(dataset.recorded(), /* opened= */ false, SECONDS.toNanos(seconds));
    long first = savedRound();

    List<Long> saved = new ArrayList<>();
    for (long round = first + 1; round <= first + rounds; round++) {
      if (checkpoints.isDue(round, true, SECONDS.toNanos(++seconds))) {
        save(round);
        saved.add(round);
      }
    }
    return saved;
  }

  private void save(long round) {
    long id = checkpoints.begin(round, new byte[0], SECONDS.toNanos(seconds));
    checkpoints.filesDurable(
        new EpochMessage.FilesDurable(id, List.of(), List.of(), /* readsInPlace= */ false));
    assertThat(checkpoints.advance()).isEqualTo(CheckpointState.Progress.RECORDING);
    checkpoints.committed(SECONDS.toNanos(seconds + 1));
  }

  private long savedRound() {
    return dataset.recorded().map(Manifest::round).orElse(0L);
  }
}
