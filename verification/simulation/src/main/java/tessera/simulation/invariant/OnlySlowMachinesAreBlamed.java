package tessera.simulation.invariant;

import tessera.protocol.Event;
import tessera.simulation.fault.Damage;
import tessera.testkit.cluster.Cluster;

/**
 * A verdict names the machine that is slow and the resource that is. Uneven work, unequal numbers
 * of threads, a slow peer and pauses of everyone get no other machine blamed.
 */
public final class OnlySlowMachinesAreBlamed extends Invariant {
  private final Cluster cluster;
  private final Damage damage;

  public OnlySlowMachinesAreBlamed(Cluster cluster, Damage damage) {
    super(cluster.world());
    this.cluster = cluster;
    this.damage = damage;
  }

  public void check(Event event) {
    if (event.kind().equals("slow_machine")
        && cluster.workers().stream()
            .filter(worker -> cluster.nameOf(worker).equals(event.get("worker").orElseThrow()))
            .noneMatch(worker -> damage.slowResourceOf(worker).equals(event.get("resource")))) {
      broken("%s", event);
    }
  }
}
