package tessera.core.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import tessera.core.step.Aborted;

/** Runs workers one at a time, in a repeatable order. Each goes on until it ends or must wait. */
public final class Turns {
  private record Waiter(CompletableFuture<?> until, Semaphore turn) {}

  private final List<Waiter> waiting = new ArrayList<>();
  private final Semaphore paused = new Semaphore(0);
  private Throwable thrown;

  /** Throws what the first worker threw, which ends the others. */
  public void run(int workers, IntConsumer work) {
    thrown = null;
    for (int next = 0; next < workers && thrown == null; next++) {
      int worker = next;
      Thread.startVirtualThread(() -> runToItsEnd(() -> work.accept(worker)));
      paused.acquireUninterruptibly();
    }
    while (!waiting.isEmpty()) {
      Waiter next =
          waiting.stream()
              .filter(each -> thrown != null || each.until.isDone())
              .findFirst()
              .orElseThrow(() -> new AssertionError("all workers wait for each other"));
      waiting.remove(next);
      next.turn.release();
      paused.acquireUninterruptibly();
    }
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw (RuntimeException) thrown;
    }
  }

  /** For a worker. */
  public <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Waiter self = new Waiter(future, new Semaphore(0));
      waiting.add(self);
      paused.release();
      self.turn.acquireUninterruptibly();
      if (thrown != null) {
        throw new Aborted();
      }
    }
    return future.join();
  }

  private void runToItsEnd(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      thrown = thrown == null ? e : thrown;
    }
    paused.release();
  }
}
