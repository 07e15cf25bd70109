package tessera.node.net;

import java.util.Arrays;

/**
 * Measures a thread by what a round mostly does: reading from all over an array that the nearer
 * caches cannot hold. Arithmetic alone says less, since machines share caches with strangers.
 */
public final class Gauge {
  private static final long NANOS = 100_000_000;

  /** A lane with fewer links than this loses more by the measuring than it could gain. */
  private static final long LEAST_LINKS = 10_000_000;

  private static final int LONGS = 1 << 22;
  private static final int READS_A_PASS = 4096;
  private static final int PASSES_TO_COMPILE = 1000;

  private Gauge() {}

  /** Has the loop compiled, so that what is measured later is not the compiler. */
  public static void warm() {
    long[] values = new long[1 << 6];
    for (int pass = 0; pass < PASSES_TO_COMPILE; pass++) {
      values[0] = read(values, pass);
    }
  }

  /** Reads a nanosecond, or 0 if it is not worth finding out for so few links. */
  static double measure(long links) {
    if (links < LEAST_LINKS) {
      return 0;
    }
    long[] values = new long[LONGS];
    Arrays.fill(values, 1);
    long start = System.nanoTime();
    long passes = 0;
    long elapsed;
    do {
      values[0] = read(values, passes++);
      elapsed = System.nanoTime() - start;
    } while (elapsed < NANOS);
    return (double) passes * READS_A_PASS / elapsed;
  }

  private static long read(long[] values, long pass) {
    long sum = 0;
    long mixed = 0;
    for (int i = 0; i < READS_A_PASS; i++) {
      long hash = (pass * READS_A_PASS + i) * 0x9E3779B97F4A7C15L;
      hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
      sum += values[(int) (hash >>> 40) & (values.length - 1)];
      mixed ^= hash + sum;
    }
    return sum + mixed;
  }
}
