package tessera.engine.links;

/** Which partition each id belongs to. */
public final class Ranges {
  private final int[] partitions;
  private final IdIndex index;

  /** Range i starts at {@code starts[i]} and belongs to {@code partitions[i]}; the first at 0. */
  public Ranges(long[] starts, int[] partitions) {
    this.partitions = partitions;
    index = new IdIndex(starts, Bits.toHold(starts.length) + 6);
  }

  public int partitionOf(long id) {
    return partitions[index.floor(id)];
  }
}
