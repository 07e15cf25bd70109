package tessera.core.shuffle;

/**
 * The topology and buffer sizes of the shuffle. Users never set this; tests do, so that a few
 * workers take the paths that a thousand would.
 *
 * @param fanOut children of each worker in the tree
 * @param maxDirect the most workers that keep a connection each to every other
 * @param mostHeardDirectly the most workers that all send heartbeats straight to the controllers
 * @param inFlightBytes what one worker may have unmerged at all its neighbours together
 */
public record ShuffleSettings(
    int fanOut, int maxDirect, int mostHeardDirectly, int inFlightBytes, Costs costs) {
  public static final ShuffleSettings DEFAULT =
      new ShuffleSettings(12, 128, 64, 48 << 20, new Costs(32 << 10, 9));

  /** Both ends hold what is in flight, so on a small heap it is limited to this fraction. */
  private static final int HEAP_FRACTION = 32;

  private static final int MIN_IN_FLIGHT_BYTES = 2 << 20;

  /**
   * What the parts of an exchange cost in terms of each other, as measured on one-core machines;
   * see journal/decisions/relays.md.
   *
   * @param bytesPerMessage how many bytes take as long to relay as a message takes to send
   * @param messagesPerHop how many messages take as long to send as a second hop takes to wait for
   */
  public record Costs(int bytesPerMessage, int messagesPerHop) {}

  /**
   * The width of the grid. It is chosen for the most workers that the job has had, unless half of
   * them are gone, because a change gives every worker new neighbours.
   */
  public int columns(int workers, int mostWorkers) {
    int positions = 2 * workers > mostWorkers ? mostWorkers : workers;
    return positions > maxDirect ? Grid.square(positions).columns() : 1;
  }

  /** What one worker may have unmerged at one neighbour. */
  public int windowBytes(int workers, long heapBytes) {
    int neighbours = workers > maxDirect ? 2 * (int) Math.sqrt(workers) : workers;
    long affordable = Math.max(MIN_IN_FLIGHT_BYTES, heapBytes / HEAP_FRACTION);
    return (int) Math.max(1, Math.min(inFlightBytes, affordable) / Math.max(4, neighbours));
  }
}
