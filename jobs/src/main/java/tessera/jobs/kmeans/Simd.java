package tessera.jobs.kmeans;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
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
  private static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
  private static final VectorSpecies<Short> SHORTS = SHAPE.withLanes(short.class);
  private static final VectorSpecies<Float> HALF_FLOATS =
      VectorShape.forBitSize(SHAPE.vectorBitSize() / 2).withLanes(float.class);

  static final int FLOAT_LANES = FLOATS.length();
  static final int SHORT_LANES = SHORTS.length();

  /** A <em>key</em> is the bits of a floor, with one of so many columns in place of the lowest. */
  static final int COLUMNS = 256;

  private static final int[] COLUMN_NUMBERS = IntStream.range(0, COLUMNS).toArray();

  /** The key of a column that needs no more attention. */
  static final int TRIED = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

  /** A window on this raises one key to {@link #TRIED}. */
  private static final int[] SKIPS =
      IntStream.rangeClosed(-COLUMNS, COLUMNS)
          .map(at -> at == 0 ? TRIED : Integer.MIN_VALUE)
          .toArray();

  /** Adding this rounds a small float to an integer, and leaves that in the low bits. */
  private static final float ROUNDER = 0x1.8p23f;

  /** Six rows by two registers is twelve sums, which leaves room in sixteen registers. */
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
    return total(lanes);
  }

  /** The same for a centroid of floats. */
  static double squaredDistance(float[] values, int offset, float[] centroid, double[] lanes) {
    int whole = centroid.length & -DISTANCE_LANES;
    for (int lane = 0; lane < DISTANCE_LANES; lane += DOUBLES.length()) {
      DoubleVector sum = DoubleVector.zero(DOUBLES);
      for (int i = lane; i < whole; i += DISTANCE_LANES) {
        DoubleVector point =
            (DoubleVector)
                FloatVector.fromArray(HALF_FLOATS, values, offset + i)
                    .convertShape(VectorOperators.F2D, DOUBLES, 0);
        DoubleVector other =
            (DoubleVector)
                FloatVector.fromArray(HALF_FLOATS, centroid, i)
                    .convertShape(VectorOperators.F2D, DOUBLES, 0);
        DoubleVector difference = point.sub(other);
        sum = sum.add(difference.mul(difference));
      }
      sum.intoArray(lanes, lane);
    }
    for (int i = whole; i < centroid.length; i++) {
      double difference = values[offset + i] - (double) centroid[i];
      lanes[i - whole] += difference * difference;
    }
    return total(lanes);
  }

  private static double total(double[] lanes) {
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

  /** Stores the dot products of six chosen rows with a panel's columns. */
  static void multiplyFloats(
      float[][] rows, int[] chosen, int at, float[] panel, float[][] into, int slot, int column) {
    float[] row0 = rows[chosen[at]];
    float[] row1 = rows[chosen[at + 1]];
    float[] row2 = rows[chosen[at + 2]];
    float[] row3 = rows[chosen[at + 3]];
    float[] row4 = rows[chosen[at + 4]];
    float[] row5 = rows[chosen[at + 5]];
    FloatVector left0 = FloatVector.zero(FLOATS);
    FloatVector right0 = FloatVector.zero(FLOATS);
    FloatVector left1 = FloatVector.zero(FLOATS);
    FloatVector right1 = FloatVector.zero(FLOATS);
    FloatVector left2 = FloatVector.zero(FLOATS);
    FloatVector right2 = FloatVector.zero(FLOATS);
    FloatVector left3 = FloatVector.zero(FLOATS);
    FloatVector right3 = FloatVector.zero(FLOATS);
    FloatVector left4 = FloatVector.zero(FLOATS);
    FloatVector right4 = FloatVector.zero(FLOATS);
    FloatVector left5 = FloatVector.zero(FLOATS);
    FloatVector right5 = FloatVector.zero(FLOATS);
    for (int i = 0; i < row0.length; i++) {
      FloatVector a = FloatVector.fromArray(FLOATS, panel, i * 2 * FLOAT_LANES);
      FloatVector b = FloatVector.fromArray(FLOATS, panel, i * 2 * FLOAT_LANES + FLOAT_LANES);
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
    left0.intoArray(into[slot], column);
    right0.intoArray(into[slot], column + FLOAT_LANES);
    left1.intoArray(into[slot + 1], column);
    right1.intoArray(into[slot + 1], column + FLOAT_LANES);
    left2.intoArray(into[slot + 2], column);
    right2.intoArray(into[slot + 2], column + FLOAT_LANES);
    left3.intoArray(into[slot + 3], column);
    right3.intoArray(into[slot + 3], column + FLOAT_LANES);
    left4.intoArray(into[slot + 4], column);
    right4.intoArray(into[slot + 4], column + FLOAT_LANES);
    left5.intoArray(into[slot + 5], column);
    right5.intoArray(into[slot + 5], column + FLOAT_LANES);
  }

  /** The same modulo 2^16, for twice the columns. A row has each value in both halves of an int. */
  static void multiplyShorts(
      int[][] rows, int[] chosen, int at, short[] panel, short[][] into, int slot, int column) {
    int[] row0 = rows[chosen[at]];
    int[] row1 = rows[chosen[at + 1]];
    int[] row2 = rows[chosen[at + 2]];
    int[] row3 = rows[chosen[at + 3]];
    int[] row4 = rows[chosen[at + 4]];
    int[] row5 = rows[chosen[at + 5]];
    ShortVector left0 = ShortVector.zero(SHORTS);
    ShortVector right0 = ShortVector.zero(SHORTS);
    ShortVector left1 = ShortVector.zero(SHORTS);
    ShortVector right1 = ShortVector.zero(SHORTS);
    ShortVector left2 = ShortVector.zero(SHORTS);
    ShortVector right2 = ShortVector.zero(SHORTS);
    ShortVector left3 = ShortVector.zero(SHORTS);
    ShortVector right3 = ShortVector.zero(SHORTS);
    ShortVector left4 = ShortVector.zero(SHORTS);
    ShortVector right4 = ShortVector.zero(SHORTS);
    ShortVector left5 = ShortVector.zero(SHORTS);
    ShortVector right5 = ShortVector.zero(SHORTS);
    for (int i = 0; i < row0.length; i++) {
      ShortVector a = ShortVector.fromArray(SHORTS, panel, i * 2 * SHORT_LANES);
      ShortVector b = ShortVector.fromArray(SHORTS, panel, i * 2 * SHORT_LANES + SHORT_LANES);
      ShortVector x = IntVector.broadcast(INTS, row0[i]).reinterpretAsShorts();
      left0 = a.mul(x).add(left0);
      right0 = b.mul(x).add(right0);
      x = IntVector.broadcast(INTS, row1[i]).reinterpretAsShorts();
      left1 = a.mul(x).add(left1);
      right1 = b.mul(x).add(right1);
      x = IntVector.broadcast(INTS, row2[i]).reinterpretAsShorts();
      left2 = a.mul(x).add(left2);
      right2 = b.mul(x).add(right2);
      x = IntVector.broadcast(INTS, row3[i]).reinterpretAsShorts();
      left3 = a.mul(x).add(left3);
      right3 = b.mul(x).add(right3);
      x = IntVector.broadcast(INTS, row4[i]).reinterpretAsShorts();
      left4 = a.mul(x).add(left4);
      right4 = b.mul(x).add(right4);
      x = IntVector.broadcast(INTS, row5[i]).reinterpretAsShorts();
      left5 = a.mul(x).add(left5);
      right5 = b.mul(x).add(right5);
    }
    left0.intoArray(into[slot], column);
    right0.intoArray(into[slot], column + SHORT_LANES);
    left1.intoArray(into[slot + 1], column);
    right1.intoArray(into[slot + 1], column + SHORT_LANES);
    left2.intoArray(into[slot + 2], column);
    right2.intoArray(into[slot + 2], column + SHORT_LANES);
    left3.intoArray(into[slot + 3], column);
    right3.intoArray(into[slot + 3], column + SHORT_LANES);
    left4.intoArray(into[slot + 4], column);
    right4.intoArray(into[slot + 4], column + SHORT_LANES);
    left5.intoArray(into[slot + 5], column);
    right5.intoArray(into[slot + 5], column + SHORT_LANES);
  }

  /** Roughly. */
  static float squaredLength(float[] values, int from, int count) {
    FloatVector sum = FloatVector.zero(FLOATS);
    int whole = FLOATS.loopBound(count);
    for (int i = 0; i < whole; i += FLOAT_LANES) {
      FloatVector value = FloatVector.fromArray(FLOATS, values, from + i);
      sum = value.fma(value, sum);
    }
    float total = sum.reduceLanes(VectorOperators.ADD);
    for (int i = whole; i < count; i++) {
      total += values[from + i] * values[from + i];
    }
    return total;
  }

  /**
   * Scales and rounds values to fill a row for {@link #multiplyShorts}. Returns the squared error.
   */
  static float quantize(float[] values, int from, float scale, int[] row) {
    FloatVector sum = FloatVector.zero(FLOATS);
    int whole = FLOATS.loopBound(row.length);
    for (int i = 0; i < whole; i += FLOAT_LANES) {
      FloatVector scaled = FloatVector.fromArray(FLOATS, values, from + i).mul(scale);
      FloatVector rounded = scaled.add(ROUNDER);
      IntVector bits = rounded.reinterpretAsInts();
      bits.and(0xffff).or(bits.lanewise(VectorOperators.LSHL, Short.SIZE)).intoArray(row, i);
      FloatVector error = scaled.sub(rounded.sub(ROUNDER));
      sum = error.fma(error, sum);
    }
    float total = sum.reduceLanes(VectorOperators.ADD);
    for (int i = whole; i < row.length; i++) {
      float scaled = values[from + i] * scale;
      int rounded = Math.round(scaled);
      row[i] = (rounded & 0xffff) | (rounded << Short.SIZE);
      total += (scaled - rounded) * (scaled - rounded);
    }
    return total;
  }

  /** Adds shorts to the totals: first the even lanes of each register, and then the odd ones. */
  static void widen(short[] values, int count, float[] totals) {
    for (int i = 0; i < count; i += SHORT_LANES) {
      IntVector pairs = ShortVector.fromArray(SHORTS, values, i).reinterpretAsInts();
      IntVector even =
          pairs
              .lanewise(VectorOperators.LSHL, Short.SIZE)
              .lanewise(VectorOperators.ASHR, Short.SIZE);
      IntVector odd = pairs.lanewise(VectorOperators.ASHR, Short.SIZE);
      FloatVector.fromArray(FLOATS, totals, i)
          .add(even.convert(VectorOperators.I2F, 0))
          .intoArray(totals, i);
      FloatVector.fromArray(FLOATS, totals, i + FLOAT_LANES)
          .add(odd.convert(VectorOperators.I2F, 0))
          .intoArray(totals, i + FLOAT_LANES);
    }
  }

  /**
   * Turns a point's products into the keys of its floors, clears them, and returns the lowest key.
   * The skipped column, which may be -1, is {@link #TRIED}.
   */
  static int floors(
      float[] products,
      float term,
      float unit,
      float slack,
      float[] terms,
      float[] units,
      float[] slacks,
      int skipped,
      int[] keys) {
    IntVector lowest = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int i = 0; i < terms.length; i += FLOAT_LANES) {
      FloatVector product =
          FloatVector.fromArray(FLOATS, products, i).mul(FloatVector.fromArray(FLOATS, units, i));
      FloatVector floor =
          FloatVector.fromArray(FLOATS, terms, i)
              .add(term)
              .sub(product.mul(2 * unit))
              .sub(FloatVector.fromArray(FLOATS, slacks, i).mul(2 * slack));
      IntVector key =
          floor
              .reinterpretAsInts()
              .and(-COLUMNS)
              .or(IntVector.fromArray(INTS, COLUMN_NUMBERS, i))
              .max(IntVector.fromArray(INTS, SKIPS, COLUMNS - skipped + i));
      key.intoArray(keys, i);
      lowest = lowest.min(key);
      FloatVector.zero(FLOATS).intoArray(products, i);
    }
    return lowest.reduceLanes(VectorOperators.MIN);
  }

  /**
   * Marks a column as tried, and returns the key of the lowest floor, or else of any floor that is
   * negative.
   */
  static int lowest(int[] keys, int count, int tried) {
    IntVector lowest = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int i = 0; i < count; i += FLOAT_LANES) {
      IntVector key =
          IntVector.fromArray(INTS, keys, i)
              .max(IntVector.fromArray(INTS, SKIPS, COLUMNS - tried + i));
      key.intoArray(keys, i);
      lowest = lowest.min(key);
    }
    return lowest.reduceLanes(VectorOperators.MIN);
  }

  /** Stores a point times a sign. Adding zero removes negative zeros, which would encode apart. */
  static void toDoubles(float[] values, int offset, double sign, double[] into) {
    int whole = DOUBLES.loopBound(into.length);
    for (int i = 0; i < whole; i += DOUBLES.length()) {
      DoubleVector point =
          (DoubleVector)
              FloatVector.fromArray(HALF_FLOATS, values, offset + i)
                  .convertShape(VectorOperators.F2D, DOUBLES, 0);
      point.mul(sign).add(0.0).intoArray(into, i);
    }
    for (int i = whole; i < into.length; i++) {
      into[i] = values[offset + i] * sign + 0.0;
    }
  }

  /** Adds terms to sums, leaves in each term what was rounded off, and says whether nothing was. */
  static boolean twoSum(double[] sums, double[] terms) {
    DoubleVector squares = DoubleVector.zero(DOUBLES);
    int whole = DOUBLES.loopBound(sums.length);
    for (int i = 0; i < whole; i += DOUBLES.length()) {
      DoubleVector before = DoubleVector.fromArray(DOUBLES, sums, i);
      DoubleVector term = DoubleVector.fromArray(DOUBLES, terms, i);
      DoubleVector sum = before.add(term);
      DoubleVector added = sum.sub(before);
      DoubleVector error = before.sub(sum.sub(added)).add(term.sub(added));
      sum.intoArray(sums, i);
      error.intoArray(terms, i);
      // Sums of floats are multiples of 2^-149, so no square underflows.
      squares = squares.add(error.mul(error));
    }
    double total = squares.reduceLanes(VectorOperators.ADD);
    for (int i = whole; i < sums.length; i++) {
      double sum = sums[i] + terms[i];
      double added = sum - sums[i];
      terms[i] = (sums[i] - (sum - added)) + (terms[i] - added);
      sums[i] = sum;
      total += terms[i] * terms[i];
    }
    return total == 0;
  }
}
