package tessera.core.shuffle;

import java.util.Arrays;

/**
 * The leader's choice, for each round of an epoch, between direct exchange and two hops.
 *
 * <p>Two hops save messages and cost bytes, so they win while rounds are light. The bytes of the
 * last few rounds stand for those of the next, and the heaviest counts: a light round sent directly
 * loses far less than a heavy one relayed.
 *
 * <p>Where workers are too many to depend on a path to every other, all rounds take two hops.
 */
public final class HopPolicy {
  private static final int ROUNDS_REMEMBERED = 4;

  private final Grid planned;
  private final Grid square;
  private final long mostRelayedBytes;
  private final long[] recentBytes = new long[ROUNDS_REMEMBERED];
  private long rounds;

  public HopPolicy(Grid planned, ShuffleSettings.Costs costs) {
    this.planned = planned;
    int workers = planned.workers();
    square = Grid.square(workers);
    int neighbours = square.columns() + Math.ceilDiv(workers, square.columns()) - 2;
    // Negative where the second hop costs more than the messages that it saves.
    long messagesSaved = workers - 1L - neighbours - costs.messagesPerHop();
    mostRelayedBytes = workers * messagesSaved * costs.bytesPerMessage();
  }

  /** The width of the grid that the next round is to use. */
  public int columns() {
    return planned.isDirect() && rounds > 0 && isLight() ? square.columns() : planned.columns();
  }

  /** Notes what all workers together sent in a round. */
  public void measured(long bytesSent) {
    recentBytes[(int) (rounds++ % ROUNDS_REMEMBERED)] = bytesSent;
  }

  private boolean isLight() {
    return Arrays.stream(recentBytes).allMatch(each -> each < mostRelayedBytes);
  }
}
