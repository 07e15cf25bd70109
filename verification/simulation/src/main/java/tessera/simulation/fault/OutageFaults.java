package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import tessera.testkit.world.Machine;

/** Faults that last for minutes, or strike several machines in the same way. */
final class OutageFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("machines that boot far apart", OutageFaults::bootUnevenly),
          new Fault("two workers that flap", OutageFaults::flap),
          new Fault("several full disks", OutageFaults::fillDisks),
          new Fault("hung disk of the leader", OutageFaults::hangLeadersDisk),
          new Fault("a worker that returns without the store", OutageFaults::returnWithoutStore),
          new Fault("store down for minutes", fault -> DiskFaults.takeStoreDown(longer(fault))));

  private OutageFaults() {}

  private static void bootUnevenly(FaultInstance fault) {
    for (Machine machine : fault.cluster().machines()) {
      fault.lasting(fault.random().span(SECOND, 60 * SECOND)).restart(machine, Machine::cutPower);
    }
  }

  private static void flap(FaultInstance fault) {
    List<Machine> pair = List.of(fault.worker(), fault.random().among(fault.cluster().workers()));
    long period = fault.random().span(2 * SECOND, 12 * SECOND);
    for (int turn = fault.random().between(3, 9); turn >= 0; turn--) {
      FaultInstance pause = fault.lasting(period * fault.random().between(3, 6) / 10);
      List<Machine> worker = List.of(pair.get(turn % 2));
      fault.nemesis().later(turn * period, () -> ProcessFaults.pause(pause, worker));
    }
  }

  private static void fillDisks(FaultInstance fault) {
    FaultInstance outage = longer(fault);
    for (int disks = fault.random().between(2, 3); disks > 0; disks--) {
      outage.afterwards(fault.random().among(fault.cluster().workers()).disk().health().fill());
    }
  }

  private static void hangLeadersDisk(FaultInstance fault) {
    FaultInstance outage = longer(fault);
    fault.damage().answersDelayed = true;
    fault.leader().disk().health().stall(outage.nanos());
    outage.afterwards(() -> {});
  }

  private static void returnWithoutStore(FaultInstance fault) {
    Machine worker = fault.worker();
    fault.restart(worker, Machine::kill);
    worker.refuseSharedWrites();
    longer(fault).afterwards(worker::allowSharedWrites);
  }

  /** Still under the 150 s after which a batch job that has loaded nothing gives up. */
  private static FaultInstance longer(FaultInstance fault) {
    return fault.lasting(fault.nanos() + fault.random().span(30 * SECOND, 100 * SECOND));
  }
}
