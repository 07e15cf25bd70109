package tessera.core.table.dense;

import tessera.internal.Varints;

/**
 * A partition's values as its last segment saved them, so that the next can hold differences (delta
 * encoding). Only their leading 24 bits are kept, which halves the memory. Nothing is lost by that:
 * a reader rounds what it has restored in the same way, and differences are exact, modulo 2^64.
 */
final class Baseline {
  private static final int SAMPLES = 512;

  private final float[] saved;

  Baseline(int length) {
    saved = new float[length];
  }

  long bytes() {
    return (long) Float.BYTES * saved.length;
  }

  /** Whether differences would save an eighth of the bits, judging by a sample. */
  boolean isCloseTo(long[] values, long identity) {
    long wholeBits = 0;
    long differenceBits = 0;
    for (long sample = 0; sample < SAMPLES; sample++) {
      int at = (int) (sample * values.length / SAMPLES);
      if (values[at] != identity) {
        wholeBits += length(values[at]);
        differenceBits += 1 + length(values[at] - (long) saved[at]);
      }
    }
    return 8 * differenceBits < 7 * wholeBits;
  }

  void remember(long[] values) {
    for (int at = 0; at < saved.length; at++) {
      saved[at] = (float) values[at];
    }
  }

  /** Writes a block, which holds the named elements of a word, as differences. Overwrites it. */
  void write(long[] block, int word, long elements, BitOutput out) {
    int count = 0;
    long union = 0;
    for (long rest = elements; rest != 0; rest &= rest - 1, count++) {
      block[count] -= (long) saved[word * Long.SIZE + Long.numberOfTrailingZeros(rest)];
      union |= block[count];
    }
    int shift = Long.numberOfTrailingZeros(union) & 63;
    for (int i = 0; i < count; i++) {
      // Only positive numbers can be packed with lengths of their own.
      block[i] = Varints.zigzag(block[i] >> shift) + 1;
    }
    out.write(shift, 6);
    PackedBlock.write(block, count, out);
  }

  /** Applies a block of differences to the values that the segment before it restored. */
  static void read(BitInput in, long[] block, int word, long elements, long[] values) {
    int shift = (int) in.read(6);
    PackedBlock.read(in, block, Long.bitCount(elements));
    int next = 0;
    for (long rest = elements; rest != 0; rest &= rest - 1) {
      int at = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      values[at] = (long) (float) values[at] + (Varints.unzigzag(block[next++] - 1) << shift);
    }
  }

  private static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63));
  }
}
