package tessera.simulation.fault;

import java.util.List;
import tessera.testkit.world.Machine;

/** Controllers that come back with empty or old disks, as many as the cluster must survive. */
final class ControllerDiskFaults {
  static final List<Fault> ALL =
      List.of(new Fault("lost disks of controllers", ControllerDiskFaults::lose));

  private ControllerDiskFaults() {}

  /** Of five controllers, the same two lose their disks each time. The first is then the leader. */
  private static void lose(FaultInstance fault) {
    List<Machine> controllers = fault.cluster().controllers();
    List<Machine> forgetful = fault.damage().forgetfulControllers;
    if (controllers.size() < 5) {
      return;
    }
    if (forgetful.isEmpty()) {
      Machine first = fault.leader();
      forgetful.add(first);
      forgetful.add(
          fault.random().among(controllers.stream().filter(each -> !each.equals(first)).toList()));
    }
    for (Machine controller : forgetful) {
      Runnable putBack =
          fault.random().oneIn(2) ? controller.disk()::erase : fault.nemesis().backupOf(controller);
      fault.restart(
          controller,
          Machine::cutPower,
          () -> {
            putBack.run();
            fault.cluster().ensemble().loseDisks(List.of(controller));
            fault.world().reach("a controller lost its disk");
          });
    }
  }
}
