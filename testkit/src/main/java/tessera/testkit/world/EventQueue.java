package tessera.testkit.world;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** True time, and everything that is due to happen. Actions due together run in the order given. */
public final class EventQueue {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  /** Far more than any run takes: a cluster that gets here is spinning. */
  private static final long MOST_ACTIONS = 200_000_000;

  private final PriorityQueue<Due> queue = new PriorityQueue<>();
  private long now;
  private long actions;
  private long fingerprint;

  private record Due(long time, long order, Runnable action) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  public long now() {
    return now;
  }

  public void after(long nanos, Runnable action) {
    queue.add(new Due(now + Math.max(0, nanos), actions++, action));
  }

  /** Runs until the condition holds, and says whether it did before the time was up. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long end = now + limitNanos;
    while (!condition.getAsBoolean()) {
      if (queue.isEmpty() || queue.element().time > end) {
        now = end;
        return false;
      }
      if (actions > MOST_ACTIONS) {
        throw new IllegalStateException("the run does not end: " + actions + " actions so far");
      }
      Due due = queue.remove();
      now = due.time;
      fingerprint = 31 * fingerprint + now;
      due.action.run();
    }
    return true;
  }

  /** The same, for a condition that is too costly to look at after every action. */
  public boolean poll(BooleanSupplier condition, long limitNanos) {
    for (long end = now + limitNanos; !condition.getAsBoolean(); runFor(SECOND / 4)) {
      if (now >= end) {
        return false;
      }
    }
    return true;
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Equal for two runs only if every action of theirs ran at the same time. */
  public long fingerprint() {
    return fingerprint;
  }
}
