package tessera.jobs.dedup;

import java.util.Arrays;
import java.util.stream.IntStream;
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

  void read(byte[] utf8) {
    Arrays.fill(least, Integer.MAX_VALUE);
    for (int i = shingles.read(utf8) - 1; i >= 0; i--) {
      add(least, shingles.hash(i));
    }
  }

  private static void add(int[] least, long shingle) {
    int high = (int) (shingle >>> Integer.SIZE);
    for (int i = 0; i < HASHES; i++) {
      least[i] = Math.min(least[i], FACTORS[i] * high + (int) shingle);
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
