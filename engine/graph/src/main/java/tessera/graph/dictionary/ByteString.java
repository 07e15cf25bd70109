package tessera.graph.dictionary;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * A reusable string of bytes, which is also the state of a front coder: each entry of a front-coded
 * sequence is the length of the prefix that it shares with the one before, the length of the rest,
 * and the rest. A length takes one byte below 128, and otherwise two.
 */
final class ByteString {
  /** The most bytes that an entry takes beyond those of its string. */
  static final int MAX_ENTRY_OVERHEAD = 4;

  /** Readable bytes after the string, so that it can be read a word at a time. */
  static final int PADDING = 16;

  private byte[] bytes = new byte[96];
  private int length;

  static ByteString of(byte[] contents) {
    ByteString string = new ByteString();
    string.set(contents, 0, contents.length);
    return string;
  }

  /**
   * The first 8 bytes of a padded string, with zeros after its end, as a number that is in the same
   * unsigned order.
   */
  static long prefix(byte[] bytes, int start, int length) {
    long word = Long.reverseBytes(Bytes.getLong(bytes, start));
    return length >= Long.BYTES ? word : word & ~(-1L >>> 8 * length);
  }

  /** Compares two padded strings a word at a time. For short ones, this beats the JDK's call. */
  static boolean equal(byte[] one, int start, byte[] other, int otherStart, int length) {
    long difference = 0;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      difference |= Bytes.getLong(one, start + at) ^ Bytes.getLong(other, otherStart + at);
    }
    long rest = Bytes.getLong(one, start + at) ^ Bytes.getLong(other, otherStart + at);
    return (difference | rest & ~(-1L << Byte.SIZE * (length - at))) == 0;
  }

  byte[] array() {
    return bytes;
  }

  int length() {
    return length;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Sets the length, keeps the contents, and returns the array. */
  byte[] resize(int newLength) {
    if (newLength + PADDING > bytes.length) {
      bytes = Arrays.copyOf(bytes, newLength + newLength / 2 + PADDING);
    }
    length = newLength;
    return bytes;
  }

  void set(byte[] source, int start, int end) {
    System.arraycopy(source, start, resize(end - start), 0, end - start);
  }

  int compareTo(ByteString other) {
    return Arrays.compareUnsigned(bytes, 0, length, other.bytes, 0, other.length);
  }

  /** Writes the entry for the next string, becomes that string, and returns the entry's end. */
  int writeNext(byte[] next, int start, int end, byte[] out, int position) {
    int mismatch = Arrays.mismatch(bytes, 0, length, next, start, end);
    int shared = mismatch < 0 ? length : mismatch;
    int rest = end - start - shared;
    int at = writeLength(rest, out, writeLength(shared, out, position));
    System.arraycopy(next, start + shared, out, at, rest);
    System.arraycopy(next, start + shared, resize(end - start), shared, rest);
    return at + rest;
  }

  /** Becomes the string of the next entry, and returns the entry's end. */
  int readNext(byte[] in, int position) {
    int at = position;
    int shared = in[at++];
    if (shared < 0) {
      shared = (shared & 0x7f) << 8 | (in[at++] & 0xff);
    }
    int rest = in[at++];
    if (rest < 0) {
      rest = (rest & 0x7f) << 8 | (in[at++] & 0xff);
    }
    System.arraycopy(in, at, resize(shared + rest), shared, rest);
    return at + rest;
  }

  private static int writeLength(int value, byte[] out, int position) {
    int at = position;
    if (value > Byte.MAX_VALUE) {
      out[at++] = (byte) (value >>> 8 | 0x80);
    }
    out[at] = (byte) value;
    return at + 1;
  }
}
