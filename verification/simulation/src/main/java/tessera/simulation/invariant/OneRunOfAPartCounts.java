package tessera.simulation.invariant;

import java.util.Map;
import java.util.Set;
import tessera.testkit.world.World;

/**
 * A stale copy of an output task changes nothing. Each run of a kernel has a stamp of its own, and
 * puts that in all that it makes. So the files show which runs counted.
 */
public final class OneRunOfAPartCounts extends Invariant {
  public OneRunOfAPartCounts(World world) {
    super(world);
  }

  /** The stamps in each partition's lines, of all outputs. */
  public void checkFiles(Map<Long, Set<Long>> stamps) {
    stamps.forEach(
        (partition, runs) -> {
          if (runs.size() > 1) {
            broken("partition %d has lines of the runs %s", partition, runs);
          }
        });
  }

  /** The sum of what runs have left somewhere else, against what the files say that they left. */
  public void checkSum(String where, long found, long due) {
    if (found != due) {
      broken("%s holds %d, but the runs whose files count put %d there", where, found, due);
    }
  }
}
