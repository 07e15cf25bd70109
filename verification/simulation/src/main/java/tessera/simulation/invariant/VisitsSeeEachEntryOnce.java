package tessera.simulation.invariant;

import java.util.List;
import java.util.Map;
import tessera.testkit.world.World;

/**
 * A kernel that visits its partition, or what the last round changed in it, meets each entry of the
 * last barrier once and no other. That holds wherever the entries lie: in memory, in sorted runs,
 * or in runs that are being merged or restored.
 */
public final class VisitsSeeEachEntryOnce extends Invariant {
  public VisitsSeeEachEntryOnce(World world) {
    super(world);
  }

  public void checkVisits(
      String what, long round, List<Map.Entry<Long, Long>> seen, Map<Long, Long> due) {
    if (seen.size() != due.size() || !seen.containsAll(due.entrySet())) {
      broken("round %d visited %s of %s, not %s", round, seen, what, due);
    }
  }

  public void checkSize(String what, long round, long seen, long due) {
    if (seen != due) {
      broken("round %d found %d entries in %s, not %d", round, seen, what, due);
    }
  }
}
