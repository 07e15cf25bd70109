package tessera.core.coordinator.job;

import tessera.core.task.TickClock;
import tessera.core.task.Ticks;

/** What a job's epochs have shown of the cost of moves and faults. A new leader starts afresh. */
final class Experience {
  /** Deaths that follow each other so closely are one loss. */
  private static final int BURST_TICKS = 2 * Ticks.PER_SECOND;

  /** Machines that die together may end so many epochs. */
  private static final int FREE_INTERRUPTIONS = 2;

  /** Copying all that a load makes costs about as much as losing one worker in so many. */
  private static final int WORKERS_PER_LOSS = 3;

  /** Reloading one worker's partitions takes about an eighth as long as loading them all. */
  static final int RELOADS_PER_LOAD = 8;

  final Speeds speeds;

  private final TickClock clock;
  private final long begunTick;
  private boolean ownersHaveBegun;

  /** Whether what a first load is doing could be done beside rounds. */
  private boolean preparable;

  private long preparableTicks;
  private long unpreparableTicks;
  private double loadTicks;
  private double lastSetUpPrice;
  private int losses;

  /** How many epochs deaths have ended. */
  private int interruptions;

  private long lastDeathTick = -BURST_TICKS;

  Experience(TickClock clock) {
    this.clock = clock;
    begunTick = clock.now();
    speeds = new Speeds(clock);
  }

  /** See {@code Steps.onOwners}. */
  void onOwners(boolean canBePrepared) {
    unpreparableTicks = ownersHaveBegun ? unpreparableTicks : 0;
    ownersHaveBegun = true;
    preparable = canBePrepared;
  }

  boolean haveOwnersBegun() {
    return ownersHaveBegun;
  }

  void tickOfFirstLoad() {
    preparableTicks += preparable ? 1 : 0;
    unpreparableTicks += preparable ? 0 : 1;
  }

  /** Counts time of the first load, in any epoch, that was not spent waiting for slow members. */
  void loaded(double ticks) {
    loadTicks += ticks;
  }

  /** About how long it would take to make again what one member has of the first load. */
  double reloadTicks() {
    return loadTicks / RELOADS_PER_LOAD;
  }

  /** An epoch is set up, and expects the next to take so many ticks. */
  void setUpCosts(double ticks) {
    lastSetUpPrice = ticks;
  }

  /** In ticks, or 0. */
  double lastSetUpPrice() {
    return lastSetUpPrice;
  }

  /** Whether a first load is at work that a next owner can do beside other steps. */
  boolean isPreparable() {
    return preparable;
  }

  /** Whether the job's owners are known to lay their partitions out. */
  boolean laysOut() {
    return ownersHaveBegun;
  }

  /** How long the part of the load took that a next owner repeats beside the rounds. */
  double preparableSeconds() {
    return (double) preparableTicks / Ticks.PER_SECOND;
  }

  /** The same for the part that it repeats in the pause of a move. */
  double unpreparableSeconds() {
    return (double) unpreparableTicks / Ticks.PER_SECOND;
  }

  void workersDied() {
    interruptions++;
    losses += clock.now() - lastDeathTick < BURST_TICKS ? 0 : 1;
    lastDeathTick = clock.now();
  }

  /**
   * How much unsaved work is worth a checkpoint, once workers have been lost more than once. This
   * is the interval of Young (1974), for a job that runs rounds for half the time between losses.
   */
  double secondsWorthSaving(double checkpointSeconds) {
    double age = (double) (clock.now() - begunTick) / Ticks.PER_SECOND;
    return keepsLosingWorkers()
        ? Math.sqrt(checkpointSeconds * age / losses)
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Whether a first load should copy every result that it still needs. As in ski rental, it does so
   * once deaths have cost what that would, or once it has lost more time than it has kept. See
   * journal/decisions/repairs-in-a-load.md.
   */
  boolean shouldCopyResults(int workers, long lostNanos) {
    double age = (double) (clock.now() - begunTick) / Ticks.PER_SECOND;
    return interruptions > FREE_INTERRUPTIONS
        && (WORKERS_PER_LOSS * interruptions >= workers
            || (losses > FREE_INTERRUPTIONS && 2 * (lostNanos / 1e9) > age));
  }

  /** One loss says nothing of the next. */
  boolean keepsLosingWorkers() {
    return losses >= 2;
  }
}
