package tessera.formats.records;

import java.nio.charset.StandardCharsets;

/** Turns bytes from a file into short text that is safe to print on any terminal. */
public final class Printable {
  static final String BINARY = "binary data";

  /** No more of a record is shown. */
  public static final int RECORD_BYTES = 200;

  private static final int MESSAGE_BYTES = 400;

  /** A stray control character is worth showing. This many mean that it is not text. */
  private static final int BINARY_CONTROL_CHARACTERS = 3;

  private Printable() {}

  /** The bytes in quotes, or the words "binary data". */
  public static String quoted(byte[] text, int start, int end) {
    int controls = 0;
    for (int i = start; i < Math.min(end, start + RECORD_BYTES); i++) {
      boolean spacing = text[i] == '\t' || text[i] == '\r' || text[i] == '\n';
      controls += text[i] >= 0 && text[i] < ' ' && !spacing ? 1 : 0;
    }
    return controls >= BINARY_CONTROL_CHARACTERS
        ? BINARY
        : '"' + escape(text, start, end, RECORD_BYTES) + '"';
  }

  /** As {@link #quoted}, without the line ending. */
  public static String quotedLine(byte[] text, int start, int end) {
    int last = end > start && text[end - 1] == '\n' ? end - 1 : end;
    last -= last > start && text[last - 1] == '\r' ? 1 : 0;
    return quoted(text, start, last);
  }

  /** Text that may quote a file, such as a library's message or the names of columns. */
  public static String of(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return escape(bytes, 0, bytes.length, MESSAGE_BYTES);
  }

  private static String escape(byte[] text, int start, int end, int mostBytes) {
    StringBuilder shown = new StringBuilder();
    for (int i = start; i < end; i++) {
      if (i - start == mostBytes) {
        return shown + "...";
      }
      boolean printable = text[i] == '\t' || (text[i] >= ' ' && text[i] <= '~');
      shown.append(
          printable
              ? Character.toString(text[i])
              : text[i] == '\n' ? "\\n" : "\\x%02x".formatted(text[i]));
    }
    return shown.toString();
  }
}
