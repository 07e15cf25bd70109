package tessera.graph.view;

import java.util.function.DoubleConsumer;
import java.util.function.ToDoubleFunction;
import tessera.core.table.primitive.Merger;
import tessera.graph.Graph;
import tessera.graph.layout.Vertices;

/**
 * The doubles that a kernel sends from some consecutive sources, on their way to a table's bits.
 */
final class SourceBatch {
  /**
   * Adding this to a double of less than 2^51 rounds it to a whole number, which the low bits of
   * the sum then hold. That is several times quicker than a cast.
   */
  private static final double ROUNDING = 0x1.8p52;

  private static final long ROUNDING_BITS = Double.doubleToRawLongBits(ROUNDING);

  /** Below this, rounding as above and adding up the results in floating point are both exact. */
  private static final double MAX_QUICK_UNITS = 0x1p50;

  private final Vertices vertices;
  private final Merger merger;

  /** The units of an exact sum in 1; for another merge, 1. */
  private final double scale;

  private final int[] sources;
  private final double[] sent;
  private final double[] outWeights;
  private int count;
  private long magnitude;

  SourceBatch(Vertices vertices, Merger merger, int capacity) {
    this.vertices = vertices;
    this.merger = merger;
    scale = merger.isExact() ? 1 / merger.toDouble(1) : 1;
    sources = new int[capacity];
    sent = new double[capacity];
    outWeights = new double[capacity];
  }

  /**
   * Computes the values of the sources among these vertices, and writes them to consecutive slots:
   * as the merge's bits, or as doubles if they are yet to be multiplied by weights. Returns how
   * many there are.
   */
  int evaluate(
      VertexCursor cursor,
      ToDoubleFunction<Graph.Vertex> value,
      int from,
      int to,
      long[] values,
      int firstSlot) {
    count = vertices.listSources(from, to, sources);
    evaluate(cursor, value);
    if (merger.isExact() && !vertices.hasWeights()) {
      double units = round(values, firstSlot);
      if (units < MAX_QUICK_UNITS) {
        magnitude = (long) units;
        return count;
      }
    }
    magnitude =
        vertices.hasWeights() ? copyChecked(values, firstSlot) : convertChecked(values, firstSlot);
    return count;
  }

  /** For an exact sum, the summed magnitudes of what the last batch's edges will carry. */
  long magnitude() {
    return magnitude;
  }

  /** Gives the {@link #magnitude} in two halves, as a double could not hold all of its bits. */
  void reportMagnitude(DoubleConsumer halves) {
    // One that is past the bound fails the job at the barrier, with the table's name.
    if (merger.isExact() && !merger.exceeds(magnitude)) {
      halves.accept(merger.toDouble(magnitude & -1L << Integer.SIZE));
      halves.accept(merger.toDouble(Integer.toUnsignedLong((int) magnitude)));
    }
  }

  /** A counted loop, out of which the compiler moves all that the kernel looks up. */
  private void evaluate(VertexCursor cursor, ToDoubleFunction<Graph.Vertex> value) {
    int firstPosition = count == 0 ? 0 : vertices.subset().positionOf(sources[0]);
    for (int i = 0; i < count; i++) {
      outWeights[i] = cursor.atSource(sources[i], firstPosition + i).outWeight();
      sent[i] = value.applyAsDouble(cursor);
    }
  }

  /**
   * Returns the summed magnitudes of what the edges will carry, in units, or NaN if a value is
   * that. What it writes to the slots is right only if they are small enough.
   */
  private double round(long[] values, int firstSlot) {
    double units = 0;
    for (int i = 0; i < count; i++) {
      double shifted = sent[i] * scale + ROUNDING;
      values[firstSlot + i] = Double.doubleToRawLongBits(shifted) - ROUNDING_BITS;
      units += Math.abs(shifted - ROUNDING) * outWeights[i];
    }
    return units;
  }

  private long convertChecked(long[] values, int first) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long bits = merger.toBits(sent[i]);
      long degree = (long) outWeights[i];
      values[first + i] = bits;
      sum = Merger.addMagnitudes(sum, magnitudeOf(bits, degree));
    }
    return sum;
  }

  /** That of so many equal updates to an exact sum, or the greatest long. */
  static long magnitudeOf(long bits, long degree) {
    long product = Math.abs(bits) * degree;
    return Math.multiplyHigh(Math.abs(bits), degree) != 0 || product < 0 ? Long.MAX_VALUE : product;
  }

  private long copyChecked(long[] values, int first) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      values[first + i] = Double.doubleToLongBits(sent[i]);
      sum = Merger.addMagnitudes(sum, Math.abs(merger.toBits(sent[i] * outWeights[i])));
    }
    return sum;
  }
}
