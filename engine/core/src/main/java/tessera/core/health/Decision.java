package tessera.core.health;

import java.util.List;
import tessera.core.health.JobHealth.Evidence;

/** What {@link Fate} says is to become of a job. */
public sealed interface Decision {
  /** It stops, and keeps its checkpoint. */
  record Fail() implements Decision {}

  /**
   * It begins another epoch.
   *
   * @param pardoned the workers whose failures have turned out to be an outage
   */
  record Retry(Remedy remedy, long pauseTicks, List<Blame> blamed, List<String> pardoned)
      implements Decision {}

  /** What is to be different next time, other than the workers. */
  enum Remedy {
    NONE,
    WAIT_FOR_STORAGE,
    WAIT_FOR_DRIVER,
    /** For a while. A batch job then starts from its input. */
    WAIT_FOR_CHECKPOINT,
    /** Use the workers that were left out by choice. */
    TAKE_BACK_WORKERS,
    /** Give each worker partitions by its memory, as with the other remedies for a lack of it. */
    SPREAD_BY_MEMORY,
    WAIT_FOR_MEMORY,
    LEAVE_OUT_SMALL_WORKERS
  }

  /**
   * A failure to hold against a worker.
   *
   * @param conclusive whether it is enough for the job to do without the worker
   */
  record Blame(String worker, Evidence evidence, boolean conclusive) {}
}
