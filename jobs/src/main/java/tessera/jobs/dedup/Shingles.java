package tessera.jobs.dedup;

import java.util.Locale;
import java.util.stream.IntStream;
import tessera.api.ByteSlice;
import tessera.api.KeyHash;
import tessera.api.Partitioner;

/**
 * The hashes of a text's runs of consecutive words. A word is a run of letters, digits and marks,
 * with its case folded. In scripts that put no spaces between words, each character is one.
 */
final class Shingles {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  /** Each ASCII letter or digit in lower case, and 0 for the others. */
  private static final byte[] ASCII = new byte[128];

  /** The folded case of each character of the alphabets. */
  private static final int[][] FOLDED =
      IntStream.range(0, 0x2000).mapToObj(Shingles::fold).toArray(int[][]::new);

  /** It does not count after an i, where it is what the lower case of a Turkish İ leaves. */
  private static final int DOT_ABOVE = 0x307;

  static {
    for (int each = 0; each < ASCII.length; each++) {
      ASCII[each] = (byte) (Character.isLetterOrDigit(each) ? Character.toLowerCase(each) : 0);
    }
  }

  private final int length;
  private long[] words = new long[64];
  private int count;

  /** The hash of the word that is being read, or 0 between words. */
  private long word;

  /** For runs of so many words. One thread uses it for many texts. */
  Shingles(int length) {
    this.length = length;
  }

  /**
   * Returns how many hashes the text has. One with fewer words than a run has one, of them all; and
   * one without words has one of its bytes.
   */
  int read(ByteSlice text) {
    byte[] utf8 = text.array();
    int end = text.offset() + text.length();
    if (words.length <= text.length() / 2 + 1) {
      words = new long[text.length() / 2 + 2];
    }
    count = 0;
    word = 0;
    for (int at = text.offset(); at < end; ) {
      at = utf8[at] >= 0 ? readAscii(utf8, at, end) : readOther(utf8, at, end);
    }
    endWord();
    if (count == 0) {
      words[count++] = KeyHash.of(utf8, text.offset(), text.length());
    }
    return roll(Math.min(length, count));
  }

  /** One of the last text's hashes. */
  long hash(int index) {
    return words[index];
  }

  /** Without a branch at the end of a word, which no processor could predict. */
  private int readAscii(byte[] utf8, int from, int end) {
    long[] found = words;
    long hash = word;
    int next = count;
    int inWord = hash == 0 ? 0 : -1;
    int at = from;
    for (; at < end && utf8[at] >= 0; at++) {
      int letter = ASCII[utf8[at] & 0x7f];
      int isLetter = -letter >> 31;
      found[next] = hash;
      next -= inWord & ~isLetter;
      hash = (hash * ODD + letter) & isLetter;
      inWord = isLetter;
    }
    word = hash;
    count = next;
    return at;
  }

  /** A byte that is not valid UTF-8 counts as a letter. */
  private int readOther(byte[] utf8, int from, int end) {
    int bytes = Integer.numberOfLeadingZeros(~utf8[from] << 24);
    int point = utf8[from] & (0x7f >> bytes);
    int at = from + 1;
    while (at < from + bytes && at < end && (utf8[at] & 0xc0) == 0x80) {
      point = (point << 6) | (utf8[at++] & 0x3f);
    }
    if (bytes < 2 || bytes > 4 || at < from + bytes) {
      word = word * ODD + (utf8[from] & 0xff);
      return from + 1;
    } else if (!isPartOfWord(point)) {
      endWord();
    } else if (standsAlone(point)) {
      endWord();
      words[count++] = point;
    } else if (Character.isLetterOrDigit(point) || changesWord(point, utf8[from - 1])) {
      for (int letter : point < FOLDED.length ? FOLDED[point] : fold(point)) {
        word = word * ODD + letter;
      }
    }
    return at;
  }

  /** A mark cannot begin a word, and a variation selector only chooses a glyph. */
  private boolean changesWord(int mark, byte previous) {
    boolean selectsGlyph = (mark >= 0xfe00 && mark <= 0xfe0f) || mark >= 0xe0100;
    return word != 0 && !selectsGlyph && (mark != DOT_ABOVE || (previous | 0x20) != 'i');
  }

  /** Through upper case, which makes ß and ss the same, and both sigmas, and every Turkish i. */
  private static int[] fold(int point) {
    int lower = Character.toLowerCase(point);
    return Character.isLowerCase(lower)
        ? Character.toString(lower)
            .toUpperCase(Locale.ROOT)
            .codePoints()
            .map(Character::toLowerCase)
            .toArray()
        : new int[] {lower};
  }

  private static boolean isPartOfWord(int point) {
    int type = Character.getType(point);
    return Character.isLetterOrDigit(point)
        || Character.isIdeographic(point)
        || type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK;
  }

  /** Thai and Lao, Burmese, Khmer, kana, and ideographs. */
  private static boolean standsAlone(int point) {
    return point >= 0x0e00
        && (point <= 0x0eff
            || (point >= 0x1000 && point <= 0x109f)
            || (point >= 0x1780 && point <= 0x17ff)
            || (point >= 0x3040 && point <= 0x30ff)
            || Character.isIdeographic(point));
  }

  private void endWord() {
    if (word != 0) {
      words[count++] = word;
      word = 0;
    }
  }

  /** Replaces the words by a rolling hash of each run, and counts those. */
  private int roll(int run) {
    long hash = 0;
    long oldest = 1;
    for (int i = 0; i < count; i++) {
      words[i] = Partitioner.mix(words[i]);
    }
    for (int i = 0; i < run - 1; i++) {
      hash = hash * ODD + words[i];
      oldest *= ODD;
    }
    for (int first = 0; first + run <= count; first++) {
      long whole = hash * ODD + words[first + run - 1];
      hash = whole - words[first] * oldest;
      words[first] = whole;
    }
    return count - run + 1;
  }
}
