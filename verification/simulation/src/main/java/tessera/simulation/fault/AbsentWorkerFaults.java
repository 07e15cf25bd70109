package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import tessera.core.store.WorkerStore;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;

/** A worker stays away for long, and the disks that take its copies fail meanwhile. */
final class AbsentWorkerFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("worker off for long", AbsentWorkerFaults::turnOff),
          new Fault("worker cut off, then two empty disks", AbsentWorkerFaults::cutOffAndErase),
          new Fault("worker off, controllers short of room", AbsentWorkerFaults::takeRoom),
          new Fault("worker off, controller loses its copies", AbsentWorkerFaults::loseCopies));

  private AbsentWorkerFaults() {}

  private static void turnOff(FaultInstance fault) {
    longer(fault).restart(fault.worker(), Machine::cutPower);
  }

  private static void cutOffAndErase(FaultInstance fault) {
    Machine away = fault.worker();
    fault.damage().answersDelayed = true;
    Runnable heal = fault.world().cut((from, to) -> from.equals(away) != to.equals(away));
    longer(fault)
        .afterwards(
            () -> {
              fault.cluster().workers().stream()
                  .filter(other -> !other.equals(away))
                  .limit(2)
                  .forEach(other -> fault.restart(other, Machine::kill, other.disk()::erase));
              heal.run();
            });
  }

  private static void takeRoom(FaultInstance fault) {
    turnOff(fault);
    for (Machine controller : fault.cluster().controllers()) {
      if (!fault.random().oneIn(4)) {
        controller.disk().health().setFreeBytes(0);
        longer(fault).afterwards(() -> controller.disk().health().setFreeBytes(Long.MAX_VALUE));
      }
    }
  }

  private static void loseCopies(FaultInstance fault) {
    turnOff(fault);
    fault
        .lasting(fault.random().span(4 * SECOND, 20 * SECOND))
        .afterwards(
            () -> {
              for (Machine controller : fault.cluster().controllers()) {
                controller.disk().filesUnder(Cluster.STATE + "/" + WorkerStore.DIRECTORY).stream()
                    .filter(controller.disk()::durable)
                    .forEach(controller.disk()::lose);
              }
            });
  }

  private static FaultInstance longer(FaultInstance fault) {
    return fault.lasting(fault.random().span(15 * SECOND, 60 * SECOND));
  }
}
