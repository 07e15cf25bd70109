package tessera.core.spi;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tessera.protocol.spi.Scheduler;

/** Runs actions and tasks on the caller's thread, at once. No time passes. */
public final class ImmediateScheduler implements Scheduler {
  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public void post(Runnable action) {
    action.run();
  }

  @Override
  public void schedule(Duration delay, Runnable action) {}

  @Override
  public Task start(String name, Runnable task) {
    task.run();
    return () -> {};
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return future.resultNow();
  }
}
