package tessera.formats.records;

import tessera.protocol.encoding.Bytes;

/**
 * Finds bytes eight at a time, within a long (SWAR). A search that has no limit needs a newline
 * ahead of it, and each may load seven bytes past what it finds.
 */
public final class ByteSearch {

  private static final long ONES = 0x0101010101010101L;

  private ByteSearch() {}

  public static int indexOf(byte[] text, int from, byte wanted) {
    return indexOf(text, from, text.length, wanted);
  }

  /** The first such byte, or an index from {@code limit} on if there is none before that. */
  static int indexOf(byte[] text, int from, int limit, byte wanted) {
    int position = from;
    for (; position < limit; position += Long.BYTES) {
      long found = equalTo(Bytes.getLong(text, position), wanted);
      if (found != 0) {
        return position + firstOf(found);
      }
    }
    return position;
  }

  /**
   * The first place that has the first three bytes of a pattern, or all of a shorter one; or an
   * index from {@code limit} on. It may load two more bytes than other searches.
   */
  static int indexOfStart(byte[] text, int from, int limit, byte[] pattern) {
    int second = Math.min(1, pattern.length - 1);
    int third = Math.min(2, pattern.length - 1);
    long firsts = ONES * (pattern[0] & 0xff);
    long seconds = ONES * (pattern[second] & 0xff);
    long thirds = ONES * (pattern[third] & 0xff);
    int position = from;
    for (; position < limit; position += Long.BYTES) {
      long differing =
          (Bytes.getLong(text, position) ^ firsts)
              | (Bytes.getLong(text, position + second) ^ seconds)
              | (Bytes.getLong(text, position + third) ^ thirds);
      long found = below(differing, 1);
      if (found != 0) {
        return position + firstOf(found);
      }
    }
    return position;
  }

  /** The first space or control character. */
  static int indexOfSpaceOrControl(byte[] text, int from) {
    for (int position = from; ; position += Long.BYTES) {
      long found = below(Bytes.getLong(text, position), ' ' + 1);
      if (found != 0) {
        return position + firstOf(found);
      }
    }
  }

  /** The first byte that is below the bound, or is not ASCII. */
  static int indexOfBelowOrHigh(byte[] text, int from, int bound) {
    for (int position = from; ; position += Long.BYTES) {
      long found = belowOrHigh(Bytes.getLong(text, position), bound);
      if (found != 0) {
        return position + firstOf(found);
      }
    }
  }

  /**
   * The first separator, quote or byte that is not printable ASCII. The word is eight separators.
   */
  static int indexOfCsvSyntaxOrOdd(byte[] text, int from, long separators) {
    for (int position = from; ; position += Long.BYTES) {
      long word = Bytes.getLong(text, position);
      long found = below(word ^ separators, 1) | equalTo(word, '"') | belowOrHigh(word, ' ');
      if (found != 0) {
        return position + firstOf(found);
      }
    }
  }

  static long eightTimes(byte each) {
    return ONES * each;
  }

  private static long belowOrHigh(long word, int bound) {
    return ((word - ONES * bound) | word) & (ONES << 7);
  }

  /** The first separator, quote or newline. */
  static int indexOfCsvSyntax(byte[] text, int from, byte separator, byte quote) {
    for (int position = from; ; position += Long.BYTES) {
      long word = Bytes.getLong(text, position);
      long found = equalTo(word, separator) | equalTo(word, quote) | equalTo(word, '\n');
      if (found != 0) {
        return position + firstOf(found);
      }
    }
  }

  private static long equalTo(long word, int wanted) {
    return below(word ^ ONES * wanted, 1);
  }

  /** Sets the high bit of the first byte below the bound, and perhaps of later ones. */
  private static long below(long word, int bound) {
    return (word - ONES * bound) & ~word & (ONES << 7);
  }

  private static int firstOf(long found) {
    return Long.numberOfTrailingZeros(found) >>> 3;
  }
}
