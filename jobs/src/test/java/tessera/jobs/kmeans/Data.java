package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.Random;
import tessera.api.Points;

/** Kinds of data that a fast k-means is likely to get wrong. */
enum Data {
  UNIFORM((random, _) -> random.nextFloat()),
  CLOUDS((random, cloud) -> cloud + random.nextGaussian() * 0.3),
  TIES((random, _) -> random.nextInt(3)),
  FAR_FROM_THE_ORIGIN((random, cloud) -> 1e6 + cloud + random.nextGaussian()),
  TIGHT_AND_FAR_APART((random, cloud) -> cloud % 2 * 1e5 + random.nextGaussian() * 0.05),
  EVERY_SCALE((random, cloud) -> random.nextGaussian() * Math.pow(10, cloud * 11 - 41)),
  HUGE((random, _) -> (random.nextDouble() * 2 - 1) * Float.MAX_VALUE),
  TINY((random, _) -> random.nextGaussian() * 1e-42);

  @SuppressWarnings("ImmutableEnumChecker")
  private final Element element;

  private interface Element {
    double draw(Random random, int cloud);
  }

  Data(Element element) {
    this.element = element;
  }

  float[][] points(int count, int dimensions, long seed) {
    Random random = new Random(seed);
    float[][] points = new float[count][dimensions];
    for (float[] point : points) {
      int cloud = random.nextInt(8);
      for (int i = 0; i < dimensions; i++) {
        point[i] = (float) element.draw(random, cloud);
      }
    }
    return points;
  }

  static Centroids firstOf(float[][] points, int count) {
    return new Centroids(Arrays.stream(points, 0, count).map(Centroids::widen).toList());
  }

  static Points.View view(float[][] points, int from, int to) {
    return new Points.View() {
      @Override
      public int dimensions() {
        return points[0].length;
      }

      @Override
      public long first() {
        return from;
      }

      @Override
      public int size() {
        return to - from;
      }

      @Override
      public void forEach(Points.Visitor visitor) {
        for (int number = from; number < to; number++) {
          visitor.visit(number, points[number], 0);
        }
      }
    };
  }
}
