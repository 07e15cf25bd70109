package tessera.graph.ids;

/**
 * Consecutive ranges of ids, each of which belongs to a partition of its own. Range i starts at
 * {@code starts[i]} and belongs to {@code partitions[i]}; the first starts at 0.
 */
public record Ranges(long[] starts, int[] partitions, Boundaries index) {

  public int partitionOf(long id) {
    return partitions[rangeOf(id)];
  }

  public int rangeOf(long id) {
    return index.floor(id);
  }

  public int partition(int range) {
    return partitions[range];
  }

  /** The partition's range, or -1 if it has none. */
  public int rangeOfPartition(int partition) {
    for (int range = 0; range < partitions.length; range++) {
      if (partitions[range] == partition) {
        return range;
      }
    }
    return -1;
  }

  public long last(int range) {
    return (range + 1 < starts.length ? starts[range + 1] : 0) - 1;
  }
}
