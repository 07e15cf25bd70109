package tessera.core.health;

import java.util.HashMap;
import java.util.Map;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * The workers that the {@link FailureDetector} has recently removed. A heartbeat relay may still
 * deliver their last heartbeats, which must not bring them back.
 */
final class DepartedWorkers {
  private static final int REMEMBERED_TICKS = 600 * Ticks.PER_SECOND;

  private record Departure(long beat, long ignoredUntilTick) {}

  private final Map<Member, Departure> byWorker = new HashMap<>();

  /** Until the given tick, even a later heartbeat is taken to have been sent before it left. */
  void add(Member worker, long lastBeat, long ignoredUntilTick) {
    byWorker.put(worker, new Departure(lastBeat, ignoredUntilTick));
  }

  /** Returns whether this same process had been removed. */
  boolean returned(Member worker) {
    return byWorker.remove(worker) != null;
  }

  /** Whether a relayed heartbeat may be an old one. If so, its later copies will be too. */
  boolean isStale(Member worker, long beat, long tick) {
    Departure left = byWorker.get(worker);
    if (left == null || (beat > left.beat && tick >= left.ignoredUntilTick)) {
      return false;
    }
    add(worker, Math.max(left.beat, beat), left.ignoredUntilTick);
    return true;
  }

  void expire(long tick) {
    byWorker.values().removeIf(departure -> tick - departure.ignoredUntilTick > REMEMBERED_TICKS);
  }
}
