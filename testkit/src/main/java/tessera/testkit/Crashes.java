package tessera.testkit;

import static tessera.simulation.world.Timeline.MILLISECOND;
import static tessera.simulation.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.cluster.SoleJob;
import tessera.simulation.world.Chance;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Observer;
import tessera.simulation.world.World;

/** One run's crashes. They are timed by counting tasks, so they fall inside a job of any length. */
final class Crashes {
  private final Set<Integer> moments;
  private final List<String> victims = new ArrayList<>();
  private int tasks;

  private Crashes(Set<Integer> moments) {
    this.moments = moments;
  }

  static Crashes none() {
    return new Crashes(Set.of());
  }

  /** Two or three crashes for a job whose clean run started this many tasks. */
  static Crashes within(int tasks, long seed) {
    Chance chance = new Chance(seed);
    Set<Integer> moments = new TreeSet<>();
    for (int left = chance.between(2, 3); left > 0; left--) {
      moments.add(chance.between(1, tasks));
    }
    return new Crashes(moments);
  }

  /** How many tasks have started. */
  int tasks() {
    return tasks;
  }

  void arm(SoleJob.Stage stage) {
    World world = stage.cluster().world();
    world.addObserver(
        new Observer() {
          @Override
          public void taskStarted(Machine machine) {
            if (moments.contains(++tasks)) {
              world.timeline().after(0, () -> crash(stage.cluster()));
            }
          }
        });
  }

  private void crash(Cluster cluster) {
    Chance chance = cluster.world().chance();
    Machine victim = chance.among(chance.oneIn(3) ? cluster.controllers() : cluster.workers());
    if (victim.life().isPresent()) {
      victims.add(victim.name());
      victim.kill();
      long down = chance.span(10 * MILLISECOND, 10 * SECOND);
      cluster.world().timeline().after(down, () -> cluster.start(victim));
    }
  }

  @Override
  public String toString() {
    return victims.isEmpty() ? "a change in timing" : "crashes of " + String.join(" and ", victims);
  }
}
