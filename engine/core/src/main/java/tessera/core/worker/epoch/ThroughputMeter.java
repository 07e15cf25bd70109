package tessera.core.worker.epoch;

import tessera.protocol.Health;

/**
 * Adds up the samples that a worker spent wholly on {@linkplain tessera.core.step.Step#workDone
 * measured work}. The first and last sample of a step are left out: the work filled only a part of
 * them, and the first also includes compilation.
 */
final class ThroughputMeter {
  private Health.Usage total = Health.Usage.NONE;
  private Health.Usage previous = Health.Usage.NONE;
  private long workDone;

  /** Ends a sample, and returns the total so far. The count is 0 between steps. */
  Health.Usage sample(long elapsedNanos, long workDoneNow) {
    boolean throughout = workDone > 0 && workDoneNow >= workDone;
    if (throughout && workDoneNow > workDone) {
      total = total.plus(previous);
      previous = Health.Usage.NONE;
    }
    previous =
        throughout
            ? previous.plus(new Health.Usage(elapsedNanos, workDoneNow - workDone))
            : Health.Usage.NONE;
    workDone = workDoneNow;
    return total;
  }
}
