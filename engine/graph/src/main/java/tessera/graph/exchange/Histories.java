package tessera.graph.exchange;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tessera.api.Violation;
import tessera.core.step.TaskThreads;
import tessera.graph.exchange.Predictor.History;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.Route;

/**
 * One worker's {@link History} of each route, out or in, on which one table's changes are
 * predicted. They are a cache of one epoch, in which every message arrives exactly once.
 *
 * <p>Both ends of a route need the memory. A worker that has reserved it for all of its routes to
 * sources says so in its messages, and only between two such workers are values predicted.
 */
final class Histories {
  /** For each value of a route, at either end. */
  static final int BYTES_PER_VALUE = 3 * Float.BYTES;

  /** With its header, an array fills whole regions of the heap. */
  private static final int ARRAY_VALUES = (8 << 20) - 16;

  private record Key(int partition, long route) {}

  private final Set<Integer> willing = ConcurrentHashMap.newKeySet();
  private final Map<Key, History> byRoute = new HashMap<>();

  /** Sets of three arrays. Routes are put in the first, one after another. */
  private final Deque<float[][]> unfilled = new ArrayDeque<>();

  private int used;
  private long unallocatedValues;
  private volatile boolean reserved;

  /** This worker has room for so many values. */
  synchronized void reserve(long values) {
    unallocatedValues = values;
    reserved = true;
  }

  /**
   * Takes what was reserved, on all threads, since fresh pages are slow. Routes would take turns.
   */
  void allocate(TaskThreads threads) throws IOException {
    int sets = (int) Math.ceilDiv(unallocatedValues, ARRAY_VALUES - KeyBlock.MAX_KEYS);
    float[][][] made = new float[sets][3][];
    threads.forEach(
        3 * sets,
        (_, item) -> {
          long left = unallocatedValues - (long) (item / 3) * (ARRAY_VALUES - KeyBlock.MAX_KEYS);
          made[item / 3][item % 3] = new float[(int) Math.min(left, ARRAY_VALUES)];
        });
    synchronized (this) {
      unfilled.addAll(List.of(made));
      unallocatedValues = 0;
    }
  }

  boolean isReserved() {
    return reserved;
  }

  /** Another worker has said that it has room. */
  void noteWilling(int worker) {
    willing.add(worker);
  }

  /** For sending changes to a worker. Empty if they are not to be predicted. */
  Optional<History> toSend(int worker, Route route, long id) {
    return reserved
            && !route.toSinks()
            && route.values() >= Predictor.LEAST_VALUES
            && willing.contains(worker)
        ? Optional.of(of(route.partition(), id, route.values()))
        : Optional.empty();
  }

  /** For a message whose sender has seen so many before it, modulo 256. */
  History toReceive(int partition, long route, int values, byte earlier) {
    History history = of(partition, route, values);
    if (!reserved || (byte) history.messages() != earlier) {
      throw new Violation("the two ends of a route predict from different messages");
    }
    return history;
  }

  private synchronized History of(int partition, long route, int values) {
    return byRoute.computeIfAbsent(new Key(partition, route), _ -> place(values));
  }

  private History place(int values) {
    if (!unfilled.isEmpty() && used + values > unfilled.getFirst()[0].length) {
      unfilled.removeFirst();
      used = 0;
    }
    if (unfilled.isEmpty()) {
      // Another worker is a round ahead in its series, for which this round will fail.
      return new History(new float[3][values], 0, values);
    }
    used += values;
    return new History(unfilled.getFirst(), used - values, values);
  }
}
