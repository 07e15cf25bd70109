package tessera.simulation;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.core.records.Inheritance;
import tessera.core.shuffle.ShuffleSettings;
import tessera.simulation.invariant.ConfirmedOutlivesTheCluster;
import tessera.simulation.invariant.RecordLogIsBounded;
import tessera.simulation.workload.RisingValues;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/**
 * A run in which a cluster with a store loses more than its disks can make up for, several times
 * over, while its clients go on. Smaller faults come before, between and during those losses.
 */
final class LostClusterRun {
  private static final String STORE = World.SHARED + "/store";

  private final World world;
  private final SeededRandom random;
  private final ConfirmedOutlivesTheCluster invariant;
  private final List<RisingValues> clients = new ArrayList<>();
  private Cluster cluster;

  LostClusterRun(World world) {
    this.world = world;
    random = world.random();
    invariant = new ConfirmedOutlivesTheCluster(world);
    cluster = start("c0", "");
  }

  private Cluster start(String id, String records) {
    int controllers = random.oneIn(4) ? 1 : 3;
    var shape =
        new ClusterShape(
            controllers, random.between(3, 4), 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT);
    Cluster started = new Cluster(world, shape, id, STORE, records);
    clients.add(
        new RisingValues(started, STORE, invariant, clients.reversed().stream().findFirst()));
    return started;
  }

  void play() {
    Submission job = clients.getLast().submit(random.oneIn(4) ? Cluster.CHECKPOINTS : "");
    world.eventQueue().runUntil(job::accepted, 100 * SECOND);
    clients.getLast().start();
    for (int losses = random.between(1, 3); losses > 0; losses--) {
      for (int faults = random.below(4); faults > 0; faults--) {
        letTimePass();
        smallFault();
      }
      letTimePass();
      bigLoss();
    }
    letTimePass();
    clients.getLast().requireAll();
    clients.forEach(RisingValues::stop);
    // Whatever the replaced clusters would delete is gone by then, and only the store is left.
    world.eventQueue().runFor(70 * SECOND);
    new RecordLogIsBounded(world).check(STORE);
    cluster.machines().forEach(LostClusterRun::erase);
    startFromStore();
    clients.getLast().requireAll();
    world.reach("simulated seconds", world.eventQueue().now() / SECOND);
  }

  private void letTimePass() {
    long nanos =
        random.oneIn(2) ? random.span(MILLISECOND, 10 * SECOND) : random.between(3, 15) * SECOND;
    world.eventQueue().runFor(nanos);
  }

  private void smallFault() {
    Machine victim = random.among(random.oneIn(2) ? cluster.controllers() : cluster.workers());
    switch (random.below(5)) {
      case 0 -> {
        victim.kill();
        letTimePass();
        cluster.start(victim);
      }
      case 1 -> cluster.ensemble().depose(random.span(MILLISECOND, 10 * SECOND));
      case 2 -> {
        victim.process().ifPresent(SimulatedProcess::pause);
        letTimePass();
        victim.process().ifPresent(SimulatedProcess::resume);
      }
      case 3 -> {
        clients.forEach(RisingValues::storeFails);
        var health = world.shared().health();
        Runnable undo = random.oneIn(2) ? health.takeDown() : health.fill();
        letTimePass();
        undo.run();
      }
      default -> {
        // The workers go on copying, and only the records fall behind.
        clients.getLast().storeFails();
        List<Machine> controllers = cluster.controllers();
        controllers.forEach(Machine::refuseSharedWrites);
        world
            .eventQueue()
            .after(
                random.between(1, 20) * SECOND,
                () -> controllers.forEach(Machine::allowSharedWrites));
      }
    }
  }

  private void bigLoss() {
    Cluster old = cluster;
    List<Machine> controllers = old.controllers();
    switch (random.below(controllers.size() == 3 ? 4 : 3)) {
      case 0 -> {
        announce("every disk");
        old.machines().forEach(LostClusterRun::erase);
        startFromStore().start();
      }
      case 1 -> {
        announce("a cluster that goes on running");
        if (random.oneIn(2)) {
          world.reach("a replaced cluster was cut off from its store");
          clients.getLast().storeFails();
          old.machines().forEach(machine -> machine.unmount(STORE));
        }
        goOnAfterAWhile(old);
        startFromStore().start();
      }
      case 2 -> {
        announce("every controller's disk");
        List<Machine> lost = random.oneIn(2) ? controllers : old.machines();
        lost.forEach(LostClusterRun::erase);
        old.ensemble().loseDisks(controllers);
        lost.forEach(old::start);
      }
      default -> {
        announce("two disks while the third controller is behind");
        controllers.getLast().kill();
        letTimePass();
        controllers.subList(0, 2).forEach(LostClusterRun::erase);
        old.ensemble().loseDisks(controllers.subList(0, 2));
        controllers.forEach(old::start);
      }
    }
  }

  private void announce(String loss) {
    world.log("LOST " + loss);
    world.reach("lost: " + loss);
  }

  /** At once, after a pause, or after a restart. */
  private void goOnAfterAWhile(Cluster old) {
    long nanos = random.between(1, 30) * SECOND;
    switch (random.below(3)) {
      case 0 -> {
        for (SimulatedProcess each :
            old.machines().stream().flatMap(it -> it.process().stream()).toList()) {
          each.pause();
          world.eventQueue().after(nanos, each::resume);
        }
      }
      case 1 -> {
        old.machines().forEach(Machine::kill);
        world.eventQueue().after(nanos, () -> old.machines().forEach(old::start));
      }
      default -> {}
    }
  }

  private static void erase(Machine machine) {
    if (machine.process().isPresent()) {
      machine.cutPower();
    }
    machine.disk().erase();
  }

  /** As {@code cluster up --from-store} does. */
  private RisingValues startFromStore() {
    String id = "c" + clients.size();
    SimulatedProcess terminal = world.addMachine("terminal-" + id).boot();
    List<Optional<String>> names = new ArrayList<>();
    terminal.start(
        "from-store",
        () -> {
          try {
            Optional<Inheritance> found = Inheritance.find(terminal.files(), STORE, "");
            if (found.isPresent()) {
              found.get().passTo(id);
            }
            names.add(found.map(it -> it.records().name()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    world.eventQueue().runUntil(() -> !names.isEmpty(), 100 * SECOND);
    if (names.stream().allMatch(Optional::isEmpty)) {
      invariant.lost(cluster.id(), "its records");
      world.eventQueue().runFor(0);
    }
    cluster = start(id, names.getFirst().orElseThrow());
    return clients.getLast();
  }
}
