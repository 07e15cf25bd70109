package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import tessera.protocol.Message.HandOver;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SimulatedLauncher.SimulatedChild;
import tessera.testkit.world.SimulatedProcess;

/** Deaths, pauses, slow machines, changes of leader, and workers that come and go. */
final class ProcessFaults {
  /** One more of either, with no round between, would rightly fail a job. */
  private static final int MOST_CHILDREN_AFFECTED = 5;

  private static final int MOST_CHILDREN_CRASHED = 2;

  static final Fault LEADER_PAUSE =
      new Fault("pause of the leader", fault -> pause(fault, List.of(fault.leader())));
  static final Fault PAUSE_OF_ALL =
      new Fault("pause of everyone", fault -> pause(fault, fault.cluster().machines()));
  static final Fault SILENT_DEATH = new Fault("silent death for good", ProcessFaults::vanish);
  static final Fault DRAIN = new Fault("drain", ProcessFaults::drain);

  static final List<Fault> ALL =
      List.of(
          new Fault("crash", fault -> fault.restart(fault.victim(), Machine::kill)),
          new Fault("power loss", fault -> fault.restart(fault.victim(), Machine::cutPower)),
          new Fault("crash of the leader", fault -> fault.restart(fault.leader(), Machine::kill)),
          LEADER_PAUSE,
          PAUSE_OF_ALL,
          new Fault("pause", fault -> pause(fault, List.of(fault.victim()))),
          new Fault("pause of a worker", fault -> pause(fault, List.of(fault.worker()))),
          new Fault("pause of a node without its children", ProcessFaults::pauseNodeAlone),
          new Fault(
              "pause of a child",
              fault -> affectChild(fault, child -> pauseAlone(fault, child.process()))),
          new Fault("death of a child", fault -> affectChild(fault, child -> end(fault, child))),
          new Fault("restart at once", ProcessFaults::restartAtOnce),
          new Fault("power loss everywhere", ProcessFaults::blackOut),
          SILENT_DEATH,
          new Fault("session ends", fault -> fault.cluster().ensemble().depose(fault.nanos())),
          new Fault("clock jump", ProcessFaults::jumpClock),
          new Fault("slow machine", ProcessFaults::slowDown),
          new Fault("join", fault -> fault.cluster().addWorker()),
          new Fault("notice", ProcessFaults::giveNotice),
          DRAIN);

  private ProcessFaults() {}

  /** A stopped process sees its clock run on; a suspended virtual machine may not. */
  static void pause(FaultInstance fault, List<Machine> machines) {
    boolean clocksStop = fault.random().oneIn(4);
    fault.damage().stopped.addAll(machines);
    for (Machine machine : machines) {
      machine
          .process()
          .ifPresent(
              process -> {
                boolean hidden = clocksStop && process.running();
                process.pause();
                fault.afterwards(
                    () -> {
                      if (hidden) {
                        process.hide(fault.nanos());
                      }
                      process.resume();
                    });
              });
    }
  }

  private static void pauseNodeAlone(FaultInstance fault) {
    fault.damage().stopped.add(fault.victim());
    fault.victim().process().ifPresent(process -> pauseAlone(fault, process));
  }

  private static void pauseAlone(FaultInstance fault, SimulatedProcess process) {
    process.pauseAlone();
    fault.afterwards(process::resumeAlone);
  }

  /** Picks a driver or an executor, busy or idle. A standby's driver is of little interest. */
  private static void affectChild(FaultInstance fault, Consumer<SimulatedChild> effect) {
    Machine machine = fault.cluster().isWorker(fault.victim()) ? fault.victim() : fault.leader();
    List<SimulatedChild> children =
        machine.process().map(SimulatedProcess::children).orElse(List.of());
    if (!children.isEmpty() && fault.damage().childrenAffected++ < MOST_CHILDREN_AFFECTED) {
      SimulatedChild child = fault.random().among(children);
      fault.world().log("  the " + child.role() + " of \"" + child.job() + "\" on " + machine);
      fault.damage().stopped.add(machine);
      effect.accept(child);
    }
  }

  private static void end(FaultInstance fault, SimulatedChild child) {
    boolean crash =
        fault.random().oneIn(2) && fault.damage().childrenCrashed++ < MOST_CHILDREN_CRASHED;
    child.end(
        crash
            ? // Two machines that crash in the same way would rightly fail a job.
            new ProcessExit(Cause.CRASHED, "crashed (" + fault.damage().childrenCrashed + ")")
            : new ProcessExit(Cause.KILLED, "was killed"));
  }

  private static void restartAtOnce(FaultInstance fault) {
    Machine machine = fault.victim();
    if (machine.process().isPresent()) {
      if (fault.random().oneIn(2)) {
        machine.kill();
      } else {
        machine.cutPower();
      }
      fault.damage().stopped.add(machine);
      fault.cluster().start(machine);
    }
  }

  /**
   * Some workers leave together and come back, with empty disks if they were released. A short
   * grace ends them halfway, as a kill would.
   */
  private static void giveNotice(FaultInstance fault) {
    for (Machine worker : fault.cluster().workers()) {
      if (worker.equals(fault.worker()) || fault.random().oneIn(3)) {
        fault.damage().stopped.add(worker);
        fault
            .cluster()
            .giveNotice(
                worker,
                Duration.ofNanos(fault.nanos()),
                departure -> {
                  fault.world().log("  " + worker + " exits: " + departure);
                  if (departure.handOver() == HandOver.RELEASED) {
                    fault.world().reach("a released worker's disk was erased");
                    fault.damage().onRelease.accept(worker);
                    worker.disk().erase();
                  }
                  fault.cluster().start(worker);
                });
      }
    }
    fault.afterwards(() -> {});
  }

  private static void blackOut(FaultInstance fault) {
    for (Machine machine : fault.cluster().machines()) {
      fault.restart(machine, Machine::cutPower);
    }
    fault.world().shared().losePower();
  }

  private static void vanish(FaultInstance fault) {
    Machine worker = fault.worker();
    if (worker.process().isPresent()) {
      if (!fault.canSpare(worker)) {
        fault.afterwards(fault.cluster()::addWorker);
      }
      fault.world().log("  " + worker + " is gone");
      fault.damage().goneForGood.add(worker);
      worker.cutPower();
    }
  }

  /** The core is handed monotonic time only, which a resumed or migrated machine can step on. */
  private static void jumpClock(FaultInstance fault) {
    fault.victim().stepClock(fault.random().span(SECOND / 10, 100_000 * SECOND));
  }

  private static void slowDown(FaultInstance fault) {
    Machine machine = fault.victim();
    machine.setSlowness(fault.random().between(4, 50));
    fault.afterwards(() -> machine.setSlowness(1));
  }

  /**
   * An operator drains a worker and, told that nothing needs it, throws its disk away, or else
   * leaves it running through a change of leader.
   */
  private static void drain(FaultInstance fault) {
    Machine worker = fault.worker();
    if (!fault.canSpare(worker) || !fault.damage().drained.add(worker)) {
      return;
    }
    String name = fault.cluster().nameOf(worker);
    SimulatedClient operator =
        new SimulatedClient(fault.cluster(), "operator-of-" + worker, 2 * SECOND);
    operator.ask(
        new Request.Drain(name),
        reply -> {
          fault.world().log("  the drain of " + name + " ends with " + reply);
          if (!(reply instanceof Reply.Accepted) || worker.process().isEmpty()) {
            return;
          }
          if (fault.random().oneIn(2)) {
            fault.world().reach("a drained worker was taken away");
            fault.damage().goneForGood.add(worker);
            worker.cutPower();
          } else {
            fault.cluster().ensemble().depose(SECOND / 10);
          }
        });
  }
}
