package tessera.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.task.Ticks;

class RetriesTest {
  private final Retries retries = new Retries(false);

  @Test
  void damagedFilesOnSeveralMachinesDoNotFailAJob() {
    assertThat(IntStream.of(4, 5, 2, 2, 1, 4)).allMatch(this::failsOn);
  }

  @Test
  void damageOnOneMachineAfterAnotherFailsTheJobInTheEnd() {
    assertThat(IntStream.range(0, 100).takeWhile(this::failsOn).count()).isEqualTo(11);
  }

  private boolean failsOn(int worker) {
    return retries.mayRetryStorage(0, List.of(FakeCluster.worker("worker-" + worker)));
  }

  @Test
  void jobThatNeverLoadedStopsWaitingWellWithinThreeMinutes() {
    Retries batch = new Retries(false);
    for (int second = 0; second < 150; second += 10) {
      assertThat(batch.mayWait(second * Ticks.PER_SECOND, false)).isTrue();
    }
    assertThat(batch.mayWait(150 * Ticks.PER_SECOND, false)).isFalse();
  }
}
