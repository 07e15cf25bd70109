package tessera.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.protocol.spi.Scheduler;

class IdleWarmupTest {
  private static final int CORES = 4;

  private final Machine machine = new Machine();
  private final List<CompletableFuture<Boolean>> attempts = new ArrayList<>();
  private final IdleWarmup warmup = new IdleWarmup(machine, CORES, () -> 0, Attempt::new);

  @Test
  void quietMachineIsWarmedOnce() {
    warmup.start();
    machine.pass(20, CORES);
    assertThat(attempts).singleElement().matches(attempt -> !attempt.isDone());

    attempts.getFirst().complete(true);
    machine.pass(200, CORES);
    assertThat(attempts).hasSize(1);
    assertThat(machine.timers).isEmpty();
  }

  @Test
  void processThatSoonHasAJobIsNeverWarmed() {
    warmup.start();
    machine.pass(6, CORES);
    warmup.end();
    machine.pass(200, CORES);

    assertThat(attempts).isEmpty();
  }

  @Test
  void epochStopsItAtOnceAndForGood() {
    warmup.start();
    machine.pass(20, CORES);
    warmup.end();
    assertThat(attempts.getFirst()).isCompletedWithValue(false);

    machine.pass(200, CORES);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void busyMachineIsLeftAlone() {
    warmup.start();
    machine.pass(200, 1);

    assertThat(attempts).isEmpty();
  }

  @Test
  void itGivesWayToOtherProcessesAndReturnsOnlyAFewTimes() {
    warmup.start();
    for (int turn = 0; turn < 10; turn++) {
      machine.pass(50, CORES);
      machine.pass(1, 1);
      assertThat(attempts).allMatch(CompletableFuture::isDone);
    }

    assertThat(attempts).hasSize(3);
  }

  @Test
  void failureIsNotRepeated() {
    warmup.start();
    machine.pass(20, CORES);
    attempts.getFirst().completeExceptionally(new IllegalStateException("broken"));
    machine.pass(200, CORES);

    assertThat(attempts).hasSize(1);
  }

  private final class Attempt implements IdleWarmup.Work {
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    @Override
    public CompletableFuture<Boolean> start() {
      attempts.add(ended);
      return ended;
    }

    @Override
    public void stop() {
      ended.complete(false);
    }
  }

  private static final class Machine implements Scheduler {
    private static final long SAMPLE_NANOS = 500_000_000;

    final Queue<Runnable> timers = new ArrayDeque<>();
    private long nanos;
    private long idleNanos;

    void pass(int samples, int idleCores) {
      for (int sample = 0; sample < samples && !timers.isEmpty(); sample++) {
        nanos += SAMPLE_NANOS;
        idleNanos += idleCores * SAMPLE_NANOS;
        timers.remove().run();
      }
    }

    @Override
    public long nowNanos() {
      return nanos;
    }

    @Override
    public long idleProcessorNanos() {
      return idleNanos;
    }

    @Override
    public void post(Runnable action) {
      action.run();
    }

    @Override
    public void schedule(Duration delay, Runnable action) {
      timers.add(action);
    }

    @Override
    public Task start(String name, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      throw new UnsupportedOperationException();
    }
  }
}
