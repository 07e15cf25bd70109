package tessera.graph.names;

import java.util.Arrays;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;

/**
 * The words that are common in a load's names, each with a code of 15 bits. A block of a run is too
 * short for zstd to meet a word twice, so they are learnt once, from the pilot, and replaced before
 * it compresses (Skibinski, Grabowski and Deorowicz, 2005). See
 * journal/decisions/coding-of-runs.md.
 *
 * <p>A <em>word</em> is what {@link WordCoder} cuts, if that has 4 to 15 bytes. Code 0 stands for
 * none. Safe for any thread.
 */
final class Vocabulary {
  static final int MIN_WORD_BYTES = 4;
  static final int MAX_WORD_BYTES = 15;
  static final int MAX_WORDS = (1 << 15) - 1;

  private static final int SLOT_BITS = 18;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  // By a word's length: its bytes in each of two longs. No longer word is found.
  private static final long[] LOW_MASKS = new long[2 * (MAX_WORD_BYTES + 1)];
  private static final long[] HIGH_MASKS = new long[LOW_MASKS.length];

  static {
    Arrays.setAll(LOW_MASKS, length -> ByteString.lowBytes(Math.min(length, Long.BYTES)));
    Arrays.setAll(HIGH_MASKS, length -> ByteString.lowBytes(Math.clamp(length - Long.BYTES, 0, 7)));
  }

  static final Vocabulary NONE = new Vocabulary(new byte[0]);

  /** Each word after a byte with its length, the commonest first. This is what travels. */
  final byte[] list;

  /** Two for each code: the word, filled with zeros, and its length in the last byte. */
  private final long[] words;

  /** By a word's hash, its code. Of two words with one slot, the rarer is never replaced. */
  private final char[] slots;

  Vocabulary(byte[] list) {
    this.list = list;
    words = new long[list.length == 0 ? 2 : 2 * (MAX_WORDS + 1)];
    slots = new char[list.length == 0 ? 1 : 1 << SLOT_BITS];
    byte[] text = ByteString.of(list).array();
    for (int at = 0, code = 1; at < list.length; at += 1 + list[at], code++) {
      words[2 * code] = lowOf(text, at + 1, list[at]);
      words[2 * code + 1] = highOf(text, at + 1, list[at]);
      int slot = slotOf(words[2 * code], words[2 * code + 1]);
      slots[slot] = slots[slot] == 0 ? (char) code : slots[slot];
    }
  }

  /** Counts in how many blocks each word occurs. */
  static final class Counts {
    private final NameTable table = new NameTable(1 << 24);
    private int[] blocks = {};
    private int[] lastBlocks = {};
    private int block;

    Counts() {
      table.clear(0);
    }

    /** Takes the words of one block, as ranges of a padded array. */
    void add(byte[] text, int[] starts, int[] ends, int count) {
      int[] numbers = new int[count];
      table.addAll(text, starts, ends, count, numbers);
      if (blocks.length < table.size()) {
        blocks = Arrays.copyOf(blocks, 2 * table.size());
        lastBlocks = Arrays.copyOf(lastBlocks, blocks.length);
      }
      block++;
      for (int number : numbers) {
        blocks[number] += lastBlocks[number] == block ? 0 : 1;
        lastBlocks[number] = block;
      }
    }

    /** A word that only one block has is its site's own. */
    Vocabulary commonest() {
      byte[] text = table.text();
      long[] ranked = new long[table.size()];
      int count = 0;
      for (int word = 0, start = NameTable.firstStart(); word < table.size(); word++) {
        if (blocks[word] > 1) {
          ranked[count++] = (long) -blocks[word] << Integer.SIZE | start;
        }
        start = NameTable.nextStart(start + NameTable.lengthAt(text, start));
      }
      Arrays.sort(ranked, 0, count);
      ByteSink list = new ByteSink(0);
      for (int rank = 0; rank < Math.min(count, MAX_WORDS); rank++) {
        int start = (int) ranked[rank];
        list.writeWithLength(text, start, NameTable.lengthAt(text, start));
      }
      return new Vocabulary(list.toArray());
    }
  }

  boolean isEmpty() {
    return list.length == 0;
  }

  /**
   * Writes the code of each piece of a padded text, or 0. The loops are short and have no branch,
   * so their cache misses overlap.
   *
   * @param bounds where the first piece starts, and then where each ends
   * @param lows is overwritten, as is {@code highs}
   */
  void find(byte[] text, int[] bounds, int count, int[] codes, long[] lows, long[] highs) {
    load(text, bounds, count, lows, highs);
    hash(lows, highs, count, codes);
    readSlots(count, codes);
    verify(lows, highs, count, codes);
  }

  private static void load(byte[] text, int[] bounds, int count, long[] lows, long[] highs) {
    for (int i = 0; i < count; i++) {
      int length = Math.min(bounds[i + 1] - bounds[i], MAX_WORD_BYTES + 1);
      lows[i] = lowOf(text, bounds[i], length);
      highs[i] = highOf(text, bounds[i], length);
    }
  }

  private static void hash(long[] lows, long[] highs, int count, int[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = slotOf(lows[i], highs[i]);
    }
  }

  private void readSlots(int count, int[] codes) {
    char[] table = slots;
    for (int i = 0; i < count; i++) {
      codes[i] = table[codes[i] & (table.length - 1)];
    }
  }

  private void verify(long[] lows, long[] highs, int count, int[] codes) {
    long[] all = words;
    for (int i = 0; i < count; i++) {
      int code = codes[i];
      long differing = (all[2 * code] ^ lows[i]) | (all[2 * code + 1] ^ highs[i]);
      codes[i] = code & -(Long.numberOfLeadingZeros(differing) >>> 6);
    }
  }

  /** Loads the words of some of a {@link WordCoder}'s codes, so that their cache misses overlap. */
  long prefetch(byte[] codes, int from, int to) {
    long[] all = words;
    long sum = 0;
    for (int at = from; at < to; at += Character.BYTES) {
      sum += all[Bytes.getChar(codes, at)];
    }
    return sum;
  }

  /** Writes a code's word and overwrites some padding after it. Returns its end. */
  int spell(int code, byte[] into, int at) {
    long high = words[2 * code + 1];
    Bytes.putLong(into, at, words[2 * code]);
    Bytes.putLong(into, at + Long.BYTES, high);
    return at + (int) (high >>> LENGTH_SHIFT);
  }

  private static long lowOf(byte[] text, int start, int length) {
    return Bytes.getLong(text, start) & LOW_MASKS[length & (LOW_MASKS.length - 1)];
  }

  private static long highOf(byte[] text, int start, int length) {
    return (Bytes.getLong(text, start + Long.BYTES) & HIGH_MASKS[length & (HIGH_MASKS.length - 1)])
        | (long) length << LENGTH_SHIFT;
  }

  private static int slotOf(long low, long high) {
    long hash = (low + high * 0xd1b54a32d192ed03L) * 0x9e3779b97f4a7c15L;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
