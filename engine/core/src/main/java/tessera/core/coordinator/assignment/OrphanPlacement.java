package tessera.core.coordinator.assignment;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Gives the partitions that have no owner to whoever would be done soonest. The slowest machine
 * sets a round's time, so a fast one often takes another for free; but none takes one when it
 * already has its share, for its memory's sake. Workers whose heaps have room come first.
 */
final class OrphanPlacement {
  /** From this size even an idle spare takes only one at a time, so that they load side by side. */
  private static final int SPREADING_CLUSTER = 32;

  /**
   * The part of a heap that tables can safely take. The rest is for a checkpoint in flight, for
   * messages and for the collector (journal/hundred-machines.md).
   */
  private static final double SAFE_HEAP_USE = 0.84;

  private final int[] owners;
  private final double[] sizes;
  private final double[] loads;
  private final double[] shares;
  private final double[] timesEachSize;
  private final double[] heapUseEachSize;
  private final int[] taken;

  /**
   * Looks at what each worker has.
   *
   * @param owners -1 where a partition has none; {@link #takeOrphans} fills those in
   * @param paces how long each worker takes over one of its partitions, where 1 is usual
   * @param heapUses the part of each worker's heap that its tables take, or 0 if unknown
   */
  OrphanPlacement(int[] owners, double[] sizes, double[] paces, double[] heapUses) {
    this.owners = owners;
    this.sizes = sizes;
    int workers = paces.length;
    taken = new int[workers];
    loads = new double[workers];
    int[] counts = new int[workers];
    for (int partition = 0; partition < owners.length; partition++) {
      if (owners[partition] >= 0) {
        loads[owners[partition]] += sizes[partition];
        counts[owners[partition]]++;
      }
    }
    // A worker's partitions were cut to suit its speed, so their size says what it is good for.
    double all = Arrays.stream(sizes).sum();
    double[] usual = new double[workers];
    Arrays.setAll(
        usual, each -> counts[each] == 0 ? all / sizes.length : loads[each] / counts[each]);
    double allUsual = Arrays.stream(usual).sum();
    shares = Arrays.stream(usual).map(size -> all * size / allUsual).toArray();
    timesEachSize = IntStream.range(0, workers).mapToDouble(w -> paces[w] / usual[w]).toArray();
    heapUseEachSize =
        IntStream.range(0, workers)
            .mapToDouble(w -> counts[w] == 0 ? 0 : heapUses[w] / loads[w])
            .toArray();
  }

  void takeOrphans() {
    IntStream.range(0, owners.length)
        .filter(partition -> owners[partition] < 0)
        .boxed()
        .sorted(Comparator.comparingDouble(partition -> -sizes[partition]))
        .forEachOrdered(this::give);
  }

  /** How far beyond the safe part of its heap a worker's tables would be with the partition. */
  private double crowding(int worker, int partition) {
    return Math.max(
        0, (loads[worker] + sizes[partition]) * heapUseEachSize[worker] - SAFE_HEAP_USE);
  }

  private void give(int partition) {
    boolean spread = loads.length >= SPREADING_CLUSTER;
    int receiver =
        IntStream.range(0, loads.length)
            .boxed()
            .min(
                Comparator.<Integer>comparingDouble(worker -> crowding(worker, partition))
                    .thenComparing(worker -> loads[worker] >= shares[worker])
                    .thenComparingInt(worker -> spread ? taken[worker] : 0)
                    .thenComparingDouble(
                        worker -> (loads[worker] + sizes[partition]) * timesEachSize[worker])
                    .thenComparing(Comparator.reverseOrder()))
            .orElseThrow();
    owners[partition] = receiver;
    loads[receiver] += sizes[partition];
    taken[receiver]++;
  }
}
