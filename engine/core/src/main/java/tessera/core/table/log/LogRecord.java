package tessera.core.table.log;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * The layout of one record in a {@link Log}: a state, the lengths of a key and a value, and those.
 * The lengths are a byte each, or an int each if the state's byte has the {@link #WIDE} bit.
 */
final class LogRecord {
  /** The key's present value. */
  static final int LIVE = 0;

  /** The key has no value from here on. */
  static final int REMOVAL = 1;

  /** Replaced after the last snapshot was pinned, so that snapshot still needs it. */
  static final int JUST_REPLACED = 2;

  static final int REPLACED = 3;

  static final int WIDE = 4;
  static final int MAX_HEADER_BYTES = 9;

  private LogRecord() {}

  static int sizeFor(int keyLength, int valueLength) {
    return Math.addExact(
        (keyLength | valueLength) > 0xff ? MAX_HEADER_BYTES : 3,
        Math.addExact(keyLength, valueLength));
  }

  static void writeHeader(byte[] slab, int at, int state, int keyLength, int valueLength) {
    if ((keyLength | valueLength) > 0xff) {
      slab[at] = (byte) (state | WIDE);
      Bytes.putInt(slab, at + 1, keyLength);
      Bytes.putInt(slab, at + 5, valueLength);
    } else {
      slab[at] = (byte) state;
      slab[at + 1] = (byte) keyLength;
      slab[at + 2] = (byte) valueLength;
    }
  }

  static int state(byte[] slab, int at) {
    return slab[at] & (WIDE - 1);
  }

  static void setState(byte[] slab, int at, int state) {
    slab[at] = (byte) ((slab[at] & WIDE) | state);
  }

  static int keyAt(byte[] slab, int at) {
    return at + (isWide(slab, at) ? MAX_HEADER_BYTES : 3);
  }

  static int keyLength(byte[] slab, int at) {
    return isWide(slab, at) ? Bytes.getInt(slab, at + 1) : slab[at + 1] & 0xff;
  }

  static int valueAt(byte[] slab, int at) {
    return keyAt(slab, at) + keyLength(slab, at);
  }

  static int valueLength(byte[] slab, int at) {
    return isWide(slab, at) ? Bytes.getInt(slab, at + 5) : slab[at + 2] & 0xff;
  }

  static int size(byte[] slab, int at) {
    return isWide(slab, at)
        ? MAX_HEADER_BYTES + Bytes.getInt(slab, at + 1) + Bytes.getInt(slab, at + 5)
        : 3 + (slab[at + 1] & 0xff) + (slab[at + 2] & 0xff);
  }

  /** Short ranges are compared as four words, which may overlap. */
  static boolean sameBytes(byte[] one, int at, byte[] other, int from, int length) {
    if (length < Long.BYTES || length > 4 * Long.BYTES) {
      return Arrays.equals(one, at, at + length, other, from, from + length);
    }
    long differing = 0;
    for (int word = 0; word < 4; word++) {
      int offset = Math.min(word * Long.BYTES, length - Long.BYTES);
      differing |= Bytes.getLong(one, at + offset) ^ Bytes.getLong(other, from + offset);
    }
    return differing == 0;
  }

  private static boolean isWide(byte[] slab, int at) {
    return (slab[at] & WIDE) != 0;
  }
}
