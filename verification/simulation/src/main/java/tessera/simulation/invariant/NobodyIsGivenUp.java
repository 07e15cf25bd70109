package tessera.simulation.invariant;

import tessera.protocol.Event;
import tessera.testkit.world.World;

/**
 * {@link NobodyIsEvicted} for unequal workers and uneven kernels. There a real straggler may hand
 * over its partitions at a barrier, but pauses still make no worker the cause of a fault.
 */
public final class NobodyIsGivenUp extends Invariant {
  public NobodyIsGivenUp(World world) {
    super(world);
  }

  public void check(Event event) {
    boolean fault = event.kind().equals("fault") || event.kind().equals("recovery");
    if (fault && event.get("cause").orElseThrow().contains("worker-")) {
      broken("%s", event);
    }
  }
}
