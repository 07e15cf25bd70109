package tessera.formats.records;

import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;

/**
 * Copies and compares strings of a few dozen bytes. The JDK's routines finish with a branch for
 * each bit of the length, and mispredicting those costs several times as much as the work.
 */
public final class ShortStrings {
  /** With so many bytes after a range, in its array, every method here takes its fast path. */
  public static final int PADDING = 64;

  private static final int WINDOW = 4 * Long.BYTES;

  private ShortStrings() {}

  /** Whether two strings of one length are equal. A readable word must follow each. */
  public static boolean areEqual(byte[] one, int start, byte[] other, int otherStart, int length) {
    int last = length - WINDOW;
    if (last < 0 || last > 2 * WINDOW) {
      return shared(one, start, other, otherStart, length) == length;
    }
    // Three windows that may overlap cost less than a loop whose end is unforeseen.
    int middle = last >>> 1;
    return (difference(one, start, other, otherStart)
            | difference(one, start + middle, other, otherStart + middle)
            | difference(one, start + last, other, otherStart + last))
        == 0;
  }

  private static long difference(byte[] one, int at, byte[] other, int otherAt) {
    return (Bytes.getLong(one, at) ^ Bytes.getLong(other, otherAt))
        | (Bytes.getLong(one, at + 24) ^ Bytes.getLong(other, otherAt + 24))
        | (Bytes.getLong(one, at + 8) ^ Bytes.getLong(other, otherAt + 8))
        | (Bytes.getLong(one, at + 16) ^ Bytes.getLong(other, otherAt + 16));
  }

  /** Copies to another array, and may overwrite up to {@link #PADDING} bytes after the copy. */
  public static void copy(byte[] from, int start, byte[] to, int at, int length) {
    int rounded = (length + PADDING - 1) & -PADDING;
    int room = Math.min(from.length - start, to.length - at);
    System.arraycopy(from, start, to, at, Math.max(length, Math.min(rounded, room)));
  }

  /** Appends a string, and leaves {@link #PADDING} bytes of the sink's array after it. */
  public static void append(byte[] from, int start, int length, ByteSink to) {
    int at = to.reserve(length + PADDING);
    copy(from, start, to.array(), at, length);
    to.truncate(at + length);
  }

  /**
   * The length of the prefix that two strings share, up to a limit. A readable word must follow
   * each.
   */
  public static int shared(byte[] one, int start, byte[] other, int otherStart, int limit) {
    for (int at = 0; ; at += Long.BYTES) {
      long differing = Bytes.getLong(one, start + at) ^ Bytes.getLong(other, otherStart + at);
      // With one test for both, the compiler sees no counted loop, and does not unroll it.
      if ((differing | ((limit - Long.BYTES - 1 - at) >> 31)) != 0) {
        return Math.min(limit, at + (Long.numberOfTrailingZeros(differing) >>> 3));
      }
    }
  }
}
