package tessera.formats.expressions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A value that is not valid UTF-8. It is compared by its bytes, which decoding would lose.
 *
 * @param latin1 a character for each byte
 */
public record RawBytes(String latin1) {
  private static final char REPLACEMENT = 0xfffd;

  /** The range as a string, or as its bytes if it is none. */
  public static Object decode(byte[] bytes, int start, int end) {
    String text = new String(bytes, start, end - start, UTF_8);
    return text.indexOf(REPLACEMENT) < 0
            || Arrays.equals(text.getBytes(UTF_8), Arrays.copyOfRange(bytes, start, end))
        ? text
        : new RawBytes(new String(bytes, start, end - start, ISO_8859_1));
  }

  /** The bytes of such a value, or of any other's text. */
  public static byte[] of(Object value) {
    return value instanceof RawBytes(String latin1)
        ? latin1.getBytes(ISO_8859_1)
        : value.toString().getBytes(UTF_8);
  }

  @Override
  public String toString() {
    return new String(of(this), UTF_8);
  }
}
