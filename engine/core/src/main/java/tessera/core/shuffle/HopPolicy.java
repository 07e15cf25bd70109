package tessera.core.shuffle;

import java.util.Arrays;

/**
 * The leader's choice, for each round of an epoch, between direct exchange and two hops.
 *
 * <p>Two hops save messages and cost bytes, so they win while rounds are light. The bytes of the
 * last few rounds stand for those of the next, and the heaviest counts: a light round sent directly
 * loses far less than a heavy one relayed.
 *
 * <p>Where workers are too many to depend on a path to every other, "direct" means by such {@link
 * Shortcuts} as they have. What those cost depends on the network, so heavy rounds are timed. Now
 * and then one takes the other way, and if that is quicker, so do the next.
 */
public final class HopPolicy {
  private static final int ROUNDS_REMEMBERED = 4;
  private static final int FIRST_ROUNDS_BETWEEN_TRIALS = 4;

  /** A trial wins if it takes less than this part of the mean of the two rounds before it. */
  private static final double WINNING_TIME = 0.95;

  /** Relays get a trial at once if shortcuts take so many times as long as they last did. */
  private static final double ALARMING_TIME = 2;

  private final Grid planned;
  private final Grid square;
  private final long mostRelayedBytes;
  private final long[] recentBytes = new long[ROUNDS_REMEMBERED];
  private long rounds;

  private boolean prefersShortcuts = true;
  private long roundsBetweenTrials = FIRST_ROUNDS_BETWEEN_TRIALS;
  private long roundsUntilTrial = FIRST_ROUNDS_BETWEEN_TRIALS;
  private long relayedNanos;

  // Of the last two heavy rounds that took the preferred way.
  private long lastNanos;
  private long earlierNanos;

  public HopPolicy(Grid planned, ShuffleSettings.Costs costs) {
    this.planned = planned;
    int workers = planned.workers();
    square = Grid.square(workers);
    int neighbours = square.columns() + Math.ceilDiv(workers, square.columns()) - 2;
    // Negative where the second hop costs more than the messages that it saves.
    long messagesSaved = workers - 1L - neighbours - costs.messagesPerHop();
    // Trials decide the cases that are close.
    mostRelayedBytes =
        workers * messagesSaved * costs.bytesPerMessage() / (planned.isDirect() ? 1 : 2);
  }

  /** The width of the grid that the next round is to use. */
  public int columns() {
    if (planned.isDirect()) {
      return rounds > 0 && isLight() ? square.columns() : 1;
    }
    boolean isTrial = roundsUntilTrial == 0;
    return rounds > 0 && !isLight() && prefersShortcuts != isTrial ? 1 : planned.columns();
  }

  /** Notes what all workers together sent in a round, and how long it took. */
  public void measured(long bytesSent, long nanos) {
    if (!planned.isDirect()) {
      relayedNanos = columns() == 1 ? relayedNanos : nanos;
      if (rounds > 0 && !isLight() && bytesSent >= mostRelayedBytes) {
        compare(nanos);
      }
    }
    recentBytes[(int) (rounds++ % ROUNDS_REMEMBERED)] = bytesSent;
  }

  private boolean isLight() {
    return Arrays.stream(recentBytes).allMatch(each -> each < mostRelayedBytes);
  }

  private void compare(long nanos) {
    if (roundsUntilTrial > 0) {
      earlierNanos = lastNanos == 0 ? nanos : lastNanos;
      lastNanos = nanos;
      roundsUntilTrial = nanos > ALARMING_TIME * relayedNanos ? 0 : roundsUntilTrial - 1;
      return;
    }
    if (nanos < WINNING_TIME * (lastNanos + earlierNanos) / 2) {
      prefersShortcuts = !prefersShortcuts;
      lastNanos = nanos;
      roundsBetweenTrials = FIRST_ROUNDS_BETWEEN_TRIALS;
    } else {
      roundsBetweenTrials *= 4;
    }
    roundsUntilTrial = roundsBetweenTrials;
  }
}
