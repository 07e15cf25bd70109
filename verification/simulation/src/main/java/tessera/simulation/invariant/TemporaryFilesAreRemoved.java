package tessera.simulation.invariant;

import java.util.List;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;

/** Once every job is done or cancelled, no executor that lives on has a temporary file. */
public final class TemporaryFilesAreRemoved extends Invariant {
  private static final long PATIENCE = 30 * EventQueue.SECOND;

  private final Cluster cluster;

  public TemporaryFilesAreRemoved(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  /** Lets time pass until they are gone. */
  public void await() {
    if (!world.eventQueue().poll(() -> holders().isEmpty(), PATIENCE)) {
      broken("still open on %s", holders());
    }
  }

  private List<Machine> holders() {
    return cluster.workers().stream()
        .flatMap(worker -> worker.process().stream())
        .flatMap(node -> node.children().stream())
        .filter(child -> child.process().localDisk().openFiles() > 0)
        .map(child -> child.process().machine())
        .toList();
  }
}
