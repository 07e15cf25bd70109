package tessera.core.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tessera.core.health.HealthLedger.Finding;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * Pure functions from the evidence on machines, and a job's costs, to what the job should do.
 *
 * <p>Nobody knows how long a machine will stay slow. So, as in ski rental (Karlin et al., 1988),
 * the job puts up with it until the waiting has cost as much as leaving it out would. That is at
 * most twice what the best choice would have cost.
 */
public final class Judge {
  /** Whatever the size of the job, a new epoch costs about this much. */
  public static final double LEAST_MOVE_SECONDS = 1.5;

  /** What it costs to notice that a worker is dead, and to go on without it. */
  private static final double LEAST_DEATH_SECONDS =
      (double) FailureDetector.SILENCE_TICKS / Ticks.PER_SECOND + LEAST_MOVE_SECONDS;

  /** Healthy machines differ in speed by up to this factor. */
  static final double HEALTHY_SPREAD = 2.5;

  /** A slow processor or disk still finishes a round and a checkpoint, and gets this long to. */
  private static final double SAVING_SECONDS = 20;

  /** A job that is writing its output may be about to end, and gets at least this long to. */
  private static final double FINISHING_SECONDS = 5;

  /** From the start of a fault until the leader has a whole sample of it. */
  private static final double REPORTING_SECONDS = 1;

  /** Members that are slow together are each charged in full, so less than this is not believed. */
  private static final double LEAST_PACE_WITHOUT = 0.5;

  /** What a job does about its members. */
  public enum Action {
    STAY,
    /** Begin a new epoch once everything is saved. */
    MOVE,
    /** Begin a new epoch now, from the last checkpoint. */
    ROLL_BACK
  }

  /**
   * A member that has been far slower than the median.
   *
   * @param slowSeconds for how long it has been
   * @param waitedSeconds of those, for how long the others waited
   */
  record Suspect(Finding finding, double slowSeconds, double waitedSeconds) {
    Suspect plus(double slow, double waited) {
      return new Suspect(finding, slowSeconds + slow, waitedSeconds + waited);
    }

    /** Without so much of the waiting, and the time in which that came about. */
    Suspect less(double waited) {
      double kept = Math.max(0, 1 - waited / waitedSeconds);
      return new Suspect(finding, kept * slowSeconds, kept * waitedSeconds);
    }
  }

  /**
   * What a job would pay to do without a member.
   *
   * @param reloadSeconds to set up the next epoch
   * @param remakeSeconds the same if the member hands nothing over, and its input is made again
   * @param unsavedSeconds since the last checkpoint, which a rollback would repeat
   * @param writingOutput whether a pass is running, which a move would have to wait for
   * @param remainingSeconds for how long rounds will go on at the present pace; infinite if unknown
   * @param resumingSeconds what the next epoch's first rounds would take longer, at that pace
   */
  public record Costs(
      double reloadSeconds,
      double remakeSeconds,
      double unsavedSeconds,
      boolean writingOutput,
      double remainingSeconds,
      double resumingSeconds) {
    /** For a job with no known end, whose members have nothing to hand over. */
    public Costs(double reloadSeconds, double unsavedSeconds, boolean writingOutput) {
      this(
          reloadSeconds, reloadSeconds, unsavedSeconds, writingOutput, Double.POSITIVE_INFINITY, 0);
    }

    Costs plus(double seconds) {
      return new Costs(
          reloadSeconds + seconds,
          remakeSeconds + seconds,
          unsavedSeconds,
          writingOutput,
          remainingSeconds,
          resumingSeconds);
    }
  }

  private Judge() {}

  /**
   * As {@link #decide}, for a member that was known to be slow when the job began, so long ago. The
   * job rolls back once it has waited for as long as all its work has taken.
   */
  static Action decideAgain(Suspect suspect, Costs costs, double ageSeconds) {
    Action usual = decide(suspect, costs);
    return usual == Action.MOVE && 2 * suspect.waitedSeconds >= ageSeconds + LEAST_MOVE_SECONDS
        ? Action.ROLL_BACK
        : usual;
  }

  static Action decide(Suspect suspect, Costs costs) {
    double excess = suspect.waitedSeconds - LEAST_MOVE_SECONDS - costs.reloadSeconds;
    // A change must be paid for both by the waiting so far, and by that which is still to come.
    double toCome =
        suspect.slowSeconds <= costs.remainingSeconds
            ? 1
            : costs.remainingSeconds / suspect.slowSeconds;
    double paceWithout =
        Math.max(
            LEAST_PACE_WITHOUT, 1 - suspect.waitedSeconds / Math.max(1e-9, suspect.slowSeconds));
    double spare =
        toCome * suspect.waitedSeconds - LEAST_MOVE_SECONDS - paceWithout * costs.resumingSeconds;
    boolean worthRemaking = spare >= costs.remakeSeconds;
    if (!worthRemaking && !(spare >= costs.reloadSeconds && canHandOver(suspect.finding))) {
      return Action.STAY;
    }
    // What the job did at the slow member's pace is quick to repeat.
    double lostSeconds =
        Math.max(0, costs.unsavedSeconds - suspect.slowSeconds - REPORTING_SECONDS);
    double patience;
    if (suspect.finding.resource() == Resource.LINK) {
      // The checkpoint that a move needs would have to cross the slow link, so it gets less time.
      patience = lostSeconds / 2;
    } else if (costs.writingOutput) {
      patience = Math.max(FINISHING_SECONDS, costs.unsavedSeconds);
    } else {
      patience = Math.max(SAVING_SECONDS, lostSeconds);
    }
    return excess >= patience && worthRemaking ? Action.ROLL_BACK : Action.MOVE;
  }

  /** Whether a slow member can send what it holds while the job goes on. */
  public static boolean canHandOver(Finding finding) {
    return finding.resource() != Resource.LINK;
  }

  /**
   * Whether an epoch should begin without a worker whose executor is still starting: it has taken
   * far longer than the median, and has cost more than the worker's death would.
   *
   * @param waitedSeconds since the median executor was ready
   */
  static boolean isLateToStart(double waitedSeconds, double medianSeconds) {
    return medianSeconds + waitedSeconds > HEALTHY_SPREAD * medianSeconds
        && waitedSeconds > LEAST_DEATH_SECONDS;
  }

  /** Leaves out the unwanted workers, in their order, for as long as the rest are enough. */
  static List<Member> without(
      List<Member> unwanted, List<Member> workers, Predicate<List<Member>> enough) {
    List<Member> kept = workers;
    for (Member worker : unwanted) {
      List<Member> rest = new ArrayList<>(kept);
      if (rest.remove(worker) && enough.test(rest)) {
        kept = rest;
      }
    }
    return kept;
  }

  /** How many of so many workers a job keeps when it chooses to leave some out: three quarters. */
  public static int fewestKept(int workers) {
    return workers - Math.max(1, workers / 4);
  }
}
