package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;

/** Disks that fail while their workers live on, so that no restart draws attention to them. */
final class FailingDiskFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("dead disk", FailingDiskFaults::killDisk),
          new Fault("a file that vanishes from every disk", FailingDiskFaults::loseFile),
          new Fault("two hung disks", FailingDiskFaults::hangTwoDisks));

  private FailingDiskFaults() {}

  /** An empty one takes its place later. */
  private static void killDisk(FaultInstance fault) {
    Machine worker = fault.worker();
    fault.damage().diskDiedNanos.put(worker, fault.world().eventQueue().now());
    Disk disk = worker.disk();
    // Files that are open cannot be finished on the next disk.
    disk.losePower();
    disk.erase();
    Runnable revive = disk.health().failNamedFiles();
    fault
        .nemesis()
        .later(
            longer(fault),
            () -> {
              disk.makeDirectory(Cluster.STATE);
              revive.run();
            });
  }

  private static void loseFile(FaultInstance fault) {
    List<String> files = fault.worker().disk().filesUnder(Cluster.STATE + "/checkpoint-files");
    if (!files.isEmpty()) {
      String file = fault.random().among(files);
      fault.cluster().workers().stream()
          .map(Machine::disk)
          .filter(disk -> disk.durable(file))
          .forEach(disk -> disk.lose(file));
    }
  }

  private static void hangTwoDisks(FaultInstance fault) {
    fault.damage().answersDelayed = true;
    long nanos = longer(fault);
    for (Machine worker :
        List.of(fault.worker(), fault.random().among(fault.cluster().workers()))) {
      worker.disk().health().stall(nanos);
    }
    fault.nemesis().later(nanos, () -> {});
  }

  private static long longer(FaultInstance fault) {
    return fault.nanos() + fault.random().span(SECOND, 20 * SECOND);
  }
}
