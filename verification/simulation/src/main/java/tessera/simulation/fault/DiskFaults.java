package tessera.simulation.fault;

import java.util.List;
import java.util.function.Function;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.DiskHealth;
import tessera.testkit.world.Machine;

/** Disks that are full, slow, corrupt, empty or out of date, and a store that is some of those. */
final class DiskFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("full disk", fault -> fault.afterwards(fault.worker().disk().health().fill())),
          new Fault("full store", fault -> failStore(fault, DiskHealth::fill)),
          new Fault("store down", DiskFaults::takeStoreDown),
          new Fault("slow disk", DiskFaults::slowDown),
          new Fault("hung disk", fault -> anyDisk(fault).stall(fault.nanos())),
          new Fault("corrupt disk", DiskFaults::corrupt),
          new Fault("corrupt temporary file", DiskFaults::corruptTemporaryFile),
          new Fault("corrupt store", DiskFaults::corruptStore),
          new Fault("empty disk", DiskFaults::empty),
          new Fault("old disk", DiskFaults::rewind));

  private DiskFaults() {}

  private static DiskHealth anyDisk(FaultInstance fault) {
    fault.damage().answersDelayed = true;
    // A stall ends by itself, but the faults are not over until it has.
    fault.afterwards(() -> {});
    Disk disk = fault.random().oneIn(3) ? fault.world().shared() : fault.worker().disk();
    return disk.health();
  }

  private static void failStore(FaultInstance fault, Function<DiskHealth, Runnable> failure) {
    fault.damage().storeFailed = true;
    fault.afterwards(failure.apply(fault.world().shared().health()));
  }

  static void takeStoreDown(FaultInstance fault) {
    fault.afterwards(asStoreOutage(fault, fault.world().shared().health().takeDown()));
  }

  /** Notes that the store cannot be read, until the returned action has brought it back. */
  static Runnable asStoreOutage(FaultInstance fault, Runnable bringBack) {
    Damage damage = fault.damage();
    damage.storeFailed = true;
    damage.storeOutages++;
    return () -> {
      bringBack.run();
      damage.storeOutages--;
      damage.storeBackNanos = fault.world().eventQueue().now();
    };
  }

  private static void slowDown(FaultInstance fault) {
    DiskHealth disk = anyDisk(fault);
    disk.setSlowness(fault.random().between(10, 200));
    fault.afterwards(() -> disk.setSlowness(1));
  }

  /** A crash follows, or nothing would ever read the files. */
  private static void corrupt(FaultInstance fault) {
    Machine worker = fault.worker();
    fault.world().log("  the disk of " + worker + " is corrupt");
    worker.disk().filesUnder(Cluster.STATE).forEach(worker.disk()::corrupt);
    fault.restart(fault.random().among(fault.cluster().workers()), Machine::kill);
  }

  /** A job may fail if this happens again and again, so it happens only twice. */
  private static void corruptTemporaryFile(FaultInstance fault) {
    if (fault.damage().temporaryFilesDamaged++ < 2) {
      fault.worker().process().stream()
          .flatMap(node -> node.children().stream())
          .forEach(child -> child.process().localDisk().corruptOne());
    }
  }

  private static void corruptStore(FaultInstance fault) {
    Disk store = fault.world().shared();
    List<String> checkpointFiles = store.filesUnder(Cluster.CHECKPOINTS);
    if (!checkpointFiles.isEmpty()) {
      store.corrupt(fault.random().among(checkpointFiles));
      fault.restart(fault.worker(), Machine::kill);
    }
  }

  private static void empty(FaultInstance fault) {
    Machine worker = fault.worker();
    fault.restart(
        worker,
        fault.random().oneIn(2) ? Machine::kill : Machine::cutPower,
        () -> {
          worker.disk().erase();
          if (fault.random().oneIn(2)) {
            fault.cluster().rename(worker);
          }
        });
  }

  private static void rewind(FaultInstance fault) {
    Machine worker = fault.worker();
    fault.restart(worker, Machine::cutPower, fault.nemesis().backupOf(worker));
  }
}
