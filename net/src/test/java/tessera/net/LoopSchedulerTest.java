package tessera.net;
import java.util.stream.Collectors;
import java.util.ArrayList;
import java.util.List;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
  void dispatchRunsOnTheCallersThreadWhileTheLoopIsIdle() {
    List<Thread> ranOn = new ArrayList<>();
    scheduler.dispatch(() -> ranOn.add(Thread.currentThread()));

    assertThat(ranOn).containsExactly(Thread.currentThread());
  }

  @Test
  void dispatchedActionMayNotWait() throws Exception {
    scheduler.dispatch(() -> scheduler.await(new CompletableFuture<>()));

    assertThat(broken.get()).hasMessageContaining("must never wait");
  }

  @Test
  void actionDispatchedFromAnotherRunsAfterIt() throws Exception {
    List<String> order = new ArrayList<>();
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    scheduler.dispatch(
        () -> {
          scheduler.dispatch(() -> done.complete(order.add("inner")));
          order.add("outer");
        });

    done.get();
    assertThat(order).containsExactly("outer", "inner");
  }

  @Test
  void postedAndDispatchedActionsRunOneAtATimeInEachSendersOrder() throws Exception {
    int senders = 4;
    int actions = 20_000;
    List<Integer> ran = new ArrayList<>();
    CountDownLatch done = new CountDownLatch(senders * actions);
    for (int sender = 0; sender < senders; sender++) {
      int first = sender * actions;
      scheduler.start(
          "sender",
          () -> {
            for (int number = first; number < first + actions; number++) {
              int own = number;
              Runnable action =
                  () -> {
                    ran.add(own);
                    done.countDown();
                  };
              if (number % 1000 == 999) {
                scheduler.post(action);
              } else {
                scheduler.dispatch(action);
              }
            }
          });
    }

    done.await();
    assertThat(ran.stream().collect(Collectors.groupingBy(number -> number / actions)).values())
        .hasSize(senders)
        .allSatisfy(own -> assertThat(own).hasSize(actions).isSorted());
  }

  @Test void anInterruptBreaksATaskOutOfBlockingEvenBeforeItBegins() throws Exception {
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
