package tessera.simulation.invariant;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.testkit.world.World;

/**
 * Promise 2: reads in round k see the whole state left by barrier k-1. It holds for every kernel,
 * even one in a round that is rolled back or on a worker that has been evicted.
 */
public final class ReadsSeeTheLastBarrier extends Invariant {
  public ReadsSeeTheLastBarrier(World world) {
    super(world);
  }

  public void checkRead(String what, long key, int round, @Nullable Long seen, @Nullable Long due) {
    if (!Objects.equals(seen, due)) {
      broken("round %d read %s for key %d of %s, not %s", round, seen, key, what, due);
    }
  }
}
