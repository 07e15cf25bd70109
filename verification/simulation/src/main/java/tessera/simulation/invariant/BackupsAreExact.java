package tessera.simulation.invariant;

import java.util.List;
import java.util.Map;
import tessera.testkit.world.World;

/**
 * What is restored from a backup is one consistent cut, no older than the start of the backup, in
 * which update ids still count once. A damaged backup is refused, a restore replaces nothing, and
 * both commands succeed once the faults are over.
 */
public final class BackupsAreExact extends Invariant {
  /** An update of a counter, as in {@link NeverServedStale}, with the times of its history. */
  public static final class Update {
    public final long key;
    public final long amount;
    private final long sentNanos;
    private long acknowledgedNanos = Long.MAX_VALUE;

    public Update(long key, long amount, long sentNanos) {
      this.key = key;
      this.amount = amount;
      this.sentNanos = sentNanos;
    }

    public void acknowledged(long nanos) {
      acknowledgedNanos = nanos;
    }
  }

  public BackupsAreExact(World world) {
    super(world);
  }

  /** Checks the counters that were restored from a backup that began at the given time. */
  public void checkCut(List<Update> updates, long begunNanos, Map<Long, Long> restored) {
    List<Update> included =
        updates.stream()
            .filter(update -> (restored.getOrDefault(update.key, 0L) & update.amount) != 0)
            .toList();
    restored.forEach(
        (key, value) ->
            check(
                "restored counter " + key,
                value,
                included.stream()
                    .filter(each -> each.key == key)
                    .mapToLong(each -> each.amount)
                    .sum()));
    long cutNanos =
        included.stream().mapToLong(each -> each.sentNanos).reduce(begunNanos, Math::max);
    updates.stream()
        .filter(update -> update.acknowledgedNanos < cutNanos && !included.contains(update))
        .forEach(
            update ->
                broken(
                    "update %o of counter %d is missing, though it was acknowledged before the backup began or before one in it was sent",
                    update.amount, update.key));
  }

  public void check(String what, Object found, Object expected) {
    if (!found.equals(expected)) {
      broken("%s is %s instead of %s", what, found, expected);
    }
  }

  public void failed(String what, Object why) {
    broken("%s failed without a fault to explain it: %s", what, why);
  }
}
