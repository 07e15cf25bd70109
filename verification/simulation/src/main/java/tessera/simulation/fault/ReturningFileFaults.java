package tessera.simulation.fault;

import java.util.List;
import tessera.testkit.world.Machine;

/**
 * Faults that hide a checkpoint's files, and end just when the leader has stopped waiting for them.
 * A fault that ends on a timer almost never does.
 */
final class ReturningFileFaults {
  private static final String CHECKPOINT = "checkpoint-";

  static final List<Fault> ALL =
      List.of(
          new Fault("holders away until a checkpoint changes", ReturningFileFaults::pauseHolders),
          new Fault("store unreadable until a checkpoint changes", ReturningFileFaults::hideStore));

  private ReturningFileFaults() {}

  private static void pauseHolders(FaultInstance fault) {
    Machine survivor = fault.worker();
    for (Machine worker : fault.cluster().workers()) {
      if (!worker.equals(survivor) && worker.process().isPresent()) {
        fault.damage().stopped.add(worker);
        worker.process().get().pause();
        fault.nemesis().onWriteOf(CHECKPOINT, worker.process().get()::resume);
      }
    }
  }

  /** A crash follows, or nothing would read the files. */
  private static void hideStore(FaultInstance fault) {
    Runnable bringBack = fault.world().shared().health().failReads();
    fault.nemesis().onWriteOf(CHECKPOINT, DiskFaults.asStoreOutage(fault, bringBack));
    fault.restart(fault.worker(), Machine::kill);
  }
}
