package tessera.core.task;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs work in order of arrival on a bounded number of tasks. Safe to use from any thread. */
public final class TaskQueue {
  /** One unit of work. No two that run at once have the same slot. */
  @FunctionalInterface
  public interface Work {
    void run(int slot) throws IOException;
  }

  private final Scope scope;
  private final String name;
  private final int slots;
  private final Queue<Work> queue = new ArrayDeque<>();
  private final BitSet busy = new BitSet();

  public TaskQueue(Scope scope, String name, int slots) {
    this.scope = scope;
    this.name = name;
    this.slots = slots;
  }

  /** Queues work. If it throws, the scope is told and its slot runs nothing more. */
  public void add(Work work) {
    int slot;
    synchronized (this) {
      queue.add(work);
      slot = busy.nextClearBit(0);
      if (slot >= slots) {
        return;
      }
      busy.set(slot);
    }
    scope.start(name, () -> drain(slot));
  }

  public synchronized boolean isIdle() {
    return busy.isEmpty();
  }

  private void drain(int slot) throws IOException {
    for (Work work = next(slot); work != null; work = next(slot)) {
      scope.checkAborted();
      work.run(slot);
    }
  }

  private synchronized @Nullable Work next(int slot) {
    Work work = queue.poll();
    if (work == null) {
      busy.clear(slot);
    }
    return work;
  }
}
