package tessera.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/**
 * Once every job is done or cancelled, no checkpoint file and no staged output is left anywhere.
 */
public final class OldCheckpointFilesAreRemoved extends Invariant {
  private static final long PATIENCE = 120 * EventQueue.SECOND;

  private final Cluster cluster;

  public OldCheckpointFilesAreRemoved(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  /** Lets time pass until they are gone. */
  public void await() {
    if (!world.eventQueue().poll(() -> leftovers().isEmpty(), PATIENCE)) {
      broken("still there: %s", leftovers());
    }
  }

  private List<String> leftovers() {
    List<String> files = new ArrayList<>(world.shared().filesUnder(Cluster.CHECKPOINTS));
    world.shared().filesUnder(World.SHARED).stream()
        .filter(file -> file.contains("/_staging"))
        .forEach(files::add);
    for (Machine node : cluster.machines()) {
      if (node.process().isPresent()) {
        node.disk()
            .filesUnder(Cluster.STATE + "/checkpoint-files")
            .forEach(file -> files.add(node + ":" + file));
      }
    }
    return files;
  }
}
