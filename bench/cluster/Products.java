import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tessera.api.Partitioner;

/**
 * Vectors of int8 that are shaped like embeddings: topics of uneven popularity within broader ones.
 * Any one can be made alone, from its id.
 */
final class Products {
  static final int DIMENSIONS = 128;

  private static final int BROAD_TOPICS = 1000;
  private static final int TOPICS = 200_000;

  private final long seed;
  private final byte[][] topics = new byte[TOPICS][DIMENSIONS];

  Products(long seed) {
    this.seed = Partitioner.mix(seed);
    SplittableRandom random = new SplittableRandom(seed);
    double[][] broad = new double[BROAD_TOPICS][];
    for (int at = 0; at < broad.length; at++) {
      broad[at] = IntStream.range(0, DIMENSIONS).mapToDouble(_ -> random.nextGaussian()).toArray();
    }
    for (byte[] topic : topics) {
      double[] around = broad[random.nextInt(BROAD_TOPICS)];
      for (int i = 0; i < DIMENSIONS; i++) {
        topic[i] = (byte) Math.clamp(20 * around[i] + 15 * random.nextGaussian(), -95, 95);
      }
    }
  }

  /** Its topic, with even noise from -32 to 31. */
  void make(long id, byte[] into, int offset) {
    long luck = Partitioner.mix(seed + id * 0x9e3779b97f4a7c15L);
    double draw = (luck >>> 11) * 0x1p-53;
    byte[] topic = topics[(int) (draw * draw * draw * TOPICS)];
    for (int i = 0; i < DIMENSIONS; i += Long.BYTES) {
      long noise = Partitioner.mix(luck + i + 1);
      for (int j = i; j < i + Long.BYTES; j++, noise >>>= Byte.SIZE) {
        into[offset + j] = (byte) (topic[j] + ((byte) noise >> 2));
      }
    }
  }
}
