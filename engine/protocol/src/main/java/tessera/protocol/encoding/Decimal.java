package tessera.protocol.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes numbers exactly as the JDK's {@code toString} methods do, but eight digits at a time and
 * with no objects. Each method returns the position after the number. It needs {@link #ROOM_BYTES}
 * from its start, and may leave anything in the rest of them.
 */
public final class Decimal {
  public static final int ROOM_BYTES = 32;

  private static final long TEN_TO_8 = 100_000_000L;
  private static final long TEN_TO_16 = TEN_TO_8 * TEN_TO_8;
  private static final long ASCII_ZEROS = 0x3030303030303030L;
  private static final int MAX_DIGITS = 17;

  /** Between these powers of ten, {@link Double#toString} uses no exponent. */
  private static final int MIN_PLAIN_EXPONENT = -3;

  private static final int MAX_PLAIN_EXPONENT = 6;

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
  public static int writeDouble(byte[] text, int start, double value) {
    double magnitude = Math.abs(value);
    if (!(magnitude >= Double.MIN_NORMAL && magnitude <= Double.MAX_VALUE)) {
      return writeSpecial(text, start, value);
    }
    text[start] = '-';
    int at = value < 0 ? start + 1 : start;
    long bits = Double.doubleToRawLongBits(magnitude);
    int scale = Schubfach.scale(bits);
    long digits = Schubfach.digits(bits, scale);
    boolean sixteen = digits < TEN_TO_16;
    int exponent = scale + MAX_DIGITS - (sixteen ? 2 : 1);
    digits *= sixteen ? 10 : 1;
    return exponent < MIN_PLAIN_EXPONENT || exponent > MAX_PLAIN_EXPONENT
        ? writeScientific(text, at, digits, exponent)
        : writePlain(text, at, digits, exponent);
  }

  private static int writeScientific(byte[] text, int at, long digits, int exponent) {
    int count = writeSeventeenDigits(text, at + 1, digits);
    text[at] = text[at + 1];
    text[at + 1] = '.';
    int end = at + 1 + Math.max(2, count);
    text[end] = 'E';
    text[end + 1] = '-';
    return writeUpToEightDigits(text, end + 1 + (exponent >>> 31), Math.abs(exponent));
  }

  private static int writePlain(byte[] text, int at, long digits, int exponent) {
    if (exponent < 0) {
      Bytes.putLong(text, at, ASCII_ZEROS);
      text[at + 1] = '.';
      int first = at + 1 - exponent;
      return first + writeSeventeenDigits(text, first, digits);
    }
    int count = writeSeventeenDigits(text, at + 1, digits);
    for (int i = at; i <= at + exponent; i++) {
      text[i] = text[i + 1];
    }
    text[at + exponent + 1] = '.';
    return at + 1 + Math.max(exponent + 2, count);
  }

  /** Zero, infinity, NaN and subnormal numbers. Only the last make the JDK allocate a string. */
  private static int writeSpecial(byte[] text, int at, double value) {
    byte[] name = Double.toString(value).getBytes(StandardCharsets.ISO_8859_1);
    System.arraycopy(name, 0, text, at, name.length);
    return at + name.length;
  }

  /** Returns how many there are without the trailing zeros. */
  private static int writeSeventeenDigits(byte[] text, int at, long digits) {
    long upper = digits / TEN_TO_8;
    long middle = spread(upper % TEN_TO_8);
    long last = spread(digits - upper * TEN_TO_8);
    text[at] = (byte) ('0' + upper / TEN_TO_8);
    Bytes.putLong(text, at + 1, middle | ASCII_ZEROS);
    Bytes.putLong(text, at + 1 + Long.BYTES, last | ASCII_ZEROS);
    int zeroBits =
        last != 0 ? Long.numberOfLeadingZeros(last) : Long.SIZE + Long.numberOfLeadingZeros(middle);
    return MAX_DIGITS - zeroBits / Byte.SIZE;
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
