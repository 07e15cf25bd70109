package tessera.core.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The {@link Work} of each of a step's parts, on one worker. A work keeps memory from one task to
 * the next, and counts on having the heap to itself. So each part but the last has its tasks run by
 * a work of its own, which is let go when no thread is at that part. Safe for any thread.
 */
final class Works {
  private final List<Supplier<Work>> makers;
  private final List<Work> serving;
  private final Map<Integer, Work> running = new HashMap<>();
  private final int[] users;

  Works(List<Supplier<Work>> makers) {
    this.makers = makers;
    serving = makers.stream().map(Supplier::get).toList();
    users = new int[makers.size()];
  }

  /** For all but running tasks. */
  Work serving(int part) {
    return serving.get(part);
  }

  /** A thread turns to a part's tasks. */
  synchronized void acquire(int part) {
    users[part]++;
  }

  /** For running tasks, while the part is acquired. */
  synchronized Work running(int part) {
    return part == users.length - 1
        ? serving(part)
        : running.computeIfAbsent(part, _ -> makers.get(part).get());
  }

  synchronized void release(int part) {
    if (--users[part] == 0) {
      running.remove(part);
    }
  }
}
