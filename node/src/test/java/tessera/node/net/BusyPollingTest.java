package tessera.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.net.BusyPolling.LIGHT_STEP_NANOS;
import static tessera.node.net.BusyPolling.LOAD_SAMPLE_NANOS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BusyPollingTest {
  private final AtomicLong nowNanos = new AtomicLong(-5);
  private boolean idleCores = true;
  private final BusyPolling polling = new BusyPolling(nowNanos::get, () -> idleCores);

  @Test
  void pollsOnlyBetweenStepsThatFollowClosely() {
    assertThat(pollsAfterStep(0)).isFalse();
    assertThat(pollsAfterStep(LIGHT_STEP_NANOS)).isFalse();
    assertThat(pollsAfterStep(LIGHT_STEP_NANOS - 1)).isTrue();

    nowNanos.addAndGet(LIGHT_STEP_NANOS);
    assertThat(polling.isOn()).isFalse();
  }

  @Test
  void stopsWhenTheMachineGetsBusy() {
    polling.stepBegan();
    assertThat(pollsAfterStep(1)).isTrue();

    idleCores = false;
    for (int step = 0; step < 9; step++) {
      pollsAfterStep(LOAD_SAMPLE_NANOS / 10);
    }
    assertThat(pollsAfterStep(LOAD_SAMPLE_NANOS / 10)).isFalse();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void pollingSchedulerLosesNoTaskTimerOrWakeUpAndPassesOnNoInterrupt() {
    polling.stepBegan();
    assertThat(pollsAfterStep(1)).isTrue();
    try (LoopScheduler scheduler = new LoopScheduler(Throwable::printStackTrace, polling)) {
      for (int step = 0; step < 100; step++) {
        CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
        scheduler.post(() -> scheduler.start("step", () -> awaitTimer(scheduler, interrupted)));
        assertThat(interrupted.join()).isFalse();
      }
      assertThat(polling.spentNanos()).isPositive();
    } finally {
      nowNanos.addAndGet(LIGHT_STEP_NANOS);
    }
  }

  private static void awaitTimer(LoopScheduler scheduler, CompletableFuture<Boolean> interrupted) {
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    scheduler.schedule(Duration.ofNanos(1), () -> due.complete(true));
    scheduler.await(due);
    interrupted.complete(Thread.currentThread().isInterrupted());
    Thread.currentThread().interrupt();
  }

  private boolean pollsAfterStep(long sinceLastNanos) {
    nowNanos.addAndGet(sinceLastNanos);
    polling.stepBegan();
    return polling.isOn();
  }
}
