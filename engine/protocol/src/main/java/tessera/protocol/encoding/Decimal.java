package tessera.protocol.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes numbers exactly as the JDK's {@code toString} methods do, and integers eight digits at a
 * time, which halves the time to generate a graph. Each method returns the position after the
 * number. It needs {@link #ROOM_BYTES} from its start, and may leave anything in the rest of them.
 */
public final class Decimal {
  public static final int ROOM_BYTES = 32;

  private static final long TEN_TO_8 = 100_000_000L;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  /** The values of each number's four digits, the first in the lowest byte. */
  private static final int[] FOUR_DIGITS = new int[10_000];

  static {
    Arrays.setAll(
        FOUR_DIGITS, n -> n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24);
  }

  private Decimal() {}

  public static int writeSigned(byte[] text, int at, long value) {
    if (value >= 0) {
      return writeUnsigned(text, at, value);
    }
    text[at] = '-';
    return writeUnsigned(text, at + 1, -value);
  }

  public static int writeUnsigned(byte[] text, int at, long value) {
    if (value >= 0 && value < TEN_TO_8) {
      return writeUpToEightDigits(text, at, value);
    }
    long upper = (value >>> 1) / (TEN_TO_8 / 2);
    int next =
        upper < TEN_TO_8
            ? writeUpToEightDigits(text, at, upper)
            : writeEightDigits(
                text, writeUpToEightDigits(text, at, upper / TEN_TO_8), upper % TEN_TO_8);
    return writeEightDigits(text, next, value - upper * TEN_TO_8);
  }

  /** Writes the fewest digits that read back as this double. */
  public static int writeDouble(byte[] text, int at, double value) {
    byte[] number = Double.toString(value).getBytes(StandardCharsets.ISO_8859_1);
    System.arraycopy(number, 0, text, at, number.length);
    return at + number.length;
  }

  private static int writeEightDigits(byte[] text, int at, long number) {
    Bytes.putLong(text, at, spread(number) | ASCII_ZEROS);
    return at + Long.BYTES;
  }

  private static int writeUpToEightDigits(byte[] text, int at, long number) {
    long digits = spread(number);
    int leadingZeros = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
    Bytes.putLong(text, at, (digits | ASCII_ZEROS) >>> (Byte.SIZE * leadingZeros));
    return at + Long.BYTES - leadingZeros;
  }

  /** The values of a number's eight digits, the first in the lowest byte. */
  private static long spread(long number) {
    int high = (int) ((number * 109_951_163) >>> 40); // Divided by 10,000.
    return FOUR_DIGITS[high] | (long) FOUR_DIGITS[(int) number - 10_000 * high] << Integer.SIZE;
  }
}
