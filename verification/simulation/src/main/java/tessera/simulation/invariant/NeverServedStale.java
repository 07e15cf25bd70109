package tessera.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.testkit.world.World;

/**
 * Promise 5: outside reads and updates are delayed or refused, never served stale. An acknowledged
 * update counts once, and nothing that a read has shown is undone.
 *
 * <p>The n-th update of a counter adds 1 to the n-th octal digit, so a value says exactly which
 * updates it holds and how often. A set of updates is such a value too.
 */
public final class NeverServedStale extends Invariant {
  /** The most updates of one counter. */
  public static final int MOST_UPDATES = 20;

  private static final int DIGIT_BITS = 3;

  private final Map<Long, Counter> counters = new HashMap<>();

  private static final class Counter {
    /** For each update sent, those that any client knew to have counted by then. */
    final List<Long> knownBefore = new ArrayList<>();

    final List<Long> reads = new ArrayList<>();
    long sent;
    long known;
  }

  public NeverServedStale(World world) {
    super(world);
  }

  /** An update is about to be sent for the first time. Returns what it must add. */
  public long beginUpdate(long key) {
    Counter counter = counter(key);
    long amount = 1L << (DIGIT_BITS * counter.knownBefore.size());
    counter.knownBefore.add(counter.known);
    counter.sent |= amount;
    return amount;
  }

  public void acknowledged(long key, long amount) {
    counter(key).known |= amount;
  }

  /** A read is about to be sent for the first time. Returns what it must include. */
  public long beginRead(long key) {
    return counter(key).known;
  }

  public void checkRead(long key, long known, long value) {
    Counter counter = counter(key);
    if ((value & ~counter.sent) != 0) {
      broken(
          "counter %d reads %o, but only %o was sent: an update counted twice",
          key, value, counter.sent);
    } else if (!includes(value, known)) {
      broken("counter %d reads %o, though %o was acknowledged or read before", key, value, known);
    }
    for (int i = 0; i < counter.knownBefore.size(); i++) {
      if (includes(value, 1L << (DIGIT_BITS * i)) && !includes(value, counter.knownBefore.get(i))) {
        broken("counter %d reads %o: update %d without those answered before it", key, value, i);
      }
    }
    for (long other : counter.reads) {
      if (!includes(value, other) && !includes(other, value)) {
        broken("counter %d has read both %o and %o, so one was undone", key, other, value);
      }
    }
    counter.reads.add(value);
    counter.known |= value;
  }

  private static boolean includes(long updates, long others) {
    return (updates & others) == others;
  }

  private Counter counter(long key) {
    return counters.computeIfAbsent(key, _ -> new Counter());
  }
}
