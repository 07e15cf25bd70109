package tessera.graph.exchange;

import java.nio.ByteBuffer;

/**
 * Linear prediction (Makhoul, 1975) of one message's values from the three messages before it on
 * its route. As an iteration converges, its changes are a sum of ever fewer geometric series, which
 * the same three factors continue for all keys. Only the residuals travel. Both ends compute the
 * same floats, so a poor prediction costs bytes and nothing else.
 *
 * @param shift how many zero bits all of the values end in; residuals are without them
 */
public record Predictor(int shift, float last, float second, float third) {
  static final int BYTES = 1 + 3 * Float.BYTES;

  /** A shorter message would not repay the bytes of its factors. */
  static final int LEAST_VALUES = 16;

  /** The factors are fitted to so many of a message's values. */
  private static final int SAMPLES = 64;

  private static final int ORDER = 3;

  /** Errors below the root of this are those of rounding, and say nothing about the factors. */
  private static final double NOISE = 16;

  /** The second fit trusts no error below the root of this part of a key's size. */
  private static final double LEAST_ERROR = 1e-4;

  /** Keeps the equations solvable if a message is missing, or follows from the others. */
  private static final double RIDGE = 1e-9;

  /**
   * The messages that one route has carried, as floats.
   *
   * <p>Routes share large arrays, which a collector never copies.
   */
  public static final class History {
    private final int start;
    private final int count;
    private float[] last;
    private float[] second;
    private float[] third;
    private int messages;

    /** Empty, in a range of three arrays of zeros. */
    public History(float[][] arrays, int start, int count) {
      this.start = start;
      this.count = count;
      last = arrays[0];
      second = arrays[1];
      third = arrays[2];
    }

    /** How many it has seen. */
    int messages() {
      return messages;
    }

    /** The oldest message has been overwritten. */
    private void advance() {
      float[] newest = third;
      third = second;
      second = last;
      last = newest;
      messages++;
    }
  }

  /**
   * Replaces a message's values by their residuals, and adds them to the history. Sizes have a
   * heavy tail, so the factors are fitted by iteratively reweighted least squares, in two steps.
   */
  public static Predictor subtract(long[] values, int from, History history) {
    long union = 0;
    for (int i = from; i < from + history.count; i++) {
      union |= values[i];
    }
    int shift = Long.numberOfTrailingZeros(union) % Long.SIZE;
    double[] rough = fit(values, from, history, new double[ORDER], 1);
    double[] factors = fit(values, from, history, rough, LEAST_ERROR);
    Predictor predictor =
        new Predictor(
            shift,
            (float) Math.scalb(factors[0], -shift),
            (float) Math.scalb(factors[1], -shift),
            (float) Math.scalb(factors[2], -shift));
    int start = history.start;
    predictor.predict(history.last, history.second, history.third, start, start + history.count);
    predictor.subtract(values, from, history.third, start, history.count);
    history.advance();
    return predictor;
  }

  /** Turns residuals into values again, and adds those to the history. All must be read. */
  public Decoder adding(Decoder residuals, History history) {
    int[] next = {history.start};
    float[] predicted = history.third;
    predict(history.last, history.second, predicted, next[0], next[0] + history.count);
    history.advance();
    return (values, count) -> {
      residuals.next(values, count);
      add(values, predicted, next[0], count);
      next[0] += count;
    };
  }

  void write(ByteBuffer message) {
    message.put((byte) shift).putFloat(last).putFloat(second).putFloat(third);
  }

  static Predictor read(ByteBuffer message) {
    return new Predictor(message.get(), message.getFloat(), message.getFloat(), message.getFloat());
  }

  /** Overwrites the oldest values, in a loop that the compiler vectorises. */
  private void predict(float[] a, float[] b, float[] c, int from, int to) {
    for (int i = from; i < to; i++) {
      c[i] = last * a[i] + second * b[i] + third * c[i];
    }
  }

  /** Subtracts the predictions, and puts the values in their place. */
  private void subtract(long[] values, int from, float[] predicted, int start, int count) {
    for (int i = 0; i < count; i++) {
      long value = values[from + i];
      values[from + i] = (value >> shift) - (long) predicted[start + i];
      predicted[start + i] = (float) value;
    }
  }

  private void add(long[] values, float[] predicted, int start, int count) {
    for (int i = 0; i < count; i++) {
      long value = (values[i] + (long) predicted[start + i]) << shift;
      values[i] = value;
      predicted[start + i] = (float) value;
    }
  }

  private static double[] fit(
      long[] values, int from, History history, double[] before, double leastError) {
    double aa = RIDGE;
    double bb = RIDGE;
    double cc = RIDGE;
    double ab = 0;
    double ac = 0;
    double bc = 0;
    double av = 0;
    double bv = 0;
    double cv = 0;
    for (int i = 0; i < Math.min(SAMPLES, history.count); i++) {
      double a = history.last[history.start + i];
      double b = history.second[history.start + i];
      double c = history.third[history.start + i];
      double value = (double) values[from + i];
      double error = value - before[0] * a - before[1] * b - before[2] * c;
      double weight = 1 / (NOISE + leastError * (a * a + b * b + c * c) + error * error);
      aa += weight * a * a;
      bb += weight * b * b;
      cc += weight * c * c;
      ab += weight * a * b;
      ac += weight * a * c;
      bc += weight * b * c;
      av += weight * a * value;
      bv += weight * b * value;
      cv += weight * c * value;
    }
    // Gaussian elimination of the normal equations.
    bb -= ab / aa * ab;
    bc -= ab / aa * ac;
    bv -= ab / aa * av;
    cc -= ac / aa * ac + bc / bb * bc;
    cv -= ac / aa * av + bc / bb * bv;
    double third = cv / cc;
    double second = (bv - bc * third) / bb;
    double last = (av - ab * second - ac * third) / aa;
    return Double.isFinite(last) ? new double[] {last, second, third} : before;
  }
}
