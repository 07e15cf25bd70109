package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tessera.formats.records.ShortStrings;

/**
 * Merges the keys that sorted runs have in a range, with a radix heap (Ahuja, Mehlhorn, Orlin and
 * Tarjan, 1990) of offset-value codes (Conner, 1977).
 *
 * <p>The <em>code</em> of a run's key says how long a prefix it shares with the least key, and
 * which byte follows. The greater code is the lesser key, and front coding supplies it. Runs wait
 * in lists by their codes, and none is compared until its list is the greatest. That list is then
 * <em>split</em>: its keys are coded anew, against the least of them. Other lists stay right, since
 * the new least key shares more with the last than they do.
 *
 * <p>A tree of losers breaks each tie as it meets it, and mispredicts several branches for every
 * key. Here they are broken together, in loops. No comparison looks at the prefix that a key shares
 * with the one before it in its run, so only the least key is ever spelt out.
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

  /** The value of a key that has no byte after the shared prefix. */
  private static final int ENDED = 256;

  private static final int EXHAUSTED = -1;

  /** A split looks at so many bytes at once. */
  private static final int DIGIT_BYTES = 7;

  // What is kept of each run, side by side so that it takes one cache line.
  private static final int BASE = 0;
  private static final int ENTRY_END = 1;
  private static final int BLOCK_END = 2;
  private static final int STRIDE = 4;

  /** They count from 1 here, as in the queue. */
  private final Run[] runs;

  private final byte[][] blocks;

  /** Byte {@code i} of a run's key is at its base plus {@code i} in its block. */
  private final int[] cursors;

  private final CodeQueue waiting;

  // The list that is being split, and the next bytes of its keys.
  private final int[] group;
  private final long[] digits;

  private final KeyRange range;

  /** A key that shares more than this with the one before is in the range too. */
  private int sharedWithEnd;

  private final ByteString key = new ByteString();

  /** The run that has the key. */
  private int winner = CodeQueue.NONE;

  /** The next of those that have it too. */
  private int twin = CodeQueue.NONE;

  private int shared;
  private boolean repeat;

  KeyMerge(List<Run> inputs, KeyRange range) throws IOException {
    this.range = range;
    sharedWithEnd = range.hasEnd() ? 0 : -1;
    runs = new Run[inputs.size() + 1];
    blocks = new byte[runs.length][];
    cursors = new int[STRIDE * runs.length];
    waiting = new CodeQueue(inputs.size());
    group = new int[runs.length];
    digits = new long[runs.length];
    ByteString lower = ByteString.of(range.lower());
    for (int run = 1; run < runs.length; run++) {
      runs[run] = inputs.get(run - 1);
      if (seek(run, lower)) {
        waiting.add(codeOf(run, 0), run);
      }
    }
  }

  /** Moves to the next key, unless there is none. A key comes once for each run that has it. */
  boolean next() throws IOException {
    int code = winner == CodeQueue.NONE ? EXHAUSTED : advance(winner);
    repeat = twin != CodeQueue.NONE;
    if (repeat) {
      enqueue(code);
      winner = twin;
      twin = waiting.after(twin);
      shared = key.length();
      return true;
    }
    int greatest = waiting.greatest();
    if (code > greatest) {
      shared = code >>> VALUE_BITS;
    } else if (greatest == EXHAUSTED) {
      return false;
    } else {
      enqueue(code);
      shared = greatest >>> VALUE_BITS;
      takeLeast(greatest);
    }
    int base = cursors[STRIDE * winner + BASE];
    int length = cursors[STRIDE * winner + ENTRY_END] - base;
    ShortStrings.copy(blocks[winner], base + shared, key.resize(length), shared, length - shared);
    return shared > sharedWithEnd || isInRange();
  }

  /** The index of the run that has the key. */
  int run() {
    return winner - 1;
  }

  ByteString key() {
    return key;
  }

  /** The length of the prefix that the key shares with the one before it. */
  int shared() {
    return shared;
  }

  /** Whether the key equals the one before it. */
  boolean isRepeat() {
    return repeat;
  }

  private boolean isInRange() {
    byte[] end = range.upper();
    sharedWithEnd = Arrays.mismatch(key.array(), 0, key.length(), end, 0, end.length);
    return Arrays.compareUnsigned(key.array(), 0, key.length(), end, 0, end.length) < 0;
  }

  private void enqueue(int code) {
    if (code != EXHAUSTED) {
      waiting.add(code, winner);
    }
  }

  /** Sets the winner and its twins. */
  private void takeLeast(int greatest) {
    for (int code = greatest; ; code = waiting.greatest()) {
      winner = waiting.take(code);
      twin = waiting.after(winner);
      if (twin == CodeQueue.NONE || (code & ENDED) != 0 || !split((code >>> VALUE_BITS) + 1)) {
        return;
      }
    }
  }

  /**
   * Codes the keys of the winner's list against the least of them, unless all are equal.
   *
   * @param common they share so many bytes
   */
  private boolean split(int common) {
    int depth = common;
    int count = 0;
    long least = Long.MAX_VALUE;
    long greatest = 0;
    for (int run = winner; run != CodeQueue.NONE; run = waiting.after(run)) {
      long digit = digitOf(run, depth);
      least = Math.min(least, digit);
      greatest = Math.max(greatest, digit);
      digits[count] = digit;
      group[count++] = run;
    }
    if (least == greatest) {
      depth = sharedByAll(count, depth + lengthOf(least));
      if (depth < 0) {
        return false;
      }
      for (int i = 0; i < count; i++) {
        waiting.add(codeOf(group[i], depth), group[i]);
      }
      return true;
    }
    int most = Math.min(lengthOf(least), DIGIT_BYTES - 1);
    for (int i = 0; i < count; i++) {
      long digit = digits[i];
      int equal = Math.min(most, (Long.numberOfLeadingZeros(digit ^ least) - 1) >>> 3);
      int next = (int) (digit >>> (Long.SIZE - 1 - Byte.SIZE - Byte.SIZE * equal));
      waiting.add(codeOf(depth + equal, next, lengthOf(digit) - equal), group[i]);
    }
    return true;
  }

  /** The length of the group's common prefix, which is at least so long, or -1 if that is all. */
  private int sharedByAll(int count, int depth) {
    byte[] first = blocks[group[0]];
    int start = cursors[STRIDE * group[0] + BASE] + depth;
    int length = cursors[STRIDE * group[0] + ENTRY_END] - start;
    int common = length;
    int differing = 0;
    for (int i = 1; i < count; i++) {
      int run = group[i];
      int otherStart = cursors[STRIDE * run + BASE] + depth;
      int otherLength = cursors[STRIDE * run + ENTRY_END] - otherStart;
      differing |= otherLength ^ length;
      common =
          ShortStrings.shared(first, start, blocks[run], otherStart, Math.min(common, otherLength));
    }
    return (differing | (common ^ length)) == 0 ? -1 : depth + common;
  }

  /** Some bytes of a run's key, above how many of them it has. It is not negative. */
  private long digitOf(int run, int depth) {
    int at = cursors[STRIDE * run + BASE] + depth;
    int length = Math.min(DIGIT_BYTES, cursors[STRIDE * run + ENTRY_END] - at);
    return ByteString.prefix(blocks[run], at, length) >>> 1 | length;
  }

  private static int lengthOf(long digit) {
    return (int) digit & DIGIT_BYTES;
  }

  /**
   * Passes the keys below a bound, and spells the next one out, in a block with what follows it.
   */
  private boolean seek(int run, ByteString lower) throws IOException {
    ByteString first = new ByteString();
    for (ByteBuffer block = runs[run].next(); block.hasRemaining(); block = runs[run].next()) {
      for (int at = 0; at < block.limit(); ) {
        at = first.readNext(block.array(), at);
        if (first.compareTo(lower) >= 0) {
          // The entries so far hold each byte of the key, so it fits in their place.
          System.arraycopy(first.array(), 0, block.array(), at - first.length(), first.length());
          blocks[run] = block.array();
          cursors[STRIDE * run + BASE] = at - first.length();
          cursors[STRIDE * run + ENTRY_END] = at;
          cursors[STRIDE * run + BLOCK_END] = block.limit();
          return true;
        }
      }
    }
    return false;
  }

  /** Codes a run's next key against its last, which is the least. */
  private int advance(int run) throws IOException {
    int at = cursors[STRIDE * run + ENTRY_END];
    if (at < cursors[STRIDE * run + BLOCK_END]) {
      return codeOf(run, readEntry(run, at));
    }
    return advanceToNextBlock(run);
  }

  private int advanceToNextBlock(int run) throws IOException {
    ByteBuffer block = runs[run].next();
    if (!block.hasRemaining()) {
      return EXHAUSTED;
    }
    blocks[run] = block.array();
    cursors[STRIDE * run + BLOCK_END] = block.limit();
    readEntry(run, 0);
    int start = cursors[STRIDE * run + BASE];
    int common = Math.min(key.length(), cursors[STRIDE * run + ENTRY_END] - start);
    return codeOf(run, ShortStrings.shared(key.array(), 0, blocks[run], start, common));
  }

  /** Returns the length of the prefix that the entry leaves out. */
  private int readEntry(int run, int start) {
    byte[] block = blocks[run];
    int at = start;
    int prefix = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(prefix);
    int rest = FrontCoder.lengthAt(block, at);
    at += FrontCoder.sizeOf(rest);
    cursors[STRIDE * run + BASE] = at - prefix;
    cursors[STRIDE * run + ENTRY_END] = at + rest;
    return prefix;
  }

  private int codeOf(int run, int prefix) {
    int at = cursors[STRIDE * run + BASE] + prefix;
    return codeOf(prefix, blocks[run][at], cursors[STRIDE * run + ENTRY_END] - at);
  }

  /** Of a key that has so many bytes after the prefix, and the first of those if it has any. */
  private static int codeOf(int prefix, int next, int rest) {
    int ended = (rest - 1) >> 31;
    return prefix << VALUE_BITS | (ended & ENDED) | (~(next | ended) & 0xff);
  }
}
