package tessera.core.step;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** A worker's threads, as one step uses them. */
public interface TaskThreads {
  int count();

  /**
   * Runs the work for each item from 0, on up to {@link #count} threads at once, and returns when
   * all have ended. If any throws, the first exception is thrown from here. Calls do not nest.
   */
  void forEach(int items, Work work) throws IOException;

  /**
   * The same, and then runs {@code finish} for the index of at least each thread that had an item.
   * A thread may finish while others are still at their items.
   */
  default void forEach(int items, Work work, Work finish) throws IOException {
    forEach(items, work);
    forEach(count(), finish);
  }

  /**
   * Between loops: the step will send no more messages and ask for nothing. Its last batches then
   * travel while it does the rest of its work, and other workers need not wait for that.
   */
  default void endSending() {}

  /** The same threads, of which only so many work at once. */
  default TaskThreads atMost(int limit) {
    TaskThreads all = this;
    return limit >= count()
        ? this
        : new TaskThreads() {
          @Override
          public int count() {
            return all.count();
          }

          @Override
          public void forEach(int items, Work work) throws IOException {
            AtomicInteger next = new AtomicInteger();
            all.forEach(
                Math.min(limit, items),
                (thread, _) -> {
                  for (int item; (item = next.getAndIncrement()) < items; ) {
                    work.run(thread, item);
                  }
                });
          }
        };
  }

  /** The work for one item. */
  @FunctionalInterface
  interface Work {
    void run(TaskThread thread, int item) throws IOException;
  }
}
