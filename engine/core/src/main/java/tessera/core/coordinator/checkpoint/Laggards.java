package tessera.core.coordinator.checkpoint;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import tessera.protocol.Message.Timing;
import tessera.protocol.Placement;

/**
 * Finds the members that are to hold no part of others' next checkpoint files. On a real network,
 * receiving takes as much processor time as sending. So a slow holder delays those files, its own,
 * and the rounds, which wait for it already. Being named costs nothing else, so no proof is needed.
 */
public final class Laggards {
  /** Below this, going around a holder costs the others more than it saves. */
  private static final double SLOWNESS = 1.75;

  /** Fewer slow steps may be a pause. */
  private static final int LEAST_STEPS = 3;

  private Laggards() {}

  /**
   * The ranks of those each of whose latest steps took far longer for a partition than is usual.
   * Counting partitions keeps a member on the list once it has been given less work.
   */
  public static List<Integer> among(Placement placement, IntFunction<List<Timing>> timings) {
    int[] owned = new int[placement.workers()];
    for (int partition = 0; partition < placement.partitions(); partition++) {
      owned[placement.ownerOf(partition)]++;
    }
    Map<Integer, double[]> micros = new TreeMap<>();
    for (int rank = 0; rank < owned.length; rank++) {
      List<Timing> latest = timings.apply(rank);
      double partitions = owned[rank];
      if (latest.size() >= LEAST_STEPS && partitions > 0) {
        micros.put(
            rank,
            latest.stream()
                .mapToDouble(step -> step.computeMicros() / partitions)
                .sorted()
                .toArray());
      }
    }
    if (micros.isEmpty()) {
      return List.of();
    }
    double usual =
        median(micros.values().stream().mapToDouble(Laggards::median).sorted().toArray());
    return micros.entrySet().stream()
        .filter(each -> each.getValue()[0] > SLOWNESS * usual)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static double median(double[] sorted) {
    return sorted[sorted.length / 2];
  }
}
