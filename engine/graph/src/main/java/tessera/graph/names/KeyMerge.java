package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tessera.formats.records.ShortStrings;
import tessera.protocol.encoding.Bytes;

/**
 * Merges the keys that sorted runs have in a range, with a tree of losers and offset-value codes
 * (Conner, 1977; Do and Graefe, 2023).
 *
 * <p>Keys are cut into <em>columns</em> of four bytes. A key's <em>code</em> says how many it
 * shares with the key that last beat it, and holds the next. Of two keys coded against the same
 * one, the greater code is the lesser key. Front coding supplies those lengths, so nearly every
 * comparison is of two integers, however long the prefixes that URLs share. A comparison never
 * looks at the columns that a key shares with the one before it in its run, so only the winner is
 * ever spelt out.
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

  private static final int COLUMN = Integer.BYTES;
  private static final int RUN_BITS = 18;

  /** The code of a key that equals the other. It is above that of any column. */
  private static final long REPEAT = Long.MAX_VALUE >>> RUN_BITS;

  private static final long EXHAUSTED = -1;

  // What is kept of each run, side by side so that it takes one cache line.
  private static final int BASE = 0;
  private static final int ENTRY_END = 1;
  private static final int BLOCK_END = 2;
  private static final int STRIDE = 4;

  private final Run[] runs;
  private final byte[][] blocks;

  /** Byte {@code i} of a run's key is at its base plus {@code i} in its block. */
  private final int[] cursors;

  /** Each has a code above a run. The root is at index 1. */
  private final long[] losers;

  private final ByteString key = new ByteString();
  private long winner;
  private int shared;
  private boolean begun;

  /** The end of the range is one more run, which wins any tie by being the last. */
  KeyMerge(List<Run> inputs, KeyRange range) throws IOException {
    int count = inputs.size() + 1;
    if (count > 1 << RUN_BITS) {
      throw new IllegalStateException(
          "the names fill %,d runs, which are too many to merge; give the workers more memory"
              .formatted(count));
    }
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
      int run = run();
      long best = advance(run);
      for (int node = (runs.length + run) >>> 1; node > 0; node >>>= 1) {
        best = play(node, best);
      }
      winner = best;
    }
    begun = true;
    int run = run();
    if (winner < 0 || run == runs.length - 1) {
      return false;
    }
    if (!isRepeat()) {
      spell(run);
    }
    return true;
  }

  private void spell(int run) {
    int known = sharedColumnsOf(winner) * COLUMN;
    int start = cursors[STRIDE * run + BASE] + known;
    int rest = cursors[STRIDE * run + ENTRY_END] - start;
    int common = Math.min(rest, key.length() - known);
    shared = known + ShortStrings.shared(key.array(), known, blocks[run], start, common);
    ShortStrings.copy(blocks[run], start, key.resize(known + rest), known, rest);
  }

  /** The index of the run that has the key. */
  int run() {
    return runOf(winner);
  }

  ByteString key() {
    return key;
  }

  /** The length of the prefix that the key shares with the one before it. */
  int shared() {
    return isRepeat() ? key.length() : shared;
  }

  /** Whether the key equals the one before it. */
  boolean isRepeat() {
    return codeOf(winner) == REPEAT;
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
      int leftOut = readEntry(run, at);
      completeColumn(run, leftOut);
      return entry(run, leftOut);
    }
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
    int leftOut = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(leftOut);
    int rest = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(rest);
    cursors[STRIDE * run + BASE] = at - leftOut;
    cursors[STRIDE * run + ENTRY_END] = at + rest;
    return leftOut;
  }

  /**
   * Copies what the entry leaves out of its first column from the winner, over bytes that were
   * read.
   */
  private void completeColumn(int run, int leftOut) {
    int start = leftOut & -COLUMN;
    int at = cursors[STRIDE * run + BASE] + start;
    int own = -1 << (Byte.SIZE * (leftOut - start));
    int column = (Bytes.getInt(blocks[run], at) & own) | (Bytes.getInt(key.array(), start) & ~own);
    Bytes.putInt(blocks[run], at, column);
  }

  /** Leaves the greater of two keys at the node, and returns the lesser. */
  private long play(int node, long challenger) {
    long holder = losers[node];
    // The code of exhausted runs has all the bits of a repeat's.
    if (codeOf(holder ^ challenger) != 0 || (codeOf(holder) & REPEAT) == REPEAT) {
      long swap = (holder ^ challenger) & ((codeOf(challenger) - codeOf(holder)) >> 63);
      losers[node] = holder ^ swap;
      return challenger ^ swap;
    }
    return breakTie(node, holder, challenger);
  }

  private long breakTie(int node, long holder, long challenger) {
    int one = runOf(holder);
    int other = runOf(challenger);
    int known = sharedColumnsOf(holder) * COLUMN;
    int start = cursors[STRIDE * one + BASE] + known;
    int otherStart = cursors[STRIDE * other + BASE] + known;
    int rest = cursors[STRIDE * one + ENTRY_END] - start;
    int otherRest = cursors[STRIDE * other + ENTRY_END] - otherStart;
    int common = Math.min(rest, otherRest);
    int equal = ShortStrings.shared(blocks[one], start, blocks[other], otherStart, common);
    int order =
        equal == common
            ? rest - otherRest
            : Byte.compareUnsigned(blocks[one][start + equal], blocks[other][otherStart + equal]);
    int swap = (one ^ other) & ((order == 0 ? other - one : order) >> 31);
    losers[node] = order == 0 ? withCode(REPEAT, one ^ swap) : entry(one ^ swap, known + equal);
    return challenger ^ swap;
  }

  /** Codes a run's key against a lesser one, with which it shares so many bytes. */
  private long entry(int run, int equal) {
    int at = cursors[STRIDE * run + BASE] + (equal & -COLUMN);
    int length = Math.min(COLUMN, cursors[STRIDE * run + ENTRY_END] - at);
    long column = ~ByteString.prefix(blocks[run], at, length) >>> Integer.SIZE;
    return withCode((long) (equal / COLUMN) << Integer.SIZE | column, run);
  }

  private static long exhausted(int run) {
    return withCode(EXHAUSTED, run);
  }

  private static long withCode(long code, int run) {
    return code << RUN_BITS | run;
  }

  private static long codeOf(long entry) {
    return entry >> RUN_BITS;
  }

  private static int sharedColumnsOf(long entry) {
    return (int) (codeOf(entry) >>> Integer.SIZE);
  }

  private static int runOf(long entry) {
    return (int) entry & ((1 << RUN_BITS) - 1);
  }
}
