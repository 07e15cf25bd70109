package tessera.simulation.invariant;

import tessera.protocol.Event;
import tessera.testkit.world.World;

/** The checks that stay on in production never fire: the core's counts, and the ledger's reads. */
public final class NothingReportsAViolation extends Invariant {
  public NothingReportsAViolation(World world) {
    super(world);
  }

  public void checkEvent(Event event) {
    if (event.kind().equals("violation")) {
      broken("%s", event);
    }
  }
}
