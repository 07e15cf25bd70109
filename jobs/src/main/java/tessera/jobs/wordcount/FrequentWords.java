package tessera.jobs.wordcount;

import java.util.Arrays;
import tessera.api.ByteSlice;
import tessera.api.ObjectTable;

/**
 * Counts frequent words before they reach the table, in a direct-mapped cache. Most words of a text
 * are among a few thousand, and a hit here costs much less than encoding and combining an update.
 */
final class FrequentWords {
  private static final int SLOT_BITS = 15;

  /** A slot holds a word's length and then its bytes. Longer words go straight to the table. */
  private static final int SLOT_BYTES = 16;

  private final ObjectTable.View<ByteSlice, Long> table;
  private final byte[] words = new byte[SLOT_BYTES << SLOT_BITS];
  private final long[] counts = new long[1 << SLOT_BITS];

  /**
   * Rises with each hit and falls with each miss, so that a rare word seldom evicts a frequent one.
   */
  private final byte[] credits = new byte[1 << SLOT_BITS];

  private final ByteSlice key = new ByteSlice();

  FrequentWords(ObjectTable.View<ByteSlice, Long> table) {
    this.table = table;
  }

  void add(byte[] text, int start, int length, int hash) {
    int slot = hash * 0x9e3779b1 >>> Integer.SIZE - SLOT_BITS;
    int at = slot * SLOT_BYTES;
    if (words[at] == length
        && Arrays.equals(words, at + 1, at + 1 + length, text, start, start + length)) {
      counts[slot]++;
      credits[slot] = (byte) Math.min(credits[slot] + 1, Byte.MAX_VALUE);
    } else if (length >= SLOT_BYTES || --credits[slot] >= 0) {
      table.update(key.set(text, start, length), 1L);
    } else {
      evict(slot);
      words[at] = (byte) length;
      System.arraycopy(text, start, words, at + 1, length);
      counts[slot] = 1;
      credits[slot] = 0;
    }
  }

  /** Sends what is still held. Called after the last word. */
  void finish() {
    for (int slot = 0; slot < counts.length; slot++) {
      evict(slot);
    }
  }

  private void evict(int slot) {
    if (counts[slot] > 0) {
      int at = slot * SLOT_BYTES;
      table.update(key.set(words, at + 1, words[at]), counts[slot]);
    }
  }
}
