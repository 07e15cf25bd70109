package tessera.simulation.fault;

import java.util.List;
import java.util.function.Function;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.world.Disk;
import tessera.simulation.world.DiskHealth;
import tessera.simulation.world.Machine;

/** Disks that are full, slow, corrupt, empty or out of date, and a store that is some of those. */
final class DiskFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault(
              "full disk", strike -> strike.afterwards(strike.worker().disk().health().fill())),
          new Fault("full store", strike -> failStore(strike, DiskHealth::fill)),
          new Fault("store down", strike -> failStore(strike, DiskHealth::takeDown)),
          new Fault("slow disk", DiskFaults::slowDown),
          new Fault("hung disk", strike -> anyDisk(strike).stall(strike.nanos())),
          new Fault("corrupt disk", DiskFaults::corrupt),
          new Fault("corrupt store", DiskFaults::corruptStore),
          new Fault("empty disk", DiskFaults::empty),
          new Fault("old disk", DiskFaults::rewind));

  private DiskFaults() {}

  private static DiskHealth anyDisk(FaultInstance strike) {
    strike.damage().answersDelayed = true;
    // A stall ends by itself, but the faults are not over until it has.
    strike.afterwards(() -> {});
    Disk disk = strike.random().oneIn(3) ? strike.world().shared() : strike.worker().disk();
    return disk.health();
  }

  private static void failStore(FaultInstance strike, Function<DiskHealth, Runnable> failure) {
    strike.damage().storeFailed = true;
    strike.afterwards(failure.apply(strike.world().shared().health()));
  }

  private static void slowDown(FaultInstance strike) {
    DiskHealth disk = anyDisk(strike);
    disk.setSlowness(strike.random().between(10, 200));
    strike.afterwards(() -> disk.setSlowness(1));
  }

  /** A crash follows, or nothing would ever read the files. */
  private static void corrupt(FaultInstance strike) {
    Machine worker = strike.worker();
    strike.world().log("  the disk of " + worker + " is corrupt");
    worker.disk().filesUnder(Cluster.STATE).forEach(worker.disk()::corrupt);
    strike.restart(strike.random().among(strike.cluster().workers()), Machine::kill);
  }

  private static void corruptStore(FaultInstance strike) {
    Disk store = strike.world().shared();
    List<String> checkpointFiles = store.filesUnder(Cluster.CHECKPOINTS);
    if (!checkpointFiles.isEmpty()) {
      store.corrupt(strike.random().among(checkpointFiles));
      strike.restart(strike.worker(), Machine::kill);
    }
  }

  private static void empty(FaultInstance strike) {
    Machine worker = strike.worker();
    strike.restart(
        worker,
        strike.random().oneIn(2) ? Machine::kill : Machine::cutPower,
        () -> {
          worker.disk().erase();
          if (strike.random().oneIn(2)) {
            strike.cluster().rename(worker);
          }
        });
  }

  private static void rewind(FaultInstance strike) {
    Machine worker = strike.worker();
    strike.restart(worker, Machine::cutPower, strike.nemesis().backupOf(worker));
  }
}
