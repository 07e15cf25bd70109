package tessera.core.upgrade;

import java.util.List;
import java.util.Map;
import tessera.protocol.Message.Heartbeat;

/**
 * What format 8 wrote beside each {@link Roster}.
 *
 * @param listed the disk of each worker on the roster, by name
 */
record WitnessDisks(Map<String, Disk> listed, List<String> vouchedFor, List<String> links) {
  static final String KEY = "witness-disks";
  static final WitnessDisks NONE = new WitnessDisks(Map.of(), List.of(), List.of());

  /** No earlier holder of the name has seen a revision above {@code listedAfter}. */
  record Disk(long id, long listedAfter) {}

  /** Whether the worker has the disk of the witness of its name, or took the name over later. */
  boolean isWitness(Heartbeat worker) {
    Disk disk = listed.getOrDefault(worker.worker().name(), new Disk(0, 0));
    return disk.id == worker.disk() || worker.seen().revision() > disk.listedAfter;
  }
}
