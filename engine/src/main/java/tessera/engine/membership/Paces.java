package tessera.engine.membership;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/**
 * What a job has learnt about slowness, over all its epochs: how fast each worker is, and which
 * partitions may be slow whoever owns them. Lives on the loop.
 *
 * <p>The partitions of a worker that leaves for being slow are taken to be heavy, and their next
 * owner is not blamed for them. They are cleared of that once some rounds have been even.
 */
public final class Paces {
  private static final int EVEN_ROUNDS_TO_CLEAR = 3;

  private final Map<String, Double> byName = new HashMap<>();
  private final BitSet heavy = new BitSet();
  private int evenRounds;

  /** How long a worker has lately taken over a partition, where 1 is the median. */
  public double of(Member worker) {
    return byName.getOrDefault(worker.name(), 1.0);
  }

  void set(Member worker, double pace) {
    byName.put(worker.name(), pace);
  }

  /** Moves a worker's pace part of the way to what it showed in one round. */
  void measured(Member worker, long micros, long medianMicros) {
    set(worker, 0.7 * of(worker) + 0.3 * micros / Math.max(1, medianMicros));
  }

  void sawEvenRound() {
    if (++evenRounds >= EVEN_ROUNDS_TO_CLEAR) {
      heavy.clear();
    }
  }

  void sawSlowness() {
    evenRounds = 0;
  }

  void takeForHeavy(int[] partitions) {
    Arrays.stream(partitions).forEach(heavy::set);
  }

  boolean ownsHeavy(Plan plan, int worker) {
    return heavy.stream().anyMatch(partition -> plan.owners()[partition] == worker);
  }
}
