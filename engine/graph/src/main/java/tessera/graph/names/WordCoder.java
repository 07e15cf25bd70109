package tessera.graph.names;

import tessera.formats.records.ByteMasks;
import tessera.formats.records.ShortStrings;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;

/**
 * Replaces the words of a {@link Vocabulary} in a text, and puts them back. For one thread.
 *
 * <p>The text is cut after each byte of ASCII that is no letter or digit, roughly, and wherever the
 * caller marks. What lies between two replaced words is a <em>gap</em>. The result is three
 * streams:
 *
 * <pre>
 * codes      two bytes for each word: its code, and in the lowest bit whether a gap precedes it
 * gaps       a byte for each of those: its length, or LONG_GAP and then four bytes
 * literals   the bytes of the gaps, and what follows the last word
 * </pre>
 *
 * Each pass is a loop over the whole text, with hardly a branch that depends on it.
 */
final class WordCoder {
  private static final int STRIDE = ByteMasks.STRIDE;
  private static final int LONG_GAP = 255;

  /** A gap of up to so many bytes is copied without a branch. */
  private static final int SHORT_GAP = 2 * Long.BYTES;

  /** The ends of so many pieces are written for each stride, whether it has them or not. */
  private static final int USUAL_PIECES = 12;

  final ByteSink codes = new ByteSink(0);
  final ByteSink gaps = new ByteSink(0);
  final ByteSink literals = new ByteSink(0);

  private final Vocabulary vocabulary;
  private final ByteMasks punctuation = new ByteMasks();

  /** Where the first piece starts, and then where each ends. */
  private int[] bounds = {};

  /** Of each piece. */
  private int[] found = {};

  private long[] lows = {};
  private long[] highs = {};

  // Of each gap.
  private int[] gapStarts = {};
  private int[] gapEnds = {};

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  WordCoder(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
  }

  /**
   * Sets the three streams.
   *
   * @param text is padded
   * @param marks a bit for each byte after which to cut, which must include the last
   */
  void encode(byte[] text, int length, long[] marks) {
    codes.clear();
    gaps.clear();
    literals.clear();
    int coded = 0;
    if (!vocabulary.isEmpty()) {
      int pieces = cut(text, length, marks);
      vocabulary.find(text, bounds, pieces, found, lows, highs);
      int count = writeCodes(pieces);
      writeGaps(text, count);
      coded = gapStarts[count];
    }
    literals.write(text, coded, length - coded);
  }

  /** Adds the words that {@link #encode} would look for. */
  void count(byte[] text, int length, long[] marks, Vocabulary.Counts counts) {
    int pieces = cut(text, length, marks);
    int words = 0;
    for (int piece = 0; piece < pieces; piece++) {
      gapStarts[words] = bounds[piece];
      gapEnds[words] = bounds[piece + 1];
      int bytes = bounds[piece + 1] - bounds[piece];
      words += bytes >= Vocabulary.MIN_WORD_BYTES && bytes <= Vocabulary.MAX_WORD_BYTES ? 1 : 0;
    }
    counts.add(text, gapStarts, gapEnds, words);
  }

  /**
   * Writes the text from the start of a padded array.
   *
   * @param coded has the codes in a range, and is padded
   * @param rest has the literals from its start and then the gaps, and is padded
   */
  void decode(byte[] coded, int from, int to, byte[] rest, int literalBytes, byte[] text) {
    touched = vocabulary.prefetch(coded, from, to);
    int at = 0;
    int literal = 0;
    int nextGap = literalBytes;
    for (int next = from; next < to; next += Character.BYTES) {
      int code = Bytes.getChar(coded, next);
      int gap = rest[nextGap] & 0xff & -(code & 1);
      nextGap += code & 1;
      Bytes.putLong(text, at, Bytes.getLong(rest, literal));
      Bytes.putLong(text, at + Long.BYTES, Bytes.getLong(rest, literal + Long.BYTES));
      if (gap > SHORT_GAP) {
        if (gap == LONG_GAP) {
          gap = Bytes.getInt(rest, nextGap);
          nextGap += Integer.BYTES;
        }
        ShortStrings.copy(rest, literal, text, at, gap);
      }
      literal += gap;
      at = vocabulary.spell(code >>> 1, text, at + gap);
    }
    System.arraycopy(rest, literal, text, at, literalBytes - literal);
  }

  /** Returns how many pieces there are. */
  private int cut(byte[] text, int length, long[] marks) {
    if (bounds.length < length + 2 * STRIDE) {
      bounds = new int[length + length / 2 + 2 * STRIDE];
      found = new int[bounds.length];
      lows = new long[bounds.length];
      highs = new long[bounds.length];
      gapStarts = new int[bounds.length];
      gapEnds = new int[bounds.length];
    }
    punctuation.findPunctuation(text, length);
    int next = 1;
    for (int at = 0; at < length; at += STRIDE) {
      long ends = punctuation.from(at) | marks[at / STRIDE];
      next = addBounds(ends & (-1L >>> Math.max(0, at + STRIDE - length)), at + 1, next);
    }
    return next - 1;
  }

  private int addBounds(long ends, int offset, int first) {
    int[] into = bounds;
    long rest = ends;
    for (int i = 0; i < USUAL_PIECES; i++, rest &= rest - 1) {
      into[first + i] = offset + Long.numberOfTrailingZeros(rest);
    }
    for (int next = first + USUAL_PIECES; rest != 0; rest &= rest - 1) {
      into[next++] = offset + Long.numberOfTrailingZeros(rest);
    }
    return first + Long.bitCount(ends);
  }

  /**
   * Lists the gaps, and returns how many there are. The start of one more is the end of the last
   * word. Everything is written for each piece, and kept where it counts.
   */
  private int writeCodes(int pieces) {
    codes.reserve(Character.BYTES * (pieces + 1));
    byte[] into = codes.array();
    int at = 0;
    int count = 0;
    int coded = 0;
    for (int piece = 0; piece < pieces; piece++) {
      int start = bounds[piece];
      int isWord = -found[piece] >> 31;
      int hasGap = (coded - start) >>> 31;
      Bytes.putChar(into, at, found[piece] << 1 | hasGap);
      gapStarts[count] = coded;
      gapEnds[count] = start;
      at += isWord & Character.BYTES;
      count += isWord & hasGap;
      coded += isWord & (bounds[piece + 1] - coded);
    }
    gapStarts[count] = coded;
    codes.truncate(at);
    return count;
  }

  private void writeGaps(byte[] text, int count) {
    literals.reserve(gapStarts[count] + ShortStrings.PADDING);
    byte[] into = literals.array();
    int at = 0;
    for (int gap = 0; gap < count; gap++) {
      int length = gapEnds[gap] - gapStarts[gap];
      gaps.write(Math.min(length, LONG_GAP));
      if (length >= LONG_GAP) {
        gaps.writeInt(Integer.reverseBytes(length));
      }
      ShortStrings.copy(text, gapStarts[gap], into, at, length);
      at += length;
    }
    literals.truncate(at);
  }
}
