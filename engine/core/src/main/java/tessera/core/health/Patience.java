package tessera.core.health;

import tessera.core.task.Ticks;

/**
 * How much a job puts up with while it makes no progress. This is all that {@link Fate} knows of
 * the kind of job.
 *
 * @param outageTicks for how long it waits for a store, a driver or memory
 * @param knowsItsStores whether a store that no machine knows is an outage, and not a wrong name
 */
public record Patience(long outageTicks, boolean knowsItsStores) {
  /** A serving job may be idle for days, so no outage and no number of kills fails it. */
  private static final long ENDLESS = Long.MAX_VALUE;

  /** Long enough for a large HDFS to leave safe mode. */
  private static final int LOADED_TICKS = 30 * 60 * Ticks.PER_SECOND;

  /** A job that has yet to load its input has little to lose, and may just be set up wrongly. */
  private static final int FIRST_LOAD_TICKS = 150 * Ticks.PER_SECOND;

  /**
   * For disks that cannot take a result. They seldom mend by themselves, and the job can be
   * resumed.
   */
  public static final int RESULT_TICKS = 150 * Ticks.PER_SECOND;

  /** Of a batch job that has yet to run. */
  public static final Patience OF_NEW_JOB = of(false, false, false);

  /**
   * The patience of a job.
   *
   * @param loaded whether it has ever loaded its input
   * @param inherited whether an earlier leader took it in, so that the machines may have restarted
   *     since, and have yet to mount
   */
  public static Patience of(boolean serves, boolean loaded, boolean inherited) {
    return new Patience(
        serves ? ENDLESS : loaded ? LOADED_TICKS : FIRST_LOAD_TICKS, loaded || inherited);
  }

  boolean isEndless() {
    return outageTicks == ENDLESS;
  }
}
