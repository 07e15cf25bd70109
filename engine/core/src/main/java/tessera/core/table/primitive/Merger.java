package tessera.core.table.primitive;

import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Merge;

/**
 * A merge, on the 64 bits that a value is stored and sent as. Longs are their own bits. An exact
 * sum's are fixed point, and those of a least or greatest double are ordered as signed longs, so
 * most merges of doubles are merges of longs. Floats and ints lie in pairs, the first in the lower
 * half.
 */
public final class Merger {
  /** What {@link #apply} does, for loops that want to choose once. */
  public enum Kind {
    ADD,
    MIN,
    MAX,
    ADD_DOUBLES,
    ADD_FLOATS,
    ADD_INTS,
    CUSTOM
  }

  /** What the halves of the bits are, if they are two numbers. */
  enum Pairs {
    NONE,
    FLOATS,
    INTS
  }

  /** An exact sum's unit is 2^-60 of its bound: twice the bound, held and sent, still fits. */
  private static final int EXACT_BITS = 60;

  private final String name;
  private final Kind kind;
  private final long identity;
  private final LongBinaryOperator operator;
  private final double bound;
  private final double scale;
  private final double unit;
  private final double limit;

  /** Whether values are the raw bits of doubles, which are not ordered as longs are. */
  private final boolean rawDoubles;

  private final Pairs pairs;

  private volatile @Nullable ArithmeticException refusal;

  private Merger(String name, Kind kind, long identity, LongBinaryOperator operator, Object merge) {
    rawDoubles = kind == Kind.ADD_DOUBLES || merge instanceof Merge.CustomDoubles;
    bound = merge instanceof Merge.ExactSum exact ? exact.bound() : 0;
    pairs = merge instanceof Pairs halves ? halves : Pairs.NONE;
    this.name = name;
    this.kind = kind;
    this.identity = identity;
    this.operator = operator;
    scale =
        bound == 0 ? 0 : Math.scalb(1.0, EXACT_BITS - 1 - Math.getExponent(Math.nextDown(bound)));
    unit = 1 / scale;
    limit = Math.rint(2 * bound * scale);
  }

  /** The name, of a table or an aggregate, is for errors. */
  public static Merger ofLongs(String name, Merge.OfLongs merge) {
    return switch (merge) {
      case Merge.Basic.SUM -> new Merger(name, Kind.ADD, 0, Long::sum, merge);
      case Merge.Basic.MIN -> new Merger(name, Kind.MIN, Long.MAX_VALUE, Math::min, merge);
      case Merge.Basic.MAX -> new Merger(name, Kind.MAX, Long.MIN_VALUE, Math::max, merge);
      case Merge.CustomLongs custom ->
          new Merger(name, Kind.CUSTOM, custom.identity(), custom.operator(), merge);
    };
  }

  /** The name, of a table or an aggregate, is for errors. */
  public static Merger ofDoubles(String name, Merge.OfDoubles merge) {
    return switch (merge) {
      case Merge.Basic.SUM -> new Merger(name, Kind.ADD_DOUBLES, 0, Merger::addDoubles, merge);
      case Merge.Basic.MIN ->
          new Merger(name, Kind.MIN, ordered(raw(Double.POSITIVE_INFINITY)), Math::min, merge);
      case Merge.Basic.MAX ->
          new Merger(name, Kind.MAX, ordered(raw(Double.NEGATIVE_INFINITY)), Math::max, merge);
      case Merge.ExactSum _ -> new Merger(name, Kind.ADD, 0, Long::sum, merge);
      case Merge.CustomDoubles custom ->
          new Merger(
              name,
              Kind.CUSTOM,
              raw(custom.identity()),
              (a, b) -> raw(custom.operator().applyAsDouble(cooked(a), cooked(b))),
              merge);
    };
  }

  static Merger ofFloats(String name, Merge.Basic merge) {
    return switch (merge) {
      case SUM -> inPairs(name, Kind.ADD_FLOATS, 0, Float::sum);
      case MIN -> inPairs(name, Kind.CUSTOM, Float.POSITIVE_INFINITY, Math::min);
      case MAX -> inPairs(name, Kind.CUSTOM, Float.NEGATIVE_INFINITY, Math::max);
    };
  }

  static Merger ofInts(String name, Merge.Basic merge) {
    return switch (merge) {
      case SUM -> inPairs(name, Kind.ADD_INTS, 0, Integer::sum, Pairs.INTS);
      case MIN -> inPairs(name, Kind.CUSTOM, Integer.MAX_VALUE, Math::min, Pairs.INTS);
      case MAX -> inPairs(name, Kind.CUSTOM, Integer.MIN_VALUE, Math::max, Pairs.INTS);
    };
  }

  private interface FloatOperator {
    float apply(float one, float other);
  }

  private static Merger inPairs(String name, Kind kind, float identity, FloatOperator each) {
    IntBinaryOperator onBits =
        (a, b) ->
            Float.floatToIntBits(each.apply(Float.intBitsToFloat(a), Float.intBitsToFloat(b)));
    return inPairs(name, kind, Float.floatToIntBits(identity), onBits, Pairs.FLOATS);
  }

  private static Merger inPairs(
      String name, Kind kind, int identity, IntBinaryOperator each, Pairs pairs) {
    LongBinaryOperator both =
        (a, b) -> pair(each.applyAsInt((int) a, (int) b), each.applyAsInt(upper(a), upper(b)));
    return new Merger(name, kind, pair(identity, identity), both, pairs);
  }

  static long pair(int lower, int upper) {
    return ((long) upper << Integer.SIZE) | Integer.toUnsignedLong(lower);
  }

  private static int upper(long bits) {
    return (int) (bits >> Integer.SIZE);
  }

  /** Whether the bits are two floats or two ints. */
  public boolean hasPairs() {
    return pairs != Pairs.NONE;
  }

  /** The update that an edge makes of a pair of floats, or else of the raw bits of a double. */
  long weigh(long value, double weight) {
    return hasPairs()
        ? pair(times((int) value, weight), times(upper(value), weight))
        : toBits(cooked(value) * weight);
  }

  private static int times(int floatBits, double weight) {
    return Float.floatToIntBits((float) (Float.intBitsToFloat(floatBits) * weight));
  }

  public Kind kind() {
    return kind;
  }

  public long identity() {
    return identity;
  }

  public long apply(long bits, long other) {
    if (kind == Kind.ADD) {
      return bits + other;
    } else if (kind == Kind.MIN) {
      return Math.min(bits, other);
    } else if (kind == Kind.MAX) {
      return Math.max(bits, other);
    }
    return kind == Kind.ADD_DOUBLES ? addDoubles(bits, other) : operator.applyAsLong(bits, other);
  }

  /** Merges some elements into as many of another array. */
  public void mergeInto(long[] into, int at, long[] others, int from, int count) {
    for (int i = 0; i < count; i++) {
      into[at + i] = apply(into[at + i], others[from + i]);
    }
  }

  /** Compares the numbers that two values stand for. */
  public int compare(long bits, long other) {
    return Long.compare(rank(bits), rank(other));
  }

  private long rank(long bits) {
    if (!hasPairs()) {
      return rawDoubles ? ordered(bits) : bits;
    }
    return pair(rankOfHalf(upper(bits)) ^ Integer.MIN_VALUE, rankOfHalf((int) bits));
  }

  private int rankOfHalf(int bits) {
    return pairs == Pairs.INTS ? bits : bits ^ ((bits >> 31) >>> 1);
  }

  /** The bits of an update to a merge of doubles. Throws if an exact sum cannot take it. */
  public long toBits(double value) {
    if (rawDoubles) {
      return raw(value);
    }
    if (isExact()) {
      double units = Math.rint(value * scale);
      if (!(Math.abs(units) <= limit)) {
        throw refuse(value);
      }
      return (long) units;
    }

    // As with Math.min and Math.max, NaN beats everything.
    return Double.isNaN(value)
        ? (kind == Kind.MIN ? Long.MIN_VALUE : Long.MAX_VALUE)
        : ordered(raw(value));
  }

  public double toDouble(long bits) {
    if (isExact()) {
      return bits * unit;
    }
    return cooked(kind == Kind.MIN || kind == Kind.MAX ? ordered(bits) : bits);
  }

  /** Whether this is an exact sum, whose senders must total the magnitudes of their bits. */
  public boolean isExact() {
    return scale != 0;
  }

  /** Whether a value, or a total of magnitudes, is more than an exact sum may reach. */
  public boolean exceeds(long bits) {
    return isExact() && (bits > (long) limit || bits < -(long) limit);
  }

  /** What an update counts towards the bound of an exact sum: its largest element. */
  public long magnitudeOf(long[] bits, int from, int count) {
    long largest = 0;
    for (int i = 0; isExact() && i < count; i++) {
      largest = Math.max(largest, Math.abs(bits[from + i]));
    }
    return largest;
  }

  /** Throws if a round's total of magnitudes is past the bound. */
  public void check(long magnitude) {
    if (exceeds(magnitude)) {
      throw pastBound(
          "went past twice that; raise the bound, which must cover the sum of the absolute values"
              + " of a round's updates to all keys");
    }
  }

  /** Adds two magnitudes. It sticks at the greatest long, so the order cannot matter. */
  public static long addMagnitudes(long magnitude, long other) {
    long sum = magnitude + other;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }

  /** Throws if {@link #toBits} ever has, since a kernel may have caught that. */
  public void checkNoneRefused() {
    ArithmeticException thrown = refusal;
    if (thrown != null) {
      throw thrown;
    }
  }

  private ArithmeticException refuse(double value) {
    ArithmeticException thrown = pastBound("was sent " + value);
    refusal = thrown;
    return thrown;
  }

  private ArithmeticException pastBound(String what) {
    return new ArithmeticException(
        "\"" + name + "\" is an exact sum with the bound " + bound + ", and " + what);
  }

  private static long addDoubles(long bits, long other) {
    return raw(cooked(bits) + cooked(other));
  }

  /** Its own inverse. */
  private static long ordered(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  private static long raw(double value) {
    return Double.doubleToRawLongBits(value);
  }

  private static double cooked(long bits) {
    return Double.longBitsToDouble(bits);
  }
}
