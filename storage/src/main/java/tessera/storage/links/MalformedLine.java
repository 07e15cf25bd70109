package tessera.storage.links;

import java.io.IOException;
import java.io.InputStream;
import tessera.api.BadInputException;

/** A bad line, known by its byte position. Lines are counted only once one has gone wrong. */
final class MalformedLine extends Exception {
  private static final long serialVersionUID = 1;
  private static final int SHOWN_BYTES = 80;

  private final long position;

  /** The line begins at {@code text[start]}, which is at {@code position} in the whole text. */
  MalformedLine(String expected, byte[] text, int start, long position) {
    super("expected " + expected + ", found \"" + show(text, start) + "\"", null, false, false);
    this.position = position;
  }

  /** The error for the user, given the whole text from its start. */
  BadInputException locate(String location, InputStream text) throws IOException {
    byte[] buffer = new byte[1 << 16];
    long line = 1;
    int count;
    for (long left = position; left > 0; left -= count) {
      count = text.read(buffer, 0, (int) Math.min(left, buffer.length));
      if (count < 0) {
        break;
      }
      for (int i = 0; i < count; i++) {
        line += buffer[i] == '\n' ? 1 : 0;
      }
    }
    return new BadInputException(location + ":" + line + ": " + getMessage());
  }

  private static String show(byte[] text, int start) {
    StringBuilder shown = new StringBuilder();
    for (int i = start; text[i] != '\n' && !(text[i] == '\r' && text[i + 1] == '\n'); i++) {
      if (i - start == SHOWN_BYTES) {
        return shown + "...";
      }
      boolean printable = text[i] == '\t' || (text[i] >= ' ' && text[i] <= '~');
      shown.append(printable ? Character.toString(text[i]) : "\\x%02x".formatted(text[i]));
    }
    return shown.toString();
  }
}
