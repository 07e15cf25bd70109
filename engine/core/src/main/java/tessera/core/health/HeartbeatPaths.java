package tessera.core.health;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.core.task.Ticks;

/**
 * The paths by which one worker's heartbeats have recently arrived, and the nodes whose connections
 * to it were refused.
 */
final class HeartbeatPaths {
  /** The controller itself, as a path or as the reporter of a refusal. */
  static final String DIRECT = "";

  private static final int REFUSAL_TICKS = Ticks.PER_SECOND;

  private final Map<String, Long> carriedTicks = new TreeMap<>();
  private final Map<String, Long> refusedTicks = new TreeMap<>();
  private boolean everIndirect;

  void carried(String path, long tick) {
    carriedTicks.put(path, tick);
    everIndirect |= !path.equals(DIRECT);
  }

  /** Forgets a heartbeat relay that has gone, and returns whether it was one of these paths. */
  boolean drop(String heartbeatRelay) {
    return carriedTicks.remove(heartbeatRelay) != null;
  }

  /** Forgets paths that have been silent for too long, and old refusals. */
  void expire(long tick, int patienceTicks) {
    carriedTicks.values().removeIf(carried -> tick - carried > patienceTicks);
    refusedTicks.values().removeIf(refused -> tick - refused > REFUSAL_TICKS);
  }

  /**
   * Notes that a node could not connect to the worker, and returns whether that proves it dead. A
   * single reporter may just be cut off from it, so two are required where two are possible.
   */
  boolean refused(String reporter, long tick) {
    refusedTicks.put(reporter, tick);
    return refusedTicks.size() > 1 || (reporter.equals(DIRECT) && heartbeatRelays().isEmpty());
  }

  List<String> heartbeatRelays() {
    return carriedTicks.keySet().stream().filter(path -> !path.equals(DIRECT)).toList();
  }

  boolean isDirect() {
    return carriedTicks.containsKey(DIRECT);
  }

  /** Whether the worker may have given up its own connection to the controller. */
  boolean wasEverIndirect() {
    return everIndirect;
  }

  boolean isInDoubt() {
    return carriedTicks.isEmpty()
        || refusedTicks.keySet().stream().anyMatch(reporter -> !reporter.equals(DIRECT));
  }
}
