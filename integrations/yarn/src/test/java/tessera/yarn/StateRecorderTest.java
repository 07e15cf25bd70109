package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StateRecorderTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final MasterState FIRST = MasterState.INITIAL.withExit("first");
  private static final MasterState SECOND = FIRST.withExit("second");
  private static final MasterState THIRD = SECOND.withExit("third");

  private final BlockingQueue<MasterState> saves = new LinkedBlockingQueue<>();

  @Test
  void actionFollowsTheSave() throws Exception {
    CompletableFuture<MasterState> savedBeforeAction = new CompletableFuture<>();
    new StateRecorder(saves::add, NEVER)
        .recordAndThen(FIRST, () -> savedBeforeAction.complete(saves.peek()));
    assertThat(savedBeforeAction.get()).isEqualTo(FIRST);
  }

  @Test
  void actionFollowsAFailedSave() throws Exception {
    Semaphore actions = new Semaphore(0);
    StateRecorder.Store failing =
        _ -> {
          throw new IOException("safe mode");
        };
    new StateRecorder(failing, NEVER).recordAndThen(FIRST, actions::release);
    actions.acquire();
  }

  @Test
  void blockedSaveHoldsUpNoActionAndIsFollowedByTheNewestState() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Semaphore actions = new Semaphore(0);
    StateRecorder.Store blocking =
        state -> {
          saves.add(state);
          unblocked.join();
        };
    StateRecorder recorder = new StateRecorder(blocking, Duration.ofMillis(1));
    recorder.recordAndThen(FIRST, actions::release);
    assertThat(saves.take()).isEqualTo(FIRST);
    recorder.recordAndThen(SECOND, actions::release);
    recorder.recordAndThen(THIRD, actions::release);
    actions.acquire(3);

    unblocked.complete(null);
    assertThat(saves.take()).isEqualTo(THIRD);
  }
}
