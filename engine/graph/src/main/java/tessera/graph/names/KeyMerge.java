package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tessera.formats.records.ShortStrings;

/**
 * Merges the keys that sorted runs have in a range, with a tree of losers and offset-value codes
 * (Conner, 1977; Do and Graefe, 2023).
 *
 * <p>A key's <em>code</em> says how long a prefix it shares with the key that last beat it, and
 * which byte follows. Of two keys coded against the same one, the greater code is the lesser key.
 * Front coding supplies those lengths, so nearly every comparison is of two integers, however long
 * the prefixes that URLs share. A comparison never looks at the prefix that a key shares with the
 * one before it in its run, so only the winner is ever spelt out.
 */
final class KeyMerge {
  /** A run's blocks of {@linkplain FrontCoder entries}, each of which begins with a whole key. */
  @FunctionalInterface
  interface Run {
    /**
     * The next block from the start of a padded array, valid until the next call. Empty at the end.
     */
    ByteBuffer next() throws IOException;
  }

  private static final int VALUE_BITS = 9;

  /** The value of a key that has no byte after the shared prefix, and so repeats the other key. */
  private static final int REPEAT = 256;

  private static final int EXHAUSTED = -1;

  // What is kept of each run, side by side so that it takes one cache line.
  private static final int BASE = 0;
  private static final int ENTRY_END = 1;
  private static final int BLOCK_END = 2;
  private static final int STRIDE = 4;

  private final Run[] runs;
  private final byte[][] blocks;

  /** Byte {@code i} of a run's key is at its base plus {@code i} in its block. */
  private final int[] cursors;

  /** Each has a code in its high half and a run in its low half. The root is at index 1. */
  private final long[] losers;

  private final ByteString key = new ByteString();
  private long winner;
  private boolean begun;

  /** The end of the range is one more run, which wins any tie by being the last. */
  KeyMerge(List<Run> inputs, KeyRange range) throws IOException {
    int count = inputs.size() + 1;
    runs = inputs.toArray(new Run[count]);
    blocks = new byte[count][];
    cursors = new int[STRIDE * count];
    losers = new long[count];
    long[] winners = new long[2 * count];
    for (int run = 0; run < count - 1; run++) {
      winners[count + run] = seek(run, range.lower());
    }
    blocks[count - 1] = Arrays.copyOf(range.upper(), range.upper().length + ByteString.PADDING);
    cursors[STRIDE * (count - 1) + ENTRY_END] = range.upper().length;
    winners[2 * count - 1] = range.hasEnd() ? entry(count - 1, 0) : exhausted(count - 1);
    for (int node = count - 1; node > 0; node--) {
      losers[node] = winners[2 * node];
      winners[node] = play(node, winners[2 * node + 1]);
    }
    winner = winners[1];
  }

  /** Moves to the next key, unless there is none. A key comes once for each run that has it. */
  boolean next() throws IOException {
    if (begun) {
      winner = replay(advance(run()));
    }
    begun = true;
    int run = run();
    if (winner < 0 || run == runs.length - 1) {
      return false;
    }
    if (!isRepeat()) {
      int base = cursors[STRIDE * run + BASE];
      int length = cursors[STRIDE * run + ENTRY_END] - base;
      ShortStrings.copy(
          blocks[run], base + shared(), key.resize(length), shared(), length - shared());
    }
    return true;
  }

  /** The index of the run that has the key. */
  int run() {
    return (int) winner;
  }

  ByteString key() {
    return key;
  }

  /** The length of the prefix that the key shares with the one before it. */
  int shared() {
    return codeOf(winner) >>> VALUE_BITS;
  }

  /** Whether the key equals the one before it. */
  boolean isRepeat() {
    return (codeOf(winner) & REPEAT) != 0;
  }

  /**
   * Passes the keys below a bound, and spells the next one out, in a block with what follows it.
   */
  private long seek(int run, byte[] lower) throws IOException {
    ByteString bound = ByteString.of(lower);
    ByteString first = new ByteString();
    for (ByteBuffer block = runs[run].next(); block.hasRemaining(); block = runs[run].next()) {
      for (int at = 0; at < block.limit(); ) {
        at = first.readNext(block.array(), at);
        if (first.compareTo(bound) >= 0) {
          // The entries so far hold each byte of the key, so it fits in their place.
          System.arraycopy(first.array(), 0, block.array(), at - first.length(), first.length());
          blocks[run] = block.array();
          cursors[STRIDE * run + BASE] = at - first.length();
          cursors[STRIDE * run + ENTRY_END] = at;
          cursors[STRIDE * run + BLOCK_END] = block.limit();
          return entry(run, 0);
        }
      }
    }
    return exhausted(run);
  }

  /** Codes a run's next key against its last, which is the winner. */
  private long advance(int run) throws IOException {
    int at = cursors[STRIDE * run + ENTRY_END];
    if (at < cursors[STRIDE * run + BLOCK_END]) {
      return entry(run, readEntry(run, at));
    }
    return advanceToNextBlock(run);
  }

  private long advanceToNextBlock(int run) throws IOException {
    ByteBuffer block = runs[run].next();
    if (!block.hasRemaining()) {
      return exhausted(run);
    }
    blocks[run] = block.array();
    cursors[STRIDE * run + BLOCK_END] = block.limit();
    readEntry(run, 0);
    int start = cursors[STRIDE * run + BASE];
    int common = Math.min(key.length(), cursors[STRIDE * run + ENTRY_END] - start);
    return entry(run, ShortStrings.shared(key.array(), 0, blocks[run], start, common));
  }

  /** Returns the length of the prefix that the entry leaves out. */
  private int readEntry(int run, int start) {
    byte[] block = blocks[run];
    int at = start;
    int shared = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(shared);
    int rest = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(rest);
    cursors[STRIDE * run + BASE] = at - shared;
    cursors[STRIDE * run + ENTRY_END] = at + rest;
    return shared;
  }

  /** Plays a run's new key up to the root, and returns the winner. */
  private long replay(long entry) {
    long best = entry;
    for (int node = (runs.length + (int) entry) >>> 1; node > 0; node >>>= 1) {
      best = play(node, best);
    }
    return best;
  }

  /** Leaves the greater of two keys at the node, and returns the lesser. */
  private long play(int node, long challenger) {
    long holder = losers[node];
    int code = codeOf(holder);
    // Exhausted runs have the bit of a repeat too.
    if (code != codeOf(challenger) || (code & REPEAT) != 0) {
      losers[node] = Math.min(holder, challenger);
      return Math.max(holder, challenger);
    }
    return breakTie(node, holder, challenger);
  }

  private long breakTie(int node, long holder, long challenger) {
    int one = (int) holder;
    int other = (int) challenger;
    int from = (codeOf(holder) >>> VALUE_BITS) + 1;
    int start = cursors[STRIDE * one + BASE] + from;
    int otherStart = cursors[STRIDE * other + BASE] + from;
    int common =
        Math.min(
            cursors[STRIDE * one + ENTRY_END] - start,
            cursors[STRIDE * other + ENTRY_END] - otherStart);
    int shared = from + ShortStrings.shared(blocks[one], start, blocks[other], otherStart, common);
    long recodedHolder = entry(one, shared);
    long recodedChallenger = entry(other, shared);
    losers[node] = Math.min(recodedHolder, recodedChallenger);
    return recodedHolder > recodedChallenger ? holder : challenger;
  }

  private long entry(int run, int shared) {
    int at = cursors[STRIDE * run + BASE] + shared;
    int value = at == cursors[STRIDE * run + ENTRY_END] ? REPEAT : ~blocks[run][at] & 0xff;
    return (long) (shared << VALUE_BITS | value) << Integer.SIZE | run;
  }

  private static long exhausted(int run) {
    return (long) EXHAUSTED << Integer.SIZE | run;
  }

  private static int codeOf(long entry) {
    return (int) (entry >> Integer.SIZE);
  }
}
