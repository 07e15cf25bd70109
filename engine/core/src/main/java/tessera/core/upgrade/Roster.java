package tessera.core.upgrade;

import java.util.List;
import java.util.Map;

/**
 * Format 8's list of the workers that may hold records which a controller lacks.
 *
 * @param controllers by address, each as it last was while it had caught up
 * @param partial whether a copy is being written over the store, which is then of no use without it
 */
record Roster(
    Map<String, Replica> controllers,
    List<Witness> witnesses,
    boolean required,
    long termOffset,
    boolean partial) {
  static final String KEY = "roster";
  static final Roster NONE = new Roster(Map.of(), List.of(), false, 0, false);

  /** A controller's copy of the store. Its {@code disk} changed whenever that began empty. */
  record Replica(long disk, long start) {}

  record Witness(String name, String host, String stateDirectory) {}

  /** Whether two of these disks, by address, are as they were. Every write reached one of them. */
  boolean hasTwoOf(Map<String, Long> disks) {
    return controllers.entrySet().stream()
            .filter(was -> Long.valueOf(was.getValue().disk).equals(disks.get(was.getKey())))
            .count()
        >= 2;
  }
}
