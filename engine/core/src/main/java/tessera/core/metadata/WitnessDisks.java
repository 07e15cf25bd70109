package tessera.core.metadata;

import java.util.List;
import java.util.Map;
import tessera.protocol.Message.Heartbeat;

/**
 * The disks that a controller which is behind would need. It is written with each {@link Roster}.
 *
 * @param listed the disk of each worker on the roster, by name, since a name may pass to another. A
 *     roster of an earlier build has none.
 * @param vouchedFor the known workers that some controller's own roster may lack
 * @param links the workers whose copies lead such a controller to them
 */
record WitnessDisks(Map<String, Disk> listed, List<String> vouchedFor, List<String> links) {
  static final String KEY = "witness-disks";
  static final WitnessDisks NONE = new WitnessDisks(Map.of(), List.of(), List.of());

  /** No earlier holder of the name has seen a revision above {@code listedAfter}. */
  record Disk(long id, long listedAfter) {}

  /** Whether the worker's name is listed with another disk than it has. */
  boolean isNamesake(Heartbeat worker) {
    Disk disk = listed.get(worker.worker().name());
    return disk != null && disk.id != worker.disk();
  }

  /**
   * Whether the listed disk took the name over from this worker, which so tells nothing of it. A
   * namesake that came later, or is empty, is an operator's word that the listed disk is gone.
   */
  boolean isReplaced(Heartbeat worker) {
    Disk disk = listed.get(worker.worker().name());
    return disk != null
        && disk.id != worker.disk()
        && worker.seen().term() > 0
        && !worker.seenNoChange()
        && worker.seen().revision() <= disk.listedAfter;
  }
}
