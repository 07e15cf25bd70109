package tessera.jobs.kmeans;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tessera.api.Codec;

/**
 * A row of doubles, copied in bulk. It takes half the room if all are floats, as one point's are.
 */
enum RowCodec implements Codec<double[]> {
  INSTANCE;

  @Override
  public void write(double[] row, DataOutput out) throws IOException {
    boolean narrow = areFloats(row);
    ByteBuffer bytes = roomFor(row.length, narrow);
    if (narrow) {
      bytes.asFloatBuffer().put(Centroids.narrow(row));
    } else {
      bytes.asDoubleBuffer().put(row);
    }
    out.writeInt(row.length);
    out.writeBoolean(narrow);
    out.write(bytes.array());
  }

  @Override
  public double[] read(DataInput in) throws IOException {
    int length = in.readInt();
    boolean narrow = in.readBoolean();
    ByteBuffer bytes = roomFor(length, narrow);
    in.readFully(bytes.array());
    if (narrow) {
      float[] row = new float[length];
      bytes.asFloatBuffer().get(row);
      return Centroids.widen(row);
    }
    double[] row = new double[length];
    bytes.asDoubleBuffer().get(row);
    return row;
  }

  private static boolean areFloats(double[] row) {
    for (double value : row) {
      if ((float) value != value) {
        return false;
      }
    }
    return true;
  }

  private static ByteBuffer roomFor(int length, boolean narrow) {
    return ByteBuffer.allocate(length * (narrow ? Float.BYTES : Double.BYTES))
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
