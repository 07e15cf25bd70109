package tessera.protocol.spi;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A node's time and threads.
 *
 * <p>Protocol state belongs to the <em>event loop</em>, which runs one action at a time and never
 * blocks. Whatever computes or blocks runs as a <em>task</em>. A task waits for other tasks and for
 * the event loop only through {@link #await}, and holds no lock while it waits or uses a {@code
 * FileStore}, so that a simulator can run all of a cluster's tasks on one thread.
 */
public interface Scheduler {
  /** Monotonic time from an arbitrary origin. Callable from anywhere. */
  long nowNanos();

  /** The date, or 0 if it is not known. It is only shown to users, and decides nothing. */
  default long unixMillis() {
    return 0;
  }

  /** Runs an action on the event loop, after those posted before it. Callable from anywhere. */
  void post(Runnable action);

  /** Runs an action on the event loop once the delay has passed. Callable from anywhere. */
  void schedule(Duration delay, Runnable action);

  /** Starts a task at once; callers bound how many they start. Callable from anywhere. */
  Task start(String name, Runnable task);

  /**
   * Suspends the calling task until the future completes. An interrupt does not end the wait.
   *
   * @throws java.util.concurrent.CompletionException as {@link CompletableFuture#join} does
   */
  <T> T await(CompletableFuture<T> future);

  /** Renames the calling task. If its process ends, the name says where it was. */
  default void renameTask(String name) {}

  /**
   * Says that much memory has just become garbage, and how much will soon be needed again. Returns
   * at once.
   */
  default void releaseMemory(long soonNeededBytes) {}

  /** Says that other processes need whatever memory this one can give back. Returns at once. */
  default void shrinkHeap() {}

  /**
   * On the event loop: the totals that show how well the machine serves this process.
   *
   * @param mostTasks how many tasks at a time are counted as ready to run, at most
   */
  default MachineCounters counters(int mostTasks) {
    return MachineCounters.NONE;
  }

  /**
   * A running total of the time for which the machine's cores had nothing to do. Where that is not
   * known, one core counts as always idle. Callable from anywhere.
   */
  default long idleProcessorNanos() {
    return nowNanos();
  }

  /** A task that was started. */
  interface Task {
    /** Breaks the task out of blocking I/O. Does nothing once the task has ended. */
    void interrupt();
  }
}
