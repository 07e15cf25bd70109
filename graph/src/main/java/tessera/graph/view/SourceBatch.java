package tessera.graph.view;

import java.util.function.ToDoubleFunction;
import tessera.core.table.primitive.Fold;
import tessera.graph.Graph;
import tessera.graph.layout.Vertices;

/**
 * The doubles that a kernel sends from some consecutive sources, on their way to a table's bits.
 */
final class SourceBatch {
  private final Vertices vertices;
  private final double[] sent;
  private final double[] outWeights;
  private int count;

  /** The sum of the magnitudes that the edges will carry, in floating point. NaN if a value is. */
  private double roughMagnitude;

  SourceBatch(Vertices vertices, int capacity) {
    this.vertices = vertices;
    sent = new double[capacity];
    outWeights = new double[capacity];
  }

  /** Computes the values of the sources among these vertices, and returns how many there are. */
  int evaluate(VertexCursor cursor, ToDoubleFunction<Graph.Vertex> value, int from, int to) {
    int sources = 0;
    double magnitude = 0;
    for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
      for (long rest = vertices.withEdges(first, from, to); rest != 0; rest &= rest - 1) {
        int vertex = first + Long.numberOfTrailingZeros(rest);
        double outWeight = vertices.outWeight(vertex);
        double each = value.applyAsDouble(cursor.at(vertex));
        sent[sources] = each;
        outWeights[sources++] = outWeight;
        magnitude += Math.abs(each * outWeight);
      }
    }
    count = sources;
    roughMagnitude = magnitude;
    return sources;
  }

  /**
   * Writes the values to consecutive slots: as the merge's bits, or as doubles if they are yet to
   * be multiplied by weights. Returns the summed magnitudes of what the edges will carry, for an
   * exact sum.
   */
  long convert(Fold fold, long[] values, int firstSlot) {
    if (fold.isExact()) {
      double scale = 1 / fold.toDouble(1);
      double units = Math.rint(roughMagnitude * scale);
      // If the whole batch is within the bound, no value needs a check, and the loops vectorise.
      if (units < 0x1p62 && !fold.exceeds((long) units)) {
        return vertices.hasWeights()
            ? copyWithinBound(scale, values, firstSlot)
            : roundWithinBound(scale, values, firstSlot);
      }
    }
    return vertices.hasWeights()
        ? copyChecked(fold, values, firstSlot)
        : convertChecked(fold, values, firstSlot);
  }

  private long roundWithinBound(double scale, long[] values, int first) {
    for (int i = 0; i < count; i++) {
      values[first + i] = (long) Math.rint(sent[i] * scale);
    }
    long magnitude = 0;
    for (int i = 0; i < count; i++) {
      magnitude += Math.abs(values[first + i]) * (long) outWeights[i];
    }
    return magnitude;
  }

  private long copyWithinBound(double scale, long[] values, int first) {
    for (int i = 0; i < count; i++) {
      values[first + i] = Double.doubleToRawLongBits(sent[i]);
    }
    long magnitude = 0;
    for (int i = 0; i < count; i++) {
      magnitude += (long) Math.rint(Math.abs(sent[i] * outWeights[i]) * scale);
    }
    return magnitude;
  }

  private long convertChecked(Fold fold, long[] values, int first) {
    long magnitude = 0;
    for (int i = 0; i < count; i++) {
      long bits = fold.toBits(sent[i]);
      long degree = (long) outWeights[i];
      values[first + i] = bits;
      long product = Math.abs(bits) * degree;
      boolean overflows = Math.multiplyHigh(Math.abs(bits), degree) != 0 || product < 0;
      magnitude = Fold.addMagnitudes(magnitude, overflows ? Long.MAX_VALUE : product);
    }
    return magnitude;
  }

  private long copyChecked(Fold fold, long[] values, int first) {
    long magnitude = 0;
    for (int i = 0; i < count; i++) {
      values[first + i] = Double.doubleToLongBits(sent[i]);
      magnitude = Fold.addMagnitudes(magnitude, Math.abs(fold.toBits(sent[i] * outWeights[i])));
    }
    return magnitude;
  }
}
