package tessera.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.node.Jvm;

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

  @Test
  void actionsThatFallDueWhileTheHeapIsFullWaitForRoom() throws Exception {
    Jvm.runWithSmallHeap(Greedy.class);
  }

  /** Again and again fills the heap to the last byte, and only then lets an action fall due. */
  static final class Greedy {
    static volatile Object garbage;
    static volatile Object[] hoard;
    static volatile Thread loop;
    static volatile boolean full;

    public static void main(String[] arguments) {
      LoopScheduler scheduler = LoopScheduler.sheltered(_ -> Runtime.getRuntime().halt(1));
      Thread.State waiting = Thread.State.TIMED_WAITING;
      for (int i = 0; i < 10; i++) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop = null;
        full = false;
        scheduler.post(Greedy::holdLoopUntilFull);
        scheduler.post(() -> allocate(done));
        while (loop == null || loop.getState() == waiting) {
          Thread.onSpinWait();
        }
        fill(1_000);
        fill(1);
        full = true;
        while (loop.getState() != waiting) {
          Thread.onSpinWait();
        }
        hoard = null;
        done.join();
      }
    }

    private static void holdLoopUntilFull() {
      do {
        Thread.onSpinWait();
        loop = Thread.currentThread();
      } while (!full);
    }

    private static void fill(int slots) {
      try {
        while (true) {
          Object[] link = new Object[slots];
          link[0] = hoard;
          hoard = link;
        }
      } catch (OutOfMemoryError expected) {
        // The hoard is kept.
      }
    }

    private static void allocate(CompletableFuture<Void> done) {
      for (int i = 0; i < 100; i++) {
        garbage = new byte[1_000];
      }
      done.complete(null);
    }
  }
}
