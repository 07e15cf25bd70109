package tessera.internal;

import java.nio.charset.StandardCharsets;

/**
 * UTF-8 that loses nothing of a Java string (Simon Sapin, "The WTF-8 encoding"). Half of a
 * surrogate pair takes three bytes, as its neighbours in Unicode do, where the JDK would write "?".
 * All other text has the bytes of UTF-8.
 */
public final class Wtf8 {
  private static final char REPLACEMENT = 0xfffd;

  private Wtf8() {}

  /** Whether UTF-8 can hold the text. */
  public static boolean isWellFormed(String text) {
    return nextUnpaired(text, 0) < 0;
  }

  public static byte[] encode(String text) {
    int unpaired = nextUnpaired(text, 0);
    if (unpaired < 0) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    ByteSink bytes = new ByteSink(text.length());
    int from = 0;
    for (; unpaired >= 0; unpaired = nextUnpaired(text, from)) {
      bytes.write(text.substring(from, unpaired).getBytes(StandardCharsets.UTF_8));
      char half = text.charAt(unpaired);
      bytes.write(0xed);
      bytes.write(0x80 | (half >> 6 & 0x3f));
      bytes.write(0x80 | (half & 0x3f));
      from = unpaired + 1;
    }
    bytes.write(text.substring(from).getBytes(StandardCharsets.UTF_8));
    return bytes.toArray();
  }

  /** Bytes that {@link #encode} cannot have written are replaced, as the JDK does it. */
  public static String decode(byte[] bytes, int offset, int length) {
    String plain = new String(bytes, offset, length, StandardCharsets.UTF_8);
    if (plain.indexOf(REPLACEMENT) < 0) {
      return plain;
    }
    StringBuilder text = new StringBuilder();
    int from = offset;
    int end = offset + length;
    for (int at = offset; at < end - 2; at++) {
      if (bytes[at] == (byte) 0xed
          && (bytes[at + 1] & 0xe0) == 0xa0
          && (bytes[at + 2] & 0xc0) == 0x80) {
        text.append(new String(bytes, from, at - from, StandardCharsets.UTF_8));
        text.append((char) (0xd000 | (bytes[at + 1] & 0x3f) << 6 | (bytes[at + 2] & 0x3f)));
        from = at + 3;
      }
    }
    return text.append(new String(bytes, from, end - from, StandardCharsets.UTF_8)).toString();
  }

  private static int nextUnpaired(String text, int from) {
    for (int at = from; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))) {
        if (Character.isBmpCodePoint(text.codePointAt(at))) {
          return at;
        }
        at++;
      }
    }
    return -1;
  }
}
