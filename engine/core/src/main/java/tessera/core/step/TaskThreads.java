package tessera.core.step;

import java.io.IOException;

/** A worker's threads, as one step uses them. */
public interface TaskThreads {
  int count();

  /**
   * Runs the work for each item from 0, on up to {@link #count} threads at once, and returns when
   * all have ended. If any throws, the first exception is thrown from here. Calls do not nest.
   */
  void forEach(int items, Work work) throws IOException;

  /** The work for one item. */
  @FunctionalInterface
  interface Work {
    void run(TaskThread thread, int item) throws IOException;
  }
}
