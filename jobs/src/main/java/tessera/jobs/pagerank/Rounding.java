package tessera.jobs.pagerank;

/**
 * With {@code --tolerance}, what a page sends is rounded to a multiple of a power of two, the
 * <em>step</em>, so that its change takes fewer bits. The whole value is rounded anew in each
 * round, which carries the remainder without storing it.
 *
 * <p>Each round measures how far rounding moved the ranks in total, and each later round shrinks
 * that error by the damping. So the distance from a run without rounding has a known bound, and
 * steps are chosen to bring it under a tenth of the tolerance by the last round. They follow from
 * exact aggregates, and so are the same on any cluster. See
 * journal/decisions/changes-in-place-of-totals.md.
 */
public final class Rounding {
  /** Errors are counted in whole numbers, of which a step has so many. */
  private static final double PARTS_OF_STEP = 1 << 10;

  /** By how many parts of a step the values along all links were rounded up, and down. */
  public record Errors(long up, long down) {
    Errors plus(Errors other) {
      return new Errors(up + other.up, down + other.down);
    }
  }

  /** Rounds the values of one kernel, and adds up the errors. */
  public static final class Rounder {
    private final double shifter;
    private final double parts;
    private long signed;
    private long absolute;

    /** A step of 0 leaves values as they are. */
    public Rounder(double step) {
      shifter = 0x1p52 * step;
      parts = PARTS_OF_STEP / step;
    }

    /** Rounds a value that is not negative, and will travel along so many links. */
    public double round(double value, long links) {
      if (value >= shifter) {
        // It is a multiple of the step already.
        return value;
      }
      double rounded = value + shifter - shifter;
      long error = links * (long) ((rounded - value) * parts);
      signed += error;
      absolute += Math.abs(error);
      return rounded;
    }

    public Errors errors() {
      return new Errors((absolute + signed) / 2, (absolute - signed) / 2);
    }
  }

  private final double tolerance;
  private final double damping;
  private final long maxRounds;
  private final long links;
  private long rounds;
  private double step;
  private double lastChange;

  /** How many rounds are expected after the next. Ranks settle ever more slowly, so it is low. */
  private double expectedRounds;

  /** The most by which the ranks differ, in total, from those of a run without rounding. */
  private double bound;

  /** With a tolerance of 0 nothing is rounded. */
  public Rounding(double tolerance, double damping, long maxRounds, long links) {
    this.tolerance = tolerance;
    this.damping = damping;
    this.maxRounds = maxRounds;
    this.links = Math.max(1, links);
  }

  /** Begins a round. */
  public double nextStep() {
    rounds++;
    double later = Math.min(expectedRounds, (double) (maxRounds - rounds));
    double room = tolerance / 10 / StrictMath.pow(damping, later) - damping * bound;
    // The error is at most links * step, which must fit. It is usually a quarter of that, which
    // leaves room for the later rounds. And it must not outweigh the random jump.
    double most = Math.min(room * Math.min(1, 4 / (later + 1)), 1 - damping) / (double) links;
    step = most > 0x1p-60 ? Math.scalb(1.0, Math.getExponent(most)) : 0;
    return step;
  }

  /** Ends a round, which has measured by how much the one before it changed the ranks. */
  public void measured(double change, Errors errors) {
    // What links carry too much, the dangling rank lacks. Each link's count was cut off.
    double steps = 2 * (double) (Math.max(errors.up, errors.down) + links) / PARTS_OF_STEP;
    bound = damping * (bound + Math.min(steps, (double) links) * step);
    if (rounds > 2) {
      double ratio = Math.min(damping, change / lastChange);
      double needed = StrictMath.log(tolerance / change) / StrictMath.log(ratio);
      expectedRounds = needed > 2 ? Math.floor(needed) - 1 : 0;
    }
    lastChange = change;
  }

  /** False only if the ranks have settled sooner than was expected. */
  public boolean isWithinBound() {
    return bound <= tolerance / 10;
  }
}
