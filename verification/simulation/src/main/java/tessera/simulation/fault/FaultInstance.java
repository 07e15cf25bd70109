package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.function.Consumer;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * One occurrence of a fault.
 *
 * @param victim the machine that it affects, if it affects one
 * @param nanos how long it lasts, if it lasts
 */
public record FaultInstance(Nemesis nemesis, Cluster cluster, Machine victim, long nanos) {
  /** From far shorter than any timeout to far longer, and often near one. */
  static long anyLength(SeededRandom random) {
    return random.oneIn(2)
        ? random.span(500 * MILLISECOND, 8 * SECOND)
        : random.span(MILLISECOND, 40 * SECOND);
  }

  FaultInstance lasting(long otherNanos) {
    return new FaultInstance(nemesis, cluster, victim, otherNanos);
  }

  World world() {
    return cluster.world();
  }

  SeededRandom random() {
    return world().random();
  }

  Damage damage() {
    return nemesis.damage();
  }

  /** The victim if it is a worker, and otherwise any worker. */
  Machine worker() {
    return cluster.isWorker(victim) ? victim : random().among(cluster.workers());
  }

  Machine leader() {
    Machine leader = cluster.ensemble().leader();
    return leader != null ? leader : random().among(cluster.controllers());
  }

  /** Runs the action when the fault is over. */
  void afterwards(Runnable undo) {
    nemesis.later(nanos, undo);
  }

  void restart(Machine machine, Consumer<Machine> stop) {
    restart(machine, stop, () -> {});
  }

  /** Stops a machine that is running and, after doing something to it, starts it again. */
  void restart(Machine machine, Consumer<Machine> stop, Runnable meanwhile) {
    if (machine.process().isPresent()) {
      world().log("  " + machine + " stops");
      damage().stopped.add(machine);
      stop.accept(machine);
      meanwhile.run();
      nemesis.later(
          nanos + random().span(MILLISECOND, SECOND),
          () -> {
            world().log("  " + machine + " starts");
            cluster.start(machine);
          });
    }
  }

  /** Whether the cluster can still start and run its jobs if this worker never takes part again. */
  boolean canSpare(Machine worker) {
    List<Machine> left =
        cluster.workers().stream()
            .filter(other -> !other.equals(worker))
            .filter(damage()::isUsable)
            .toList();
    return left.size() >= cluster.workersAwaited() + (damage().pathBrokenForGood ? 1 : 0);
  }
}
