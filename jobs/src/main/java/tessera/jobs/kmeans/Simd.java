package tessera.jobs.kmeans;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The hot loops. None takes or returns a SIMD vector: one that crosses a call which the compiler
 * does not inline is allocated on the heap.
 */
final class Simd {
  private static final VectorShape SHAPE =
      VectorShape.forBitSize(Math.min(512, VectorShape.preferredShape().vectorBitSize()));
  private static final VectorSpecies<Float> FLOATS = SHAPE.withLanes(float.class);
  private static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);
  private static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
  private static final VectorSpecies<Float> HALF_FLOATS =
      VectorShape.forBitSize(SHAPE.vectorBitSize() / 2).withLanes(float.class);

  static final int FLOAT_LANES = FLOATS.length();

  /** Six rows by two panels is twelve sums, which leaves room in sixteen registers. */
  static final int TILE_ROWS = 6;

  /** How many partial sums a distance has, on every processor. */
  static final int DISTANCE_LANES = 8;

  private Simd() {}

  /**
   * The distance that decides, in doubles. Element i goes to partial sum i mod 8, and those are
   * added in a fixed tree, so the bits do not depend on how wide the processor is.
   */
  static double squaredDistance(float[] values, int offset, double[] centroid, double[] lanes) {
    int whole = centroid.length & -DISTANCE_LANES;
    for (int lane = 0; lane < DISTANCE_LANES; lane += DOUBLES.length()) {
      DoubleVector sum = DoubleVector.zero(DOUBLES);
      for (int i = lane; i < whole; i += DISTANCE_LANES) {
        DoubleVector point =
            (DoubleVector)
                FloatVector.fromArray(HALF_FLOATS, values, offset + i)
                    .convertShape(VectorOperators.F2D, DOUBLES, 0);
        DoubleVector difference = point.sub(DoubleVector.fromArray(DOUBLES, centroid, i));
        sum = sum.add(difference.mul(difference));
      }
      sum.intoArray(lanes, lane);
    }
    for (int i = whole; i < centroid.length; i++) {
      double difference = values[offset + i] - centroid[i];
      lanes[i - whole] += difference * difference;
    }
    return ((lanes[0] + lanes[1]) + (lanes[2] + lanes[3]))
        + ((lanes[4] + lanes[5]) + (lanes[6] + lanes[7]));
  }

  /** Stores the point less the centre, and returns the squared length of that, roughly. */
  static float subtractAndSquare(float[] values, int offset, float[] centre, float[] into) {
    FloatVector sum = FloatVector.zero(FLOATS);
    int whole = FLOATS.loopBound(centre.length);
    for (int i = 0; i < whole; i += FLOAT_LANES) {
      FloatVector difference =
          FloatVector.fromArray(FLOATS, values, offset + i)
              .sub(FloatVector.fromArray(FLOATS, centre, i));
      difference.intoArray(into, i);
      sum = difference.fma(difference, sum);
    }
    float total = sum.reduceLanes(VectorOperators.ADD);
    for (int i = whole; i < centre.length; i++) {
      into[i] = values[offset + i] - centre[i];
      total += into[i] * into[i];
    }
    return total;
  }

  /** For six chosen rows and the columns of two panels, stores both terms plus the dot product. */
  static void multiplyTile(
      float[][] rows,
      float[] rowTerms,
      int[] chosen,
      int at,
      float[][] panels,
      float[] columnTerms,
      int panel,
      float[][] into) {
    float[] row0 = rows[chosen[at]];
    float[] row1 = rows[chosen[at + 1]];
    float[] row2 = rows[chosen[at + 2]];
    float[] row3 = rows[chosen[at + 3]];
    float[] row4 = rows[chosen[at + 4]];
    float[] row5 = rows[chosen[at + 5]];
    float[] left = panels[panel];
    float[] right = panels[panel + 1];
    int column = panel * FLOAT_LANES;
    FloatVector leftTerms = FloatVector.fromArray(FLOATS, columnTerms, column);
    FloatVector rightTerms = FloatVector.fromArray(FLOATS, columnTerms, column + FLOAT_LANES);
    FloatVector left0 = leftTerms.add(rowTerms[chosen[at]]);
    FloatVector right0 = rightTerms.add(rowTerms[chosen[at]]);
    FloatVector left1 = leftTerms.add(rowTerms[chosen[at + 1]]);
    FloatVector right1 = rightTerms.add(rowTerms[chosen[at + 1]]);
    FloatVector left2 = leftTerms.add(rowTerms[chosen[at + 2]]);
    FloatVector right2 = rightTerms.add(rowTerms[chosen[at + 2]]);
    FloatVector left3 = leftTerms.add(rowTerms[chosen[at + 3]]);
    FloatVector right3 = rightTerms.add(rowTerms[chosen[at + 3]]);
    FloatVector left4 = leftTerms.add(rowTerms[chosen[at + 4]]);
    FloatVector right4 = rightTerms.add(rowTerms[chosen[at + 4]]);
    FloatVector left5 = leftTerms.add(rowTerms[chosen[at + 5]]);
    FloatVector right5 = rightTerms.add(rowTerms[chosen[at + 5]]);
    for (int i = 0; i < row0.length; i++) {
      FloatVector a = FloatVector.fromArray(FLOATS, left, i * FLOAT_LANES);
      FloatVector b = FloatVector.fromArray(FLOATS, right, i * FLOAT_LANES);
      FloatVector x = FloatVector.broadcast(FLOATS, row0[i]);
      left0 = a.fma(x, left0);
      right0 = b.fma(x, right0);
      x = FloatVector.broadcast(FLOATS, row1[i]);
      left1 = a.fma(x, left1);
      right1 = b.fma(x, right1);
      x = FloatVector.broadcast(FLOATS, row2[i]);
      left2 = a.fma(x, left2);
      right2 = b.fma(x, right2);
      x = FloatVector.broadcast(FLOATS, row3[i]);
      left3 = a.fma(x, left3);
      right3 = b.fma(x, right3);
      x = FloatVector.broadcast(FLOATS, row4[i]);
      left4 = a.fma(x, left4);
      right4 = b.fma(x, right4);
      x = FloatVector.broadcast(FLOATS, row5[i]);
      left5 = a.fma(x, left5);
      right5 = b.fma(x, right5);
    }
    left0.intoArray(into[chosen[at]], column);
    right0.intoArray(into[chosen[at]], column + FLOAT_LANES);
    left1.intoArray(into[chosen[at + 1]], column);
    right1.intoArray(into[chosen[at + 1]], column + FLOAT_LANES);
    left2.intoArray(into[chosen[at + 2]], column);
    right2.intoArray(into[chosen[at + 2]], column + FLOAT_LANES);
    left3.intoArray(into[chosen[at + 3]], column);
    right3.intoArray(into[chosen[at + 3]], column + FLOAT_LANES);
    left4.intoArray(into[chosen[at + 4]], column);
    right4.intoArray(into[chosen[at + 4]], column + FLOAT_LANES);
    left5.intoArray(into[chosen[at + 5]], column);
    right5.intoArray(into[chosen[at + 5]], column + FLOAT_LANES);
  }

  /** The lowest of some values, or else any of them that is negative: they are compared as ints. */
  static float lowest(float[] values, int start, int count) {
    IntVector lowest = FloatVector.fromArray(FLOATS, values, start).reinterpretAsInts();
    for (int i = FLOAT_LANES; i < count; i += FLOAT_LANES) {
      lowest = lowest.min(FloatVector.fromArray(FLOATS, values, start + i).reinterpretAsInts());
    }
    return Float.intBitsToFloat(lowest.reduceLanes(VectorOperators.MIN));
  }

  /**
   * Adds a point's limbs, or with a sign of -1 their opposites, to the totals from {@code start}.
   * Adding an anchor rounds a value to that limb's unit and leaves the count of units in the low
   * bits; the exact rest goes to the next limb.
   */
  static void addExactly(
      float[] values,
      int offset,
      int dimensions,
      double sign,
      double[] anchors,
      long[] totals,
      int start) {
    int whole = DOUBLES.loopBound(dimensions);
    for (int i = 0; i < whole; i += DOUBLES.length()) {
      DoubleVector rest =
          (DoubleVector)
              FloatVector.fromArray(HALF_FLOATS, values, offset + i)
                  .convertShape(VectorOperators.F2D, DOUBLES, 0);
      rest = rest.mul(sign);
      for (int at = i; at < anchors.length; at += dimensions) {
        DoubleVector anchor = DoubleVector.fromArray(DOUBLES, anchors, at);
        DoubleVector rounded = rest.add(anchor);
        LongVector.fromArray(LONGS, totals, start + at)
            .add(rounded.reinterpretAsLongs().sub(anchor.reinterpretAsLongs()))
            .intoArray(totals, start + at);
        rest = rest.sub(rounded.sub(anchor));
      }
    }
    for (int i = whole; i < dimensions; i++) {
      double rest = sign * values[offset + i];
      for (int at = i; at < anchors.length; at += dimensions) {
        double rounded = rest + anchors[at];
        totals[start + at] +=
            Double.doubleToRawLongBits(rounded) - Double.doubleToRawLongBits(anchors[at]);
        rest -= rounded - anchors[at];
      }
    }
  }
}
