package tessera.simulation.fault;

import static tessera.simulation.world.EventQueue.SECOND;

import java.util.List;
import java.util.function.Consumer;
import tessera.core.wire.ProcessExit;
import tessera.core.wire.ProcessExit.Cause;
import tessera.core.wire.Reply;
import tessera.core.wire.Request;
import tessera.simulation.cluster.SimulatedClient;
import tessera.simulation.world.Machine;
import tessera.simulation.world.SimulatedLauncher.SimulatedChild;
import tessera.simulation.world.SimulatedProcess;

/** Deaths, pauses, slow machines, changes of leader, and workers that come and go. */
final class ProcessFaults {
  /** One more of either, with no round between, would rightly fail a job. */
  private static final int MOST_CHILDREN_STRUCK = 5;

  private static final int MOST_CHILDREN_CRASHED = 2;

  static final Fault LEADER_PAUSE =
      new Fault("pause of the leader", strike -> pause(strike, List.of(strike.leader())));
  static final Fault PAUSE_OF_ALL =
      new Fault("pause of everyone", strike -> pause(strike, strike.cluster().machines()));
  static final Fault SILENT_DEATH = new Fault("silent death for good", ProcessFaults::vanish);
  static final Fault DRAIN = new Fault("drain", ProcessFaults::drain);

  static final List<Fault> ALL =
      List.of(
          new Fault("crash", strike -> strike.restart(strike.victim(), Machine::kill)),
          new Fault("power loss", strike -> strike.restart(strike.victim(), Machine::cutPower)),
          new Fault(
              "crash of the leader", strike -> strike.restart(strike.leader(), Machine::kill)),
          LEADER_PAUSE,
          PAUSE_OF_ALL,
          new Fault("pause", strike -> pause(strike, List.of(strike.victim()))),
          new Fault("pause of a worker", strike -> pause(strike, List.of(strike.worker()))),
          new Fault("pause of a node without its children", ProcessFaults::pauseNodeAlone),
          new Fault(
              "pause of a child",
              strike -> strikeChild(strike, child -> pauseAlone(strike, child.process()))),
          new Fault("death of a child", strike -> strikeChild(strike, child -> end(strike, child))),
          new Fault("restart at once", ProcessFaults::restartAtOnce),
          new Fault("power loss everywhere", ProcessFaults::blackOut),
          SILENT_DEATH,
          new Fault("session ends", strike -> strike.cluster().ensemble().depose(strike.nanos())),
          new Fault("clock jump", ProcessFaults::jumpClock),
          new Fault("slow machine", ProcessFaults::slowDown),
          new Fault("join", strike -> strike.cluster().addWorker()),
          DRAIN);

  private ProcessFaults() {}

  /** A stopped process sees its clock run on; a suspended virtual machine may not. */
  private static void pause(FaultInstance strike, List<Machine> machines) {
    boolean clocksStop = strike.random().oneIn(4);
    strike.damage().stopped.addAll(machines);
    for (Machine machine : machines) {
      machine
          .process()
          .ifPresent(
              process -> {
                boolean hidden = clocksStop && process.running();
                process.pause();
                strike.afterwards(
                    () -> {
                      if (hidden) {
                        process.hide(strike.nanos());
                      }
                      process.resume();
                    });
              });
    }
  }

  private static void pauseNodeAlone(FaultInstance strike) {
    strike.damage().stopped.add(strike.victim());
    strike.victim().process().ifPresent(process -> pauseAlone(strike, process));
  }

  private static void pauseAlone(FaultInstance strike, SimulatedProcess process) {
    process.pauseAlone();
    strike.afterwards(process::resumeAlone);
  }

  /** Picks a driver or an executor, busy or idle. A standby's driver is of little interest. */
  private static void strikeChild(FaultInstance strike, Consumer<SimulatedChild> fate) {
    Machine machine =
        strike.cluster().isWorker(strike.victim()) ? strike.victim() : strike.leader();
    List<SimulatedChild> children =
        machine.process().map(SimulatedProcess::children).orElse(List.of());
    if (!children.isEmpty() && strike.damage().childrenStruck++ < MOST_CHILDREN_STRUCK) {
      SimulatedChild child = strike.random().among(children);
      strike.world().log("  the " + child.role() + " of \"" + child.job() + "\" on " + machine);
      strike.damage().stopped.add(machine);
      fate.accept(child);
    }
  }

  private static void end(FaultInstance strike, SimulatedChild child) {
    boolean crash =
        strike.random().oneIn(2) && strike.damage().childrenCrashed++ < MOST_CHILDREN_CRASHED;
    child.end(
        crash
            ? new ProcessExit(Cause.CRASHED, "crashed")
            : new ProcessExit(Cause.KILLED, "was killed"));
  }

  private static void restartAtOnce(FaultInstance strike) {
    Machine machine = strike.victim();
    if (machine.process().isPresent()) {
      if (strike.random().oneIn(2)) {
        machine.kill();
      } else {
        machine.cutPower();
      }
      strike.damage().stopped.add(machine);
      strike.cluster().start(machine);
    }
  }

  private static void blackOut(FaultInstance strike) {
    for (Machine machine : strike.cluster().machines()) {
      strike.restart(machine, Machine::cutPower);
    }
    strike.world().shared().losePower();
  }

  private static void vanish(FaultInstance strike) {
    Machine worker = strike.worker();
    if (worker.process().isPresent()) {
      if (!strike.canSpare(worker)) {
        strike.afterwards(strike.cluster()::addWorker);
      }
      strike.world().log("  " + worker + " is gone");
      strike.damage().goneForGood.add(worker);
      worker.cutPower();
    }
  }

  /** The engine is handed monotonic time only, which a resumed or migrated machine can step on. */
  private static void jumpClock(FaultInstance strike) {
    strike.victim().stepClock(strike.random().span(SECOND / 10, 100_000 * SECOND));
  }

  private static void slowDown(FaultInstance strike) {
    Machine machine = strike.victim();
    machine.setSlowness(strike.random().between(4, 50));
    strike.afterwards(() -> machine.setSlowness(1));
  }

  /**
   * An operator drains a worker and, told that nothing needs it, throws its disk away, or else
   * leaves it running through a change of leader.
   */
  private static void drain(FaultInstance strike) {
    Machine worker = strike.worker();
    if (!strike.canSpare(worker) || !strike.damage().drained.add(worker)) {
      return;
    }
    String name = strike.cluster().nameOf(worker);
    SimulatedClient operator =
        new SimulatedClient(strike.cluster(), "operator-of-" + worker, 2 * SECOND);
    operator.ask(
        new Request.Drain(name),
        reply -> {
          strike.world().log("  the drain of " + name + " ends with " + reply);
          if (!(reply instanceof Reply.Accepted) || worker.process().isEmpty()) {
            return;
          }
          if (strike.random().oneIn(2)) {
            strike.world().reach("a drained worker was taken away");
            strike.damage().goneForGood.add(worker);
            worker.cutPower();
          } else {
            strike.cluster().ensemble().depose(SECOND / 10);
          }
        });
  }
}
