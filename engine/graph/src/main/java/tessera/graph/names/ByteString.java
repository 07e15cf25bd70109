package tessera.graph.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tessera.formats.records.ShortStrings;
import tessera.protocol.encoding.Bytes;

/** A reusable string of bytes. */
final class ByteString {
  /** Readable bytes after the string, so that it can be read a word at a time. */
  static final int PADDING = ShortStrings.PADDING;

  private static final long FIRST_MASK = 0x9e3779b97f4a7c15L;
  private static final long SECOND_MASK = 0xd1b54a32d192ed03L;

  private byte[] bytes = new byte[PADDING];
  private int length;

  static ByteString of(byte[] contents) {
    ByteString string = new ByteString();
    string.set(contents, 0, contents.length);
    return string;
  }

  /** Up to 7 bytes of a padded string, and then zeros, as a number in the same unsigned order. */
  static long prefix(byte[] bytes, int start, int length) {
    return Long.reverseBytes(Bytes.getLong(bytes, start)) & ~(-1L >>> 8 * length);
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
    ShortStrings.copy(source, start, resize(end - start), 0, end - start);
  }

  int compareTo(ByteString other) {
    return Arrays.compareUnsigned(bytes, 0, length, other.bytes, 0, other.length);
  }

  /** Becomes the key of the next entry of a {@link FrontCoder}, and returns the entry's end. */
  int readNext(byte[] in, int position) {
    int kept = FrontCoder.lengthAt(in, position);
    int at = position + FrontCoder.sizeOf(kept);
    int rest = FrontCoder.lengthAt(in, at);
    at += FrontCoder.sizeOf(rest);
    ShortStrings.copy(in, at, resize(kept + rest), kept, rest);
    return at + rest;
  }

  String text() {
    return new String(bytes, 0, length, UTF_8);
  }

  /** A hash that is the same on any cluster and in any release, in the manner of wyhash. */
  long hash() {
    long state = SECOND_MASK + length;
    int at = 0;
    for (; length - at > 16; at += 16) {
      state =
          foldedProduct(
              Bytes.getLong(bytes, at) ^ FIRST_MASK, Bytes.getLong(bytes, at + 8) ^ state);
    }
    long first = Bytes.getLong(bytes, at) & lowBytes(Math.min(length - at, 8));
    long second = Bytes.getLong(bytes, at + 8) & lowBytes(Math.max(length - at - 8, 0));
    return foldedProduct(first ^ FIRST_MASK, second ^ state) * FIRST_MASK;
  }

  /** Whether some padded bytes begin with this string. */
  boolean begins(byte[] text, int start, int end) {
    return end - start >= length && ShortStrings.shared(bytes, 0, text, start, length) == length;
  }

  /** A mask for 0 to 8 bytes. Two shifts, because Java takes a shift by 64 for one by 0. */
  static long lowBytes(int count) {
    return ~(-1L << 4 * count << 4 * count);
  }

  static long foldedProduct(long one, long other) {
    return one * other ^ Math.unsignedMultiplyHigh(one, other);
  }
}
