package tessera.core.coordinator.job;

import tessera.core.task.TickClock;
import tessera.core.task.Ticks;

/** What a job's epochs have shown of the cost of moves and faults. A new leader starts afresh. */
final class Experience {
  /** Faults are frequent if recoveries take over this fraction of the time. */
  private static final int RECOVERING_FRACTION = 3;

  private final TickClock clock;
  private final long begunTick;
  private boolean ownersHaveBegun;
  private long ownersTicks;
  private int deaths;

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
    deaths++;
  }

  void reloaded(double ticks) {
    recoveryTicks = Math.max(recoveryTicks, ticks);
  }

  boolean areFaultsFrequent() {
    return deaths >= 2
        && RECOVERING_FRACTION * recoveryTicks * deaths > (double) (clock.now() - begunTick);
  }
}
