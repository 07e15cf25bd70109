package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Merges sorted streams of keys with a tree of losers and offset-value codes (Conner, 1977; Do and
 * Graefe, 2023).
 *
 * <p>A key's <em>code</em> says how long a prefix it shares with the key that last beat it, and
 * which byte follows. Of two keys coded against the same one, the greater code is the lesser key.
 * Front coding supplies those lengths, so nearly every comparison is of two integers, however long
 * the prefixes that URLs share.
 */
final class KeyMerge {
  private static final int VALUE_BITS = 9;

  /** The value of a key that has no byte after the shared prefix, and so repeats the other key. */
  private static final int REPEAT = 256;

  private static final int EXHAUSTED = -1;

  private final KeyCursor[] inputs;

  /** Each has a code in its high half and an input in its low half. The root is at index 1. */
  private final long[] losers;

  private long winner;

  /** Merges the keys from {@code lower} on. */
  KeyMerge(List<KeyCursor> cursors, ByteString lower) throws IOException {
    inputs = cursors.toArray(KeyCursor[]::new);
    losers = new long[inputs.length];
    long[] winners = new long[2 * inputs.length];
    for (int input = 0; input < inputs.length; input++) {
      boolean found = inputs[input].next();
      while (found && inputs[input].key().compareTo(lower) < 0) {
        found = inputs[input].next();
      }
      winners[inputs.length + input] = found ? entry(input, 0) : exhausted(input);
    }
    for (int node = inputs.length - 1; node > 0; node--) {
      losers[node] = winners[2 * node];
      winners[node] = play(node, winners[2 * node + 1]);
    }
    winner = inputs.length == 0 ? exhausted(0) : winners[1];
  }

  boolean hasKey() {
    return winner >= 0;
  }

  /** The index of the input that has the least key. */
  int input() {
    return (int) winner;
  }

  ByteString key() {
    return inputs[input()].key();
  }

  /** Whether the key equals the one before it. */
  boolean isRepeat() {
    return (codeOf(winner) & REPEAT) != 0;
  }

  void advance() throws IOException {
    int input = input();
    long best = inputs[input].next() ? entry(input, key().shared()) : exhausted(input);
    for (int node = (inputs.length + input) >>> 1; node > 0; node >>>= 1) {
      best = play(node, best);
    }
    winner = best;
  }

  /** Leaves the greater of two keys at the node, and returns the lesser. */
  private long play(int node, long challenger) {
    long holder = losers[node];
    int code = codeOf(holder);
    // Exhausted inputs have the bit of a repeat too.
    if (code != codeOf(challenger) || (code & REPEAT) != 0) {
      losers[node] = Math.min(holder, challenger);
      return Math.max(holder, challenger);
    }
    ByteString one = inputs[(int) holder].key();
    ByteString other = inputs[(int) challenger].key();
    int from = (code >>> VALUE_BITS) + 1;
    int mismatch =
        Arrays.mismatch(one.array(), from, one.length(), other.array(), from, other.length());
    int shared = mismatch < 0 ? one.length() : from + mismatch;
    long recodedHolder = entry((int) holder, shared);
    long recodedChallenger = entry((int) challenger, shared);
    losers[node] = Math.min(recodedHolder, recodedChallenger);
    return recodedHolder > recodedChallenger ? holder : challenger;
  }

  private long entry(int input, int shared) {
    ByteString key = inputs[input].key();
    int value = shared == key.length() ? REPEAT : ~key.array()[shared] & 0xff;
    return (long) (shared << VALUE_BITS | value) << Integer.SIZE | input;
  }

  private static long exhausted(int input) {
    return (long) EXHAUSTED << Integer.SIZE | input;
  }

  private static int codeOf(long entry) {
    return (int) (entry >> Integer.SIZE);
  }
}
