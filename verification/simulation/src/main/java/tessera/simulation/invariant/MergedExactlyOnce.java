package tessera.simulation.invariant;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.World;

/** Promise 1: after each barrier, every update of that round has been merged exactly once. */
public final class MergedExactlyOnce extends Invariant {
  public MergedExactlyOnce(World world) {
    super(world);
  }

  /** What an owner holds, against merging each update once in plain Java. */
  public void checkPartition(String table, int barrier, Map<Long, Long> held, Map<Long, Long> due) {
    if (!held.equals(due)) {
      TreeSet<Long> keys = new TreeSet<>(held.keySet());
      keys.addAll(due.keySet());
      keys.removeIf(key -> Objects.equals(held.get(key), due.get(key)));
      long key = keys.first();
      broken(
          "after barrier %d, %d keys of %s are wrong: %d holds %s, not %s",
          barrier, keys.size(), table, key, held.get(key), due.get(key));
    }
  }

  public void checkAggregate(int barrier, long seen, long due) {
    if (seen != due) {
      broken("barrier %d gave the program an aggregate of %d, not %d", barrier, seen, due);
    }
  }

  /** A job's sorted output, against one worked out without the core. */
  public void checkOutput(String job, List<String> lines, List<String> due) {
    if (!lines.equals(due)) {
      broken("%s: %s", job, Lines.difference(lines, due));
    }
  }
}
