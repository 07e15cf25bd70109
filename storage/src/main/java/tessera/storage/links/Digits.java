package tessera.storage.links;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Decimal digits, eight at a time in a long whose lowest byte is the first character. */
final class Digits {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Digits() {}

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Eight characters, changed so that each digit's byte holds its value. */
  static long load(byte[] text, int position) {
    return (long) WORDS.get(text, position) ^ 0x3030303030303030L;
  }

  /** How many of the loaded characters, from the first, are digits. */
  static int count(long word) {
    return Long.numberOfTrailingZeros(((word + 0x7676767676767676L) | word) & 0x8080808080808080L)
        >>> 3;
  }

  /** The number that the first {@code count} loaded digits make, for a count from 1 to 8. */
  static long value(long word, int count) {
    long digits = word << (-8 * count);
    long pairs = (digits * (1 + (10 << 8)) >>> 8) & 0x00ff00ff00ff00ffL;
    long fours = (pairs * (1 + (100 << 16)) >>> 16) & 0x0000ffff0000ffffL;
    return fours * (1 + (10_000L << 32)) >>> 32;
  }
}
