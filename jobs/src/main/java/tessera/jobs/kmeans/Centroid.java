package tessera.jobs.kmeans;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import tessera.api.Codec;

/**
 * A row of doubles that nobody changes. It takes half the room, in memory and encoded, if all are
 * floats, as one point's are. Both forms give the same distances.
 */
sealed interface Centroid {
  Codec<Centroid> CODEC = Codec.of(Centroid::write, Centroid::read);

  static Centroid of(double[] values) {
    for (double value : values) {
      if ((float) value != value) {
        return new Doubles(values);
      }
    }
    return new Floats(Centroids.narrow(values));
  }

  /** A copy of a point. */
  static Centroid of(float[] values, int offset, int dimensions) {
    return new Floats(Arrays.copyOfRange(values, offset, offset + dimensions));
  }

  int length();

  double[] doubles();

  /** Rounded, if need be. */
  float[] floats();

  /** See {@link Simd#squaredDistance}. */
  double squaredDistance(float[] point, int offset, double[] lanes);

  record Floats(float[] floats) implements Centroid {
    @Override
    public int length() {
      return floats.length;
    }

    @Override
    public double[] doubles() {
      return Centroids.widen(floats);
    }

    @Override
    public double squaredDistance(float[] point, int offset, double[] lanes) {
      return Simd.squaredDistance(point, offset, floats, lanes);
    }
  }

  record Doubles(double[] doubles) implements Centroid {
    @Override
    public int length() {
      return doubles.length;
    }

    @Override
    public float[] floats() {
      return Centroids.narrow(doubles);
    }

    @Override
    public double squaredDistance(float[] point, int offset, double[] lanes) {
      return Simd.squaredDistance(point, offset, doubles, lanes);
    }
  }

  private void write(DataOutput out) throws IOException {
    boolean narrow = this instanceof Floats;
    ByteBuffer bytes = roomFor(length(), narrow);
    if (narrow) {
      bytes.asFloatBuffer().put(floats());
    } else {
      bytes.asDoubleBuffer().put(doubles());
    }
    out.writeInt(length());
    out.writeBoolean(narrow);
    out.write(bytes.array());
  }

  private static Centroid read(DataInput in) throws IOException {
    int length = in.readInt();
    boolean narrow = in.readBoolean();
    ByteBuffer bytes = roomFor(length, narrow);
    in.readFully(bytes.array());
    if (narrow) {
      float[] row = new float[length];
      bytes.asFloatBuffer().get(row);
      return new Floats(row);
    }
    double[] row = new double[length];
    bytes.asDoubleBuffer().get(row);
    return new Doubles(row);
  }

  private static ByteBuffer roomFor(int length, boolean narrow) {
    return ByteBuffer.allocate(length * (narrow ? Float.BYTES : Double.BYTES))
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
