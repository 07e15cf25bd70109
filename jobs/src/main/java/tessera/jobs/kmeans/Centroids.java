package tessera.jobs.kmeans;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;

/** One or more centroids in order. Nobody changes their arrays. */
final class Centroids {
  /** For centroids that are points of the input. */
  static final Codec<Centroids> FLOAT_CODEC =
      Codec.listOf(Codec.FLOATS.<Centroid>as(Centroid.Floats::new, Centroid::floats))
          .as(rows -> new Centroids(rows.stream()), centroids -> List.of(centroids.rows));

  private final Centroid[] rows;
  private @Nullable DistanceBounds bounds;
  private final SharedWork grouping = new SharedWork();
  private volatile @Nullable Groups groups;

  Centroids(List<double[]> rows) {
    this(rows.stream().map(Centroid::of));
  }

  Centroids(Stream<Centroid> rows) {
    this.rows = rows.toArray(Centroid[]::new);
  }

  int count() {
    return rows.length;
  }

  int dimensions() {
    return rows[0].length();
  }

  Centroid row(int index) {
    return rows[index];
  }

  /** Those from an index up to another. */
  Centroids range(int from, int to) {
    return new Centroids(Arrays.stream(rows, from, to));
  }

  /** It may be a copy. */
  double[] get(int index) {
    return rows[index].doubles();
  }

  /** Built on first use, and shared by all of a worker's kernels. */
  synchronized DistanceBounds bounds() {
    if (bounds == null) {
      if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) {
        throw new IllegalStateException(
            "k-means needs the Vector API: start this JVM with --add-modules=jdk.incubator.vector");
      }
      bounds = new DistanceBounds(this, List.of(IntStream.range(0, count()).toArray()));
    }
    return bounds;
  }

  /** Likewise. */
  Groups groups() {
    Groups known = groups;
    if (known == null) {
      known = Groups.of(this, grouping);
      groups = known;
    }
    return known;
  }

  /** Some of the centroids, in the format of a file. */
  byte[] toFvecs(int from, int to) {
    ByteBuffer bytes =
        ByteBuffer.allocate((to - from) * (Integer.BYTES + dimensions() * Float.BYTES));
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    for (int index = from; index < to; index++) {
      bytes.putInt(dimensions());
      for (float value : rows[index].floats()) {
        bytes.putFloat(value);
      }
    }
    return bytes.array();
  }

  static double distance(double[] one, double[] other) {
    double squared = 0;
    for (int i = 0; i < one.length; i++) {
      squared += (one[i] - other[i]) * (one[i] - other[i]);
    }
    return Math.sqrt(squared);
  }

  static double[] widen(float[] values) {
    double[] wide = new double[values.length];
    for (int i = 0; i < values.length; i++) {
      wide[i] = values[i];
    }
    return wide;
  }

  static float[] narrow(double[] values) {
    float[] narrow = new float[values.length];
    for (int i = 0; i < values.length; i++) {
      narrow[i] = (float) values[i];
    }
    return narrow;
  }
}
