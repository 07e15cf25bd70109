package tessera.jobs.dedup;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import tessera.api.ByteSlice;
import tessera.api.Partitioner;

/**
 * A text's least shingle under each of many hash functions (Broder, 1997). Two texts agree in one
 * of them with a probability that is the Jaccard similarity of their shingles.
 */
final class MinHash {
  static final int HASHES = 128;

  /** A <em>signature</em> has one byte of each minimum. */
  static final int SIGNATURE_LONGS = HASHES / Long.BYTES;

  /** Texts that are just similar enough share a band at least so often. */
  private static final double MIN_RECALL = 0.9;

  private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
  private static final int[] FACTORS =
      IntStream.range(0, HASHES).map(i -> (int) Partitioner.mix(i + 1) | 1).toArray();

  private final Shingles shingles;
  private final int[] least = new int[HASHES];
  private final long[] signature = new long[SIGNATURE_LONGS];

  /** One thread uses it for many texts. */
  MinHash(int wordsPerShingle) {
    shingles = new Shingles(wordsPerShingle);
  }

  /** How many minima make a band: as many as can, since longer bands propose fewer false pairs. */
  static int bandLength(double similarity) {
    int length = HASHES;
    while (length > 1
        && StrictMath.pow(1 - StrictMath.pow(similarity, length), Math.floorDiv(HASHES, length))
            > 1 - MIN_RECALL) {
      length--;
    }
    return length;
  }

  /** The estimate from two signatures, less what they would share by chance. */
  static double similarity(long[] one, long[] other) {
    int differing = 0;
    for (int i = 0; i < SIGNATURE_LONGS; i++) {
      long bits = one[i] ^ other[i];
      differing += Long.bitCount((((bits & LOW_BITS) + LOW_BITS) | bits) & ~LOW_BITS);
    }
    return 1 - differing * 256.0 / 255 / HASHES;
  }

  void read(ByteSlice utf8) {
    int count = shingles.read(utf8);
    for (int first = 0; first < HASHES; first += 2 * Simd.LANES.length()) {
      Simd.findLeast(shingles, count, least, first);
    }
  }

  /** A class of its own, since a process that only declares the job lacks the Vector API. */
  private static final class Simd {
    static final VectorSpecies<Integer> LANES = IntVector.SPECIES_PREFERRED;

    /** Under two vectors of the hash functions, which stay in registers. */
    static void findLeast(Shingles shingles, int count, int[] least, int first) {
      IntVector factors = IntVector.fromArray(LANES, FACTORS, first);
      IntVector moreFactors = IntVector.fromArray(LANES, FACTORS, first + LANES.length());
      IntVector minima = IntVector.broadcast(LANES, Integer.MAX_VALUE);
      IntVector moreMinima = minima;
      for (int i = 0; i < count; i++) {
        IntVector high = IntVector.broadcast(LANES, (int) (shingles.hash(i) >>> Integer.SIZE));
        IntVector low = IntVector.broadcast(LANES, (int) shingles.hash(i));
        minima = minima.min(factors.mul(high).add(low));
        moreMinima = moreMinima.min(moreFactors.mul(high).add(low));
      }
      minima.intoArray(least, first);
      moreMinima.intoArray(least, first + LANES.length());
    }
  }

  /** A hash of some of the last text's minima. */
  long hash(int from, int to) {
    long hash = from;
    for (int i = from; i < to; i++) {
      hash = Long.rotateLeft(hash * 0x9e3779b97f4a7c15L, Integer.SIZE) + least[i];
    }
    return Partitioner.mix(hash);
  }

  /** That of the last text, until the next call. */
  long[] signature() {
    for (int i = 0; i < HASHES; i++) {
      signature[i / Long.BYTES] =
          (signature[i / Long.BYTES] << Byte.SIZE) | ((least[i] * 0x9e3779b9) >>> 24);
    }
    return signature;
  }
}
