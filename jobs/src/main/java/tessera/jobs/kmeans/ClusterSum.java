package tessera.jobs.kmeans;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Codec;

/**
 * The count and the exact sum of some points, of which some may be subtracted. The sum is that of a
 * few <em>layers</em> of doubles: what an addition to one rounds off goes to the next (Knuth's
 * two-sum). Most data needs one layer or two.
 *
 * <p>The layers depend on the order of the additions until they are <em>normalized</em>, which
 * makes each the nearest double to what the ones before it leave. They are only read in that form.
 */
final class ClusterSum {
  static final Codec<ClusterSum> CODEC = Codec.of(ClusterSum::write, ClusterSum::read);

  private final List<double[]> layers = new ArrayList<>(2);
  private long count;

  /** A sign of -1 undoes an addition to the last bit. The scratch has the length of a point. */
  void add(float[] values, int offset, int sign, double[] scratch) {
    Simd.toDoubles(values, offset, sign, scratch);
    absorb(scratch);
    count += sign;
  }

  ClusterSum merge(ClusterSum other) {
    other.layers.forEach(layer -> absorb(layer.clone()));
    count += other.count;
    return this;
  }

  long count() {
    return count;
  }

  /** Of a sum whose count is above zero. */
  double[] mean() {
    normalize();
    double[] mean = layers.getFirst().clone();
    for (int i = 0; i < mean.length; i++) {
      mean[i] /= (double) count;
    }
    return mean;
  }

  /** Changes its argument. */
  private void absorb(double[] rest) {
    for (double[] layer : layers) {
      if (Simd.twoSum(layer, rest)) {
        return;
      }
    }
    layers.add(rest.clone());
  }

  private void normalize() {
    if (layers.size() == 1) {
      return;
    }
    Simd.twoSum(layers.get(0), layers.get(1));
    for (double[] deep : layers.subList(2, layers.size())) {
      for (int i = 0; i < deep.length; i++) {
        if (deep[i] != 0) {
          normalizeSlowly(i);
        }
      }
    }
    while (layers.size() > 1 && isZero(layers.getLast())) {
      layers.removeLast();
    }
  }

  private void normalizeSlowly(int dimension) {
    BigDecimal rest = BigDecimal.ZERO;
    for (double[] layer : layers) {
      rest = rest.add(new BigDecimal(layer[dimension]));
    }
    for (double[] layer : layers) {
      layer[dimension] = rest.doubleValue();
      rest = rest.subtract(new BigDecimal(layer[dimension]));
    }
  }

  private static boolean isZero(double[] layer) {
    for (double value : layer) {
      if (value != 0) {
        return false;
      }
    }
    return true;
  }

  private void write(DataOutput out) throws IOException {
    normalize();
    out.writeLong(count);
    out.writeInt(layers.size());
    for (double[] layer : layers) {
      Centroid.CODEC.write(Centroid.of(layer), out);
    }
  }

  private static ClusterSum read(DataInput in) throws IOException {
    ClusterSum sum = new ClusterSum();
    sum.count = in.readLong();
    for (int left = in.readInt(); left > 0; left--) {
      sum.layers.add(Centroid.CODEC.read(in).doubles());
    }
    return sum;
  }
}
