package tessera.simulation.fault;

import static tessera.simulation.world.Timeline.SECOND;

import java.util.List;
import java.util.function.Consumer;
import tessera.engine.wire.ProcessExit;
import tessera.engine.wire.ProcessExit.Cause;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.simulation.cluster.Client;
import tessera.simulation.world.Life;
import tessera.simulation.world.Machine;
import tessera.simulation.world.SimulatedLauncher.SimulatedChild;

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
              strike -> strikeChild(strike, child -> pauseAlone(strike, child.life()))),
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
  private static void pause(Strike strike, List<Machine> machines) {
    boolean clocksStop = strike.chance().oneIn(4);
    strike.damage().stopped.addAll(machines);
    for (Machine machine : machines) {
      machine
          .life()
          .ifPresent(
              life -> {
                boolean hidden = clocksStop && life.running();
                life.pause();
                strike.afterwards(
                    () -> {
                      if (hidden) {
                        life.hide(strike.nanos());
                      }
                      life.resume();
                    });
              });
    }
  }

  private static void pauseNodeAlone(Strike strike) {
    strike.damage().stopped.add(strike.victim());
    strike.victim().life().ifPresent(life -> pauseAlone(strike, life));
  }

  private static void pauseAlone(Strike strike, Life life) {
    life.pauseAlone();
    strike.afterwards(life::resumeAlone);
  }

  /** Picks a driver or an executor, busy or idle. A standby's driver is of little interest. */
  private static void strikeChild(Strike strike, Consumer<SimulatedChild> fate) {
    Machine machine =
        strike.cluster().isWorker(strike.victim()) ? strike.victim() : strike.leader();
    List<SimulatedChild> children = machine.life().map(Life::children).orElse(List.of());
    if (!children.isEmpty() && strike.damage().childrenStruck++ < MOST_CHILDREN_STRUCK) {
      SimulatedChild child = strike.chance().among(children);
      strike.world().log("  the " + child.role() + " of \"" + child.job() + "\" on " + machine);
      strike.damage().stopped.add(machine);
      fate.accept(child);
    }
  }

  private static void end(Strike strike, SimulatedChild child) {
    boolean crash =
        strike.chance().oneIn(2) && strike.damage().childrenCrashed++ < MOST_CHILDREN_CRASHED;
    child.end(
        crash
            ? new ProcessExit(Cause.CRASHED, "crashed")
            : new ProcessExit(Cause.KILLED, "was killed"));
  }

  private static void restartAtOnce(Strike strike) {
    Machine machine = strike.victim();
    if (machine.life().isPresent()) {
      if (strike.chance().oneIn(2)) {
        machine.kill();
      } else {
        machine.cutPower();
      }
      strike.damage().stopped.add(machine);
      strike.cluster().start(machine);
    }
  }

  private static void blackOut(Strike strike) {
    for (Machine machine : strike.cluster().machines()) {
      strike.restart(machine, Machine::cutPower);
    }
    strike.world().shared().losePower();
  }

  private static void vanish(Strike strike) {
    Machine worker = strike.worker();
    if (worker.life().isPresent()) {
      if (!strike.canSpare(worker)) {
        strike.afterwards(strike.cluster()::addWorker);
      }
      strike.world().log("  " + worker + " is gone");
      strike.damage().goneForGood.add(worker);
      worker.cutPower();
    }
  }

  /** The engine is handed monotonic time only, which a resumed or migrated machine can step on. */
  private static void jumpClock(Strike strike) {
    strike.victim().stepClock(strike.chance().span(SECOND / 10, 100_000 * SECOND));
  }

  private static void slowDown(Strike strike) {
    Machine machine = strike.victim();
    machine.setSlowness(strike.chance().between(4, 50));
    strike.afterwards(() -> machine.setSlowness(1));
  }

  /**
   * An operator drains a worker and, told that nothing needs it, throws its disk away, or else
   * leaves it running through a change of leader.
   */
  private static void drain(Strike strike) {
    Machine worker = strike.worker();
    if (!strike.canSpare(worker) || !strike.damage().drained.add(worker)) {
      return;
    }
    String name = strike.cluster().nameOf(worker);
    Client operator = new Client(strike.cluster(), "operator-of-" + worker, 2 * SECOND);
    operator.ask(
        new Request.Drain(name),
        reply -> {
          strike.world().log("  the drain of " + name + " ends with " + reply);
          if (!(reply instanceof Reply.Accepted) || worker.life().isEmpty()) {
            return;
          }
          if (strike.chance().oneIn(2)) {
            strike.world().reach("a drained worker was taken away");
            strike.damage().goneForGood.add(worker);
            worker.cutPower();
          } else {
            strike.cluster().ensemble().depose(SECOND / 10);
          }
        });
  }
}
