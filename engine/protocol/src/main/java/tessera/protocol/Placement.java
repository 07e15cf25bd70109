package tessera.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Who owns what in one epoch. Workers are numbered from 0 within the epoch: a later epoch may give
 * the same worker another number, so nothing that outlives an epoch may hold one.
 *
 * @param owners the worker that owns each partition; a worker may own none
 * @param machines each worker's machine
 */
public record Placement(int[] owners, List<Machine> machines) {
  /** A round's replies are copied about eight times by the worker at the root of the tree. */
  private static final int SERVING_ROUND_FRACTION = 64;

  /**
   * A serving job's tables take up to half of a heap. Its state and its messages share the rest.
   */
  private static final int STATE_FRACTION = 4;

  /**
   * A worker's host, as it advertises it, its threads, and the heap that it has in all.
   *
   * @param wholeHeapBytes the heap that it would have, had none been taken away for other jobs
   */
  public record Machine(String host, int threads, long heapBytes, long wholeHeapBytes) {
    public Machine(String host, int threads, long heapBytes) {
      this(host, threads, heapBytes, heapBytes);
    }
  }

  public Placement withWholeHeaps() {
    return new Placement(
        owners,
        machines.stream()
            .map(each -> new Machine(each.host, each.threads, each.wholeHeapBytes))
            .toList());
  }

  /**
   * How many bytes of requests, and as many of replies, a round of serving may have. All of them
   * may pass through any one worker.
   */
  public long servingRoundBytes() {
    long leastHeapBytes = machines.stream().mapToLong(Machine::heapBytes).min().orElseThrow();
    return Math.max(1, leastHeapBytes / SERVING_ROUND_FRACTION);
  }

  /** See {@link tessera.api.Partition#stateRoomBytes}. */
  public long stateRoomBytes(int worker) {
    return machines.get(worker).heapBytes
        / STATE_FRACTION
        / Math.max(1, partitionsOf(worker).length);
  }

  public int partitions() {
    return owners.length;
  }

  public int workers() {
    return machines.size();
  }

  public int ownerOf(int partition) {
    return owners[partition];
  }

  /** How many partitions each worker has. */
  public int[] partitionCounts() {
    int[] counts = new int[workers()];
    for (int owner : owners) {
      counts[owner]++;
    }
    return counts;
  }

  /** A worker's partitions, ascending. */
  public int[] partitionsOf(int worker) {
    return IntStream.range(0, owners.length).filter(p -> owners[p] == worker).toArray();
  }
}
