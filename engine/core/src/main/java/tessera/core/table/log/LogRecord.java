package tessera.core.table.log;

import java.util.Arrays;
import tessera.internal.ByteSink;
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

  /**
   * A bit beside the state: the key has no value, whatever older {@link Runs} say. Unlike a
   * removal, such a record is an entry of its {@link LogMap}.
   */
  static final int TOMBSTONE = 8;

  /** Another such bit, in the run that has a round's changes: this entry is not among them. */
  static final int UNCHANGED = 16;

  static final int MAX_HEADER_BYTES = 9;

  /** Takes a record, which is valid until it returns. */
  @FunctionalInterface
  interface Visitor {
    void visit(byte[] bytes, int at);
  }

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
    slab[at] = (byte) ((slab[at] & (WIDE | TOMBSTONE)) | state);
  }

  static boolean isTombstone(byte[] slab, int at) {
    return (slab[at] & TOMBSTONE) != 0;
  }

  /** For a record in the run that has a round's changes. */
  static boolean isChangedValue(byte[] slab, int at) {
    return (slab[at] & (TOMBSTONE | UNCHANGED)) == 0;
  }

  /** Appends a whole record. */
  static void write(
      ByteSink out,
      int state,
      byte[] key,
      int keyAt,
      int keyLength,
      byte[] value,
      int at,
      int length) {
    int start = out.reserve(sizeFor(keyLength, length));
    byte[] bytes = out.array();
    writeHeader(bytes, start, state, keyLength, length);
    System.arraycopy(key, keyAt, bytes, keyAt(bytes, start), keyLength);
    System.arraycopy(value, at, bytes, keyAt(bytes, start) + keyLength, length);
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

  static boolean hasValue(byte[] slab, int at, byte[] value, int from, int length) {
    return valueLength(slab, at) == length
        && sameBytes(slab, valueAt(slab, at), value, from, length);
  }

  /** Compares a record's key with another, as strings of unsigned bytes. */
  static int compareKey(byte[] slab, int at, byte[] key, int from, int length) {
    int own = keyAt(slab, at);
    int ownLength = keyLength(slab, at);
    return ownLength == Long.BYTES && length == Long.BYTES
        ? Long.compareUnsigned(prefix(slab, own, length), prefix(key, from, length))
        : Arrays.compareUnsigned(slab, own, own + ownLength, key, from, from + length);
  }

  /** A key's first eight bytes, the first highest, and zeros for those that it lacks. */
  static long prefix(byte[] key, int at, int length) {
    if (length >= Long.BYTES) {
      return Long.reverseBytes(Bytes.getLong(key, at));
    }
    long prefix = 0;
    for (int i = 0; i < length; i++) {
      prefix |= (key[at + i] & 0xffL) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    return prefix;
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
