package tessera.protocol.encoding;

/**
 * Writes numbers into an array as the JDK's {@code toString} methods spell them. Each method needs
 * {@link #ROOM_BYTES} from its start, and returns the position after the number.
 */
public final class Decimal {
  public static final int ROOM_BYTES = 32;

  private Decimal() {}

  public static int writeSigned(byte[] text, int at, long value) {
    return write(text, at, Long.toString(value));
  }

  public static int writeUnsigned(byte[] text, int at, long value) {
    return write(text, at, Long.toUnsignedString(value));
  }

  /** Writes the fewest digits that read back as this double. */
  public static int writeDouble(byte[] text, int at, double value) {
    return write(text, at, Double.toString(value));
  }

  @SuppressWarnings("deprecation") // It takes each character's low byte, which is right for ASCII.
  private static int write(byte[] text, int at, String number) {
    number.getBytes(0, number.length(), text, at);
    return at + number.length();
  }
}
