package tessera.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
  void theLoopOutlivesTasksThatFillTheHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                Greedy.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes());
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Fills the heap again and again, beside a loop that never stops allocating. */
  static final class Greedy {
    static volatile Object garbage;

    public static void main(String[] arguments) {
      LoopScheduler scheduler = new LoopScheduler(_ -> Runtime.getRuntime().halt(1));
      churn(scheduler);
      for (int i = 0; i < 10; i++) {
        try {
          List<long[]> hoard = new ArrayList<>();
          while (true) {
            hoard.add(new long[1_000]);
          }
        } catch (OutOfMemoryError expected) {
          CompletableFuture<Void> alive = new CompletableFuture<>();
          scheduler.post(() -> alive.complete(null));
          alive.join();
        }
      }
    }

    private static void churn(LoopScheduler scheduler) {
      for (int i = 0; i < 100; i++) {
        garbage = new byte[1_000];
      }
      scheduler.post(() -> churn(scheduler));
    }
  }
}
