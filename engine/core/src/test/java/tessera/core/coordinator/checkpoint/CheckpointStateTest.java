package tessera.core.coordinator.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.core.checkpoint.Manifest;
import tessera.protocol.EpochMessage;
import tessera.protocol.JobSpec;

/** The automatic interval, for a job whose rounds and checkpoints each take a second. */
class CheckpointStateTest {
  private final CheckpointState checkpoints =
      new CheckpointState(JobSpec.AUTOMATIC, Optional.empty());
  private long seconds;
  private long ids;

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
    assertThat(runFor(80)).containsExactly(6L, 14L, 30L, 55L, 80L);
  }

  /** One epoch, which first copies again what it restored. Returns the later rounds it saved. */
  private List<Long> runFor(int rounds) {
    checkpoints.epochEnded(++ids);
    checkpoints.resumed(checkpoints.recorded(), SECONDS.toNanos(seconds));
    long first = savedRound();
    if (first > 0) {
      save(first);
    }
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
    checkpoints.begin(++ids, round, new byte[0], SECONDS.toNanos(seconds));
    checkpoints.filesDurable(new EpochMessage.FilesDurable(ids, List.of()));
    checkpoints.committed(SECONDS.toNanos(seconds + 1));
  }

  private long savedRound() {
    return checkpoints.recorded().map(Manifest::round).orElse(0L);
  }
}
