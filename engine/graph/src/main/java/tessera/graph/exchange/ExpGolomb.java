package tessera.graph.exchange;

import java.util.Optional;
import tessera.graph.ids.Bits;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * The exponential Golomb code of one message of signed values, which suits changes, whose sizes
 * vary widely. The zero bits that all values end in are dropped. Each value is then made unsigned,
 * and 2^order is added. Its length goes in unary to one stream, and the bits below its leading one
 * to a second, so that reading a value need not wait for the one before it.
 *
 * @param shift how many zero bits are dropped
 * @param unaryBits the length of the first stream
 */
public record ExpGolomb(int count, int shift, int order, int unaryBits) {
  /** A value's part of either stream must fit in the 8 bytes from its first one. */
  private static final int MAX_MAGNITUDE_BITS = 53;

  private static final int HEADER_BYTES = 4;
  private static final int SAMPLES = 64;

  /**
   * Chooses the code for some values, and replaces them by what {@link #write} takes. If one is too
   * large, it changes nothing.
   */
  public static Optional<ExpGolomb> prepare(long[] values, int from, int count) {
    long union = 0;
    for (int i = from; i < from + count; i++) {
      union |= Math.abs(values[i]);
    }
    int shift = Long.numberOfTrailingZeros(union) % Long.SIZE;
    if (Bits.toHold(union >>> shift) > MAX_MAGNITUDE_BITS) {
      return Optional.empty();
    }
    int stride = Math.ceilDiv(count, SAMPLES);
    int sampledBits = 0;
    for (int i = from; i < from + count; i += stride) {
      sampledBits += Bits.toHold(Varints.zigzag(values[i] >> shift));
    }
    int order = sampledBits / Math.ceilDiv(count, stride);
    int bits = 0;
    for (int i = from; i < from + count; i++) {
      values[i] = Varints.zigzag(values[i] >> shift) + (1L << order);
      bits += Bits.toHold(values[i]);
    }
    return Optional.of(new ExpGolomb(count, shift, order, bits - count * order));
  }

  /** How many {@link #write} fills, with room for reading 8 at a time. */
  public int bytes() {
    return HEADER_BYTES + unaryBytes() + (unaryBits + count * (order - 1)) / Byte.SIZE + Long.BYTES;
  }

  /** Writes the values that were prepared. */
  public void write(long[] values, int from, byte[] bytes, int start) {
    Bytes.putLong(bytes, start, shift | order << 8 | (long) unaryBytes() << 16);
    writeLengths(values, from, bytes, start + HEADER_BYTES);
    writeLowBits(values, from, bytes, start + HEADER_BYTES + unaryBytes());
  }

  /** For what was written at this position. */
  public static Decoder decoder(byte[] bytes, int start) {
    return new Reader(bytes, start);
  }

  private int unaryBytes() {
    return Math.ceilDiv(unaryBits, Byte.SIZE);
  }

  /** Sets a bit where each length ends. Several share a word, so that is stored only when full. */
  private void writeLengths(long[] values, int from, byte[] bytes, int start) {
    long word = 0;
    int at = start;
    int bit = -1;
    int least = Long.SIZE - order;
    for (int i = from; i < from + count; i++) {
      bit += least - Long.numberOfLeadingZeros(values[i]);
      if (bit >= Long.SIZE) {
        Bytes.putLong(bytes, at, word);
        at += Long.BYTES;
        bit -= Long.SIZE;
        word = 0;
      }
      word |= 1L << bit;
    }
    Bytes.putLong(bytes, at, word);
  }

  /** Two values share a store if they fit. */
  private void writeLowBits(long[] values, int from, byte[] bytes, int start) {
    long word = 0;
    int bit = 0;
    for (int i = from, end = from + count; i < end; i++) {
      int length = 63 - Long.numberOfLeadingZeros(values[i]);
      long low = values[i] ^ (1L << length);
      if (i + 1 < end && (values[i] | values[i + 1]) >>> 28 == 0) {
        long next = values[++i];
        int more = 63 - Long.numberOfLeadingZeros(next);
        low |= (next ^ (1L << more)) << length;
        length += more;
      }
      word |= low << (bit & 7);
      Bytes.putLong(bytes, start + (bit >>> 3), word);
      word >>>= ((bit & 7) + length) & -8;
      bit += length;
    }
  }

  private static final class Reader implements Decoder {
    private final byte[] bytes;
    private final int shift;
    private final int order;
    private final int lengthsStart;
    private final int lowBitsStart;

    // How many bits of each stream have been read.
    private int lengthBit;
    private int lowBit;

    Reader(byte[] bytes, int start) {
      this.bytes = bytes;
      shift = bytes[start];
      order = bytes[start + 1];
      lengthsStart = start + HEADER_BYTES;
      lowBitsStart = lengthsStart + (char) (Bytes.getLong(bytes, start) >>> 16);
    }

    @Override
    public void next(long[] values, int count) {
      int read = lengthBit;
      int bit = lowBit;
      int wordStart = read & -Long.SIZE;
      long word = Bytes.getLong(bytes, lengthsStart + (wordStart >>> 3)) & (-1L << read);
      for (int i = 0; i < count; i++) {
        // No length takes a whole word, so the next word has a one.
        if (word == 0) {
          wordStart += Long.SIZE;
          word = Bytes.getLong(bytes, lengthsStart + (wordStart >>> 3));
        }
        int one = wordStart + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        int length = one - read + order;
        read = one + 1;
        long leading = 1L << length;
        long low = Bytes.getLong(bytes, lowBitsStart + (bit >>> 3)) >>> (bit & 7);
        values[i] = Varints.unzigzag((low & (leading - 1)) + leading - (1L << order)) << shift;
        bit += length;
      }
      lengthBit = read;
      lowBit = bit;
    }
  }
}
