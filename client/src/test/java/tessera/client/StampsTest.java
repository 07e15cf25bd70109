package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import tessera.api.TableReply;

class StampsTest {
  private final List<CompletableFuture<TableReply>> asked = new ArrayList<>();
  private Executor callbacks = Runnable::run;
  private long nanos;
  private final Stamps stamps =
      new Stamps(
          () -> {
            asked.add(new CompletableFuture<>());
            return asked.getLast();
          },
          () -> nanos,
          callback -> callbacks.execute(callback));

  @Test
  void theFirstUpdatesWaitForOneStampTogether() {
    List<CompletableFuture<Long>> first = List.of(stamps.next(), stamps.next());
    assertThat(first).noneMatch(CompletableFuture::isDone);
    answer(7000);
    assertThat(first).allMatch(stamp -> stamp.resultNow() == 7000);
    assertThat(asked).hasSize(1);
  }

  @Test
  void aBusyClientNeverWaitsAgainEvenWhileTheClusterStalls() {
    var _ = stamps.next();
    answer(7000);
    pass(100);
    assertThat(stamps.next()).isCompletedWithValue(7100L);
    pass(5000);
    assertThat(stamps.next()).isCompletedWithValue(12_100L);
    answer(9_000_000);
    assertThat(stamps.next()).isCompletedWithValue(9_000_000L);
    assertThat(asked).hasSize(2);
  }

  @Test
  void aClientThatWasIdleWaitsForANewStamp() {
    var _ = stamps.next();
    answer(7000);
    pass(5000);
    List<CompletableFuture<Long>> later = List.of(stamps.next(), stamps.next());
    answer(9_000_000);
    assertThat(later).allMatch(stamp -> stamp.resultNow() == 9_000_000);
  }

  @Test
  void callerThatWaitedLongGetsTheLatestStamp() {
    List<Runnable> line = new ArrayList<>();
    callbacks = line::add;
    CompletableFuture<Long> first = stamps.next();
    answer(7000);
    pass(100);
    var _ = stamps.next();
    answer(9_000_000);
    line.forEach(Runnable::run);
    assertThat(first).isCompletedWithValue(9_000_000L);
  }

  @Test
  void aFailureReachesThoseWhoWaitAndTheNextAsksAgain() {
    CompletableFuture<Long> first = stamps.next();
    RequestException failure = new RequestException(RequestException.Reason.REFUSED, "stopped");
    asked.getLast().completeExceptionally(failure);
    assertThat(first.exceptionNow()).isSameAs(failure);
    CompletableFuture<Long> second = stamps.next();
    answer(7000);
    assertThat(second).isCompletedWithValue(7000L);
  }

  private void answer(long stamp) {
    asked.getLast().complete(new TableReply.Stamp(stamp));
  }

  private void pass(long millis) {
    nanos += Duration.ofMillis(millis).toNanos();
  }
}
