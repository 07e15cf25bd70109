package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;

/** A step's threads, lent to local work. They throw {@link Aborted} once they are needed again. */
final class YieldingThreads implements TaskThreads {
  private final TaskThreads threads;
  private final Supplier<CompletableFuture<Boolean>> nextChange;
  private final BooleanSupplier needed;
  private volatile CompletableFuture<Boolean> change = CompletableFuture.completedFuture(true);
  private volatile boolean yielded;

  /**
   * @param nextChange gives what is completed when the answer of {@code needed} may have changed
   */
  YieldingThreads(
      TaskThreads threads,
      Supplier<CompletableFuture<Boolean>> nextChange,
      BooleanSupplier needed) {
    this.threads = threads;
    this.nextChange = nextChange;
    this.needed = needed;
  }

  boolean haveYielded() {
    return yielded;
  }

  @Override
  public int count() {
    return threads.count();
  }

  @Override
  public void forEach(int items, Work work) throws IOException {
    threads.forEach(
        items,
        (thread, item) -> {
          yieldIfNeeded();
          work.run(new Lent(thread), item);
        });
  }

  private void yieldIfNeeded() {
    if (change.isDone()) {
      change = nextChange.get();
      if (needed.getAsBoolean()) {
        yielded = true;
      }
    }
    if (yielded) {
      throw new Aborted();
    }
  }

  private final class Lent implements TaskThread {
    private final TaskThread thread;

    Lent(TaskThread thread) {
      this.thread = thread;
    }

    @Override
    public void checkAborted() {
      thread.checkAborted();
      yieldIfNeeded();
    }

    @Override
    public int index() {
      return thread.index();
    }

    @Override
    public long nowNanos() {
      return thread.nowNanos();
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      throw notLocal();
    }

    @Override
    public void send() {
      throw notLocal();
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] request) {
      throw notLocal();
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      return thread.await(answer);
    }

    private static RuntimeException notLocal() {
      return new UnsupportedOperationException("work that yields must not involve other workers");
    }
  }
}
