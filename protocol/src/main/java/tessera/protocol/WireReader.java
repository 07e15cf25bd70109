package tessera.protocol;

import java.nio.ByteBuffer;

/** Reads what a {@link WireWriter} wrote, trusting none of it. */
final class WireReader {
  private static final int MAX_DEPTH = 32;

  private final ByteBuffer in;
  private long elementsLeft;
  private int depth;

  WireReader(ByteBuffer in, long maxElements) {
    elementsLeft = maxElements;
    this.in = in;
  }

  long number() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.get();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new WireException("a number runs past 64 bits");
  }

  /** A number from 0 to just under the limit. */
  int below(int limit) {
    long value = number();
    if (value < 0 || value >= limit) {
      throw new WireException("expected a number below " + limit + ", found " + value);
    }
    return (int) value;
  }

  /** How many elements follow, each of at least a byte. */
  int length() {
    int length = below(in.remaining());
    elementsLeft -= length;
    if (elementsLeft < 0) {
      throw new WireException("the message has too many elements");
    }
    return length;
  }

  byte[] bytes() {
    byte[] bytes = new byte[below(in.remaining())];
    in.get(bytes);
    return bytes;
  }

  /** Reads a value whose type may contain itself, without letting that exhaust the stack. */
  Object nested(Format format) {
    if (++depth > MAX_DEPTH) {
      throw new WireException("values are nested more than " + MAX_DEPTH + " deep");
    }
    Object value = format.read(this);
    depth--;
    return value;
  }
}
