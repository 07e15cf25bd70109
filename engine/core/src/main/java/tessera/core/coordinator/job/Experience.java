package tessera.core.coordinator.job;

import tessera.core.task.TickClock;
import tessera.core.task.Ticks;

/** What a job's epochs have shown of the cost of moves and faults. A new leader starts afresh. */
final class Experience {
  /** Deaths that follow each other so closely are one loss. */
  private static final int BURST_TICKS = 2 * Ticks.PER_SECOND;

  /** Losses are frequent if recoveries take over this fraction of the time. */
  private static final int RECOVERING_FRACTION = 4;

  private final TickClock clock;
  private final long begunTick;
  private boolean ownersHaveBegun;
  private long ownersTicks;
  private int losses;
  private long lastDeathTick = -BURST_TICKS;

  /** A guess, until there has been one after the load. */
  private double recoveryTicks = 5.0 * Ticks.PER_SECOND;

  Experience(TickClock clock) {
    this.clock = clock;
    begunTick = clock.now();
  }

  /** From now on a first load loses work if partitions move. */
  void ownersHaveBegun() {
    ownersTicks = ownersHaveBegun ? ownersTicks : 0;
    ownersHaveBegun = true;
  }

  boolean haveOwnersBegun() {
    return ownersHaveBegun;
  }

  void tickOfFirstLoad() {
    ownersTicks++;
  }

  /** How long the part of the load took that a new owner repeats. */
  double ownersSeconds() {
    return (double) ownersTicks / Ticks.PER_SECOND;
  }

  void workersDied() {
    losses += clock.now() - lastDeathTick < BURST_TICKS ? 0 : 1;
    lastDeathTick = clock.now();
  }

  /**
   * How much unsaved work is worth a checkpoint, once workers have been lost more than once. This
   * is the interval of Young (1974), for a job that runs rounds for half the time between losses.
   */
  double secondsWorthSaving(double checkpointSeconds) {
    double age = (double) (clock.now() - begunTick) / Ticks.PER_SECOND;
    return losses < 2 ? Double.POSITIVE_INFINITY : Math.sqrt(checkpointSeconds * age / losses);
  }

  void reloaded(double ticks) {
    recoveryTicks = Math.max(recoveryTicks, ticks);
  }

  boolean areLossesFrequent() {
    return losses >= 2
        && RECOVERING_FRACTION * recoveryTicks * losses > (double) (clock.now() - begunTick);
  }
}
