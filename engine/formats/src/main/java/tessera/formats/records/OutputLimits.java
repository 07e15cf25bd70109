package tessera.formats.records;

import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.protocol.encoding.Bytes;

/** The text that an output's format cannot hold, so that a load can refuse it before any round. */
public final class OutputLimits {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int WINDOW = 4 * Long.BYTES;

  private OutputLimits() {}

  /** Throws {@link BadRecordException} if the format cannot hold the id. */
  public static void require(Output.Format format, byte[] text, int start, int end) {
    if (format != Output.Format.BINARY && !isPrintableAscii(text, start, end)) {
      format.requireId(text, start, end);
    }
  }

  /**
   * Whether every format holds it. A word at a time. Subtracting a space borrows from the high bit
   * of a control character.
   */
  public static boolean isPrintableAscii(byte[] text, int start, int end) {
    if (end - start < Long.BYTES) {
      int odd = 0;
      for (int at = start; at < end; at++) {
        odd |= text[at] - ' ';
      }
      return odd >= 0;
    }
    int last = end - WINDOW;
    if (last >= start && last <= start + 2 * WINDOW) {
      // Windows that overlap cost less than a loop whose end is unforeseen.
      long odd =
          oddBytes(text, start) | oddBytes(text, (start + last) >>> 1) | oddBytes(text, last);
      return (odd & HIGH_BITS) == 0;
    }
    long odd = oddBytes(Bytes.getLong(text, end - Long.BYTES));
    for (int at = start; at < end - Long.BYTES; at += Long.BYTES) {
      odd |= oddBytes(Bytes.getLong(text, at));
    }
    return (odd & HIGH_BITS) == 0;
  }

  private static long oddBytes(byte[] text, int window) {
    long odd = 0;
    for (int word = 0; word < WINDOW; word += Long.BYTES) {
      odd |= oddBytes(Bytes.getLong(text, window + word));
    }
    return odd;
  }

  private static long oddBytes(long word) {
    return word | (word - 0x2020202020202020L);
  }
}
