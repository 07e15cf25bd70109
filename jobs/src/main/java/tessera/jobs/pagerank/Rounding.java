package tessera.jobs.pagerank;

/**
 * With {@code --tolerance}, what a page sends is rounded to a multiple of a power of two, the
 * <em>step</em>, so that its change takes few bits. The step shrinks as the ranks settle, so what
 * one round leaves out is sent by a later one, and no remainder is stored. Steps follow from exact
 * aggregates, and so are the same on any cluster.
 *
 * <p>Rounding moves the ranks of one round by at most {@code links * step} in total: half on the
 * links, and half in the dangling rank. That is the round's <em>error</em>, which each later round
 * multiplies by the damping. The least error adds up to a twentieth of the tolerance over any
 * number of rounds. Greater ones are allowed only far from the end. See
 * journal/decisions/changes-in-place-of-totals.md.
 */
public final class Rounding {
  /** On a smaller graph the errors of single links do not cancel, and bytes do not matter. */
  private static final long MIN_LINKS_FOR_COARSE_STEPS = 1 << 20;

  /** The last rounds begin when a change of this many tolerances is expected. */
  private static final double NEAR = 4;

  /** What a round's error may add up to, as a part of the change that is expected of it. */
  private static final double PART_OF_CHANGE = 0.5;

  private final double tolerance;
  private final double damping;
  private final long maxRounds;
  private final long links;
  private final double leastError;
  private long rounds;
  private int fineRounds;
  private double lastChange = 1;
  private double expectedChange;

  /** With a tolerance of 0 nothing is rounded. */
  public Rounding(double tolerance, double damping, long maxRounds, long links) {
    this.tolerance = tolerance;
    this.damping = damping;
    this.maxRounds = maxRounds;
    this.links = links;
    leastError = tolerance / 20 * (1 - damping);
  }

  /** Rounds a number from 0 to 1. A step of 0 leaves it as it is. */
  public static double apply(double value, double step) {
    double shifter = 0x1.8p52 * step;
    return value + shifter - shifter;
  }

  /** Begins a round. */
  public double nextStep() {
    rounds++;
    double error = leastError;
    if (links >= MIN_LINKS_FOR_COARSE_STEPS && expectedChange > NEAR * tolerance) {
      // Should the rounds run out, what is left of all such errors is another twentieth.
      double fading = StrictMath.pow(damping, (double) (maxRounds - rounds));
      double affordable = tolerance / 20 / (double) maxRounds / Math.max(fading, Double.MIN_NORMAL);
      error = Math.min(PART_OF_CHANGE * (1 - damping) * expectedChange, affordable);
    }
    fineRounds = error > leastError ? 0 : fineRounds + 1;
    double step = Math.max(error, leastError) / (double) Math.max(1, links);
    return step < Double.MIN_NORMAL ? 0 : Math.scalb(1.0, Math.getExponent(step));
  }

  /** Ends a round, which has measured by how much the one before it changed the ranks. */
  public void measured(double change) {
    if (rounds > 1) {
      double ratio = change < damping * lastChange ? change / lastChange : damping;
      expectedChange = change * ratio * ratio;
      lastChange = change;
    }
  }

  /** Whether the last round, and the one whose change it measured, had the least error. */
  public boolean isFine() {
    return fineRounds >= Math.min(2, rounds);
  }
}
