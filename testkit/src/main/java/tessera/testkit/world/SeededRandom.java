package tessera.testkit.world;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices. */
public final class SeededRandom {
  private final SplittableRandom random;

  public SeededRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  public boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  public int below(int limit) {
    return random.nextInt(limit);
  }

  /** A number from the least to the most, both included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public long bits() {
    return random.nextLong();
  }

  /** A time or a size, with each order of magnitude between the bounds as likely as any other. */
  public long span(long least, long most) {
    return (long) (least * Math.pow((double) most / least, random.nextDouble()));
  }

  /** A span near the usual one, but now and then many times longer. */
  public long around(long usualNanos) {
    int bits = random.nextInt();
    long span = 1 + usualNanos * (bits & 0xff) / 128;
    return (bits >>> 8) % 50 == 0 ? span * 10 : span;
  }

  public <T> T among(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
