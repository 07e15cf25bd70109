package tessera.formats.records;

import tessera.protocol.encoding.Bytes;

/**
 * Finds all bytes of a kind in a text, as a bit for each, in the manner of simdjson. The loops are
 * so plain that the compiler turns them into vector instructions, even in a JVM without the Vector
 * API. For one thread.
 */
public final class ByteMasks {
  /** So many bytes have their bits in one long. */
  public static final int STRIDE = Long.SIZE;

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;

  /** The words of a piece stay in the first cache between the two loops. */
  private static final int PIECE_WORDS = 1024;

  private static final int PIECE_BYTES = Long.BYTES * PIECE_WORDS;

  /** The compiler would not store into bytes in a loop that reads bytes, as they might overlap. */
  private final long[] flags = new long[PIECE_WORDS];

  private byte[] masks = {};

  /** By piece: whether {@link #findBlanks} saw a byte that is not ASCII. */
  private boolean[] beyondAscii = {};

  /**
   * Finds the bytes up to a space, and perhaps a {@code !} just after one, in a range of a padded
   * text.
   */
  public void findBlanks(byte[] text, int from, int to) {
    int words = begin(to);
    for (int first = from / Long.BYTES, count; first < words; first += count) {
      count = Math.min(PIECE_WORDS - first % PIECE_WORDS, words - first);
      beyondAscii[first / PIECE_WORDS] = (flagBlanks(text, first, count, flags) & HIGH_BITS) != 0;
      gather(flags, count, masks, first);
    }
  }

  /** After {@link #findBlanks}: whether some of its range is known to be all ASCII. */
  public boolean isAscii(int first, int last) {
    boolean beyond = false;
    for (int piece = first / PIECE_BYTES; piece <= last / PIECE_BYTES; piece++) {
      beyond |= beyondAscii[piece];
    }
    return !beyond;
  }

  /** Finds the bytes of ASCII below {@code @} that are no digits, and underscores. */
  public void findPunctuation(byte[] text, int length) {
    int words = begin(length);
    for (int first = 0; first < words; first += PIECE_WORDS) {
      int count = Math.min(PIECE_WORDS, words - first);
      flagPunctuation(text, first, count, flags);
      gather(flags, count, masks, first);
    }
  }

  /** The bits of a stride from a multiple of eight on. Beyond the text they mean nothing. */
  public long from(int index) {
    return Bytes.getLong(masks, index >>> 3);
  }

  private int begin(int length) {
    int words = Math.ceilDiv(length, Long.BYTES);
    if (masks.length < words + Long.BYTES) {
      masks = new byte[2 * words + Long.BYTES];
      beyondAscii = new boolean[masks.length / PIECE_WORDS + 1];
    }
    return words;
  }

  private static long flagBlanks(byte[] text, int first, int count, long[] into) {
    long any = 0;
    int start = Long.BYTES * first;
    for (int i = 0; i < count; i++) {
      long word = Bytes.getLong(text, start + Long.BYTES * i);
      any |= word;
      into[i] = (word - ONES * (' ' + 1)) & ~word;
    }
    return any;
  }

  private static void flagPunctuation(byte[] text, int first, int count, long[] into) {
    int start = Long.BYTES * first;
    for (int i = 0; i < count; i++) {
      long word = Bytes.getLong(text, start + Long.BYTES * i);
      long low = word & ~HIGH_BITS;
      long digit = (low + ONES * (0x80 - '0')) & ~(low + ONES * (0x7f - '9'));
      long letter = (word << 1) & ((low ^ (ONES * '_')) + ONES * 0x7f);
      into[i] = ~(digit | letter | word);
    }
  }

  /** Puts the highest bits of each long's bytes side by side. */
  private static void gather(long[] flags, int count, byte[] into, int first) {
    for (int i = 0; i < count; i++) {
      long bits = (flags[i] & HIGH_BITS) >>> 7;
      bits |= bits >>> 7;
      bits |= bits >>> 14;
      into[first + i] = (byte) (bits | bits >>> 28);
    }
  }
}
