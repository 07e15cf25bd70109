package tessera.jobs.kmeans;

import java.util.Arrays;
import tessera.api.Codec;
import tessera.api.Points;

/**
 * Which bits the data uses in each dimension, and so the fixed-point format in which it adds up
 * with no rounding at all. A value is cut into <em>limbs</em>, each short enough that the sum over
 * all points fits in a long. Most data needs one or two; data that spans all of float32 needs up to
 * ten.
 *
 * @param largest the greatest magnitude in each dimension
 * @param finest in each dimension, a number no greater than the lowest bit that is set in any value
 */
record Scale(long count, float[] largest, float[] finest) {
  static final Codec<Scale> CODEC =
      Codec.of(
          (scale, out) -> {
            out.writeLong(scale.count);
            Codec.FLOATS.write(scale.largest, out);
            Codec.FLOATS.write(scale.finest, out);
          },
          in -> new Scale(in.readLong(), Codec.FLOATS.read(in), Codec.FLOATS.read(in)));

  /** {@link Simd#addExactly} cuts limbs within a double's 53 bits. */
  private static final int MAX_LIMB_BITS = 50;

  static Scale of(Points.View points) {
    float[] largest = new float[points.dimensions()];
    float[] finest = new float[points.dimensions()];
    Arrays.fill(finest, Float.MAX_VALUE);
    points.forEach(
        (_, values, offset) -> {
          for (int i = 0; i < largest.length; i++) {
            float magnitude = Math.abs(values[offset + i]);
            if (magnitude > largest[i]) {
              largest[i] = magnitude;
            }
            // The magnitude less itself without its lowest bit. A power of two loses a bit of
            // its exponent instead, which leaves at least half of it.
            int bits = Float.floatToRawIntBits(magnitude);
            float lowestBit = magnitude - Float.intBitsToFloat(bits & (bits - 1));
            if (lowestBit < finest[i] && bits != 0) {
              finest[i] = lowestBit;
            }
          }
        });
    return new Scale(points.size(), largest, finest);
  }

  Scale widen(Scale other) {
    for (int i = 0; i < largest.length; i++) {
      largest[i] = Math.max(largest[i], other.largest[i]);
      finest[i] = Math.min(finest[i], other.finest[i]);
    }
    return new Scale(count + other.count, largest, finest);
  }

  int dimensions() {
    return largest.length;
  }

  /** A limb's magnitude is at most two to this power. */
  int limbBits() {
    return Math.min(MAX_LIMB_BITS, Long.numberOfLeadingZeros(count) - 2);
  }

  int limbs() {
    int widest = 1;
    for (int i = 0; i < largest.length; i++) {
      if (largest[i] > 0) {
        widest = Math.max(widest, ceiling(i) - Math.getExponent((double) finest[i]));
      }
    }
    return Math.ceilDiv(widest, limbBits());
  }

  /** The power of two that a limb counts in. Limb 0 is the most significant. */
  int unit(int limb, int dimension) {
    return ceiling(dimension) - (limb + 1) * limbBits();
  }

  /** Every magnitude in the dimension is under two to this power. */
  private int ceiling(int dimension) {
    return largest[dimension] == 0 ? 0 : Math.getExponent((double) largest[dimension]) + 1;
  }
}
