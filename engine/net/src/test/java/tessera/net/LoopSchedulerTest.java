package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopSchedulerTest {
  private final CompletableFuture<Throwable> broken = new CompletableFuture<>();
  private final LoopScheduler scheduler = new LoopScheduler(broken::complete);

  @AfterEach
  void close() {
    scheduler.close();
  }

  @Test
  void whatEscapesAnActionIsReported() throws Exception {
    scheduler.schedule(Duration.ofMillis(1), () -> scheduler.await(new CompletableFuture<>()));
    assertThat(broken.get()).hasMessageContaining("must never wait");
  }

  @Test
  void actionsOnCallersRunOneAtATimeInTheOrderPosted() throws Exception {
    scheduler.runActionsOnCallers();
    List<String> ran = new ArrayList<>();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Thread caller = Thread.currentThread();
    scheduler.post(
        () -> {
          scheduler.post(() -> ran.add("second"));
          ran.add(Thread.currentThread().equals(caller) ? "first" : "first, on another thread");
        });
    scheduler.post(() -> ran.add("third"));
    scheduler.post(() -> ended.complete(null));
    ended.get();
    assertThat(ran).containsExactly("first", "second", "third");
  }

  @Test
  void retiredThreadsEndAndLaterTasksGetNewOnes() throws Exception {
    CompletableFuture<Thread> first = new CompletableFuture<>();
    CompletableFuture<Thread> second = new CompletableFuture<>();
    scheduler.start("kernel", () -> first.complete(Thread.currentThread()));
    Thread used = first.get();

    assertThat(scheduler.retireThreads()).containsExactly(used);
    scheduler.start("kernel", () -> second.complete(Thread.currentThread()));

    assertThat(second.get()).isNotSameAs(used);
    used.join();
  }

  @Test
  void anInterruptBreaksATaskOutOfBlockingEvenBeforeItBegins() throws Exception {
    CompletableFuture<Void> interrupted = new CompletableFuture<>();
    Runnable blocking =
        () -> {
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException e) {
            interrupted.complete(null);
          }
        };
    scheduler.start("blocking", blocking).interrupt();
    interrupted.get();
  }
}
