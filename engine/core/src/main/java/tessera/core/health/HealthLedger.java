package tessera.core.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * Live workers that are given no partitions: for a while if they are hard to reach, longer each
 * time, and until they restart if they are drained. Runs on the event loop.
 */
public final class HealthLedger {
  private static final int FIRST_SUSPENSION_TICKS = 15 * Ticks.PER_SECOND;

  /** The larger the cluster, the less one worker adds and the more a second fault of its costs. */
  private static final int WORKERS_PER_MULTIPLE = 16;

  private static final int MAX_DOUBLINGS = 6;
  private static final long FORGIVEN_AFTER_TICKS = 900L * Ticks.PER_SECOND;
  private static final long FOR_GOOD = Long.MAX_VALUE / 2;

  private record Exclusion(long incarnation, String reason, long untilTick, int suspensions) {}

  private final FailureDetector failureDetector;
  private final Map<String, Exclusion> byName = new HashMap<>();
  private final Map<Member, Backoff> copyFailures = new HashMap<>();

  public HealthLedger(FailureDetector failureDetector) {
    this.failureDetector = failureDetector;
  }

  public void suspend(Member worker, String reason) {
    if (!isDrained(worker)) {
      int suspensions = suspensions(worker);
      long scale = Math.max(1, failureDetector.names().size() / WORKERS_PER_MULTIPLE);
      long ticks = (scale * FIRST_SUSPENSION_TICKS) << Math.min(suspensions, MAX_DOUBLINGS);
      byName.put(
          worker.name(),
          new Exclusion(
              worker.incarnation(), reason, failureDetector.now() + ticks, suspensions + 1));
    }
  }

  public void drain(Member worker) {
    byName.put(worker.name(), new Exclusion(worker.incarnation(), "is being drained", FOR_GOOD, 0));
  }

  public boolean isDrained(Member worker) {
    return of(worker).filter(exclusion -> exclusion.untilTick == FOR_GOOD).isPresent();
  }

  /** Why a worker is excluded now, in words that follow its name. */
  public Optional<String> reason(Member worker) {
    return of(worker)
        .filter(exclusion -> failureDetector.now() < exclusion.untilTick)
        .map(Exclusion::reason);
  }

  /** Whether new copies of saved files should go elsewhere, if they can. */
  public boolean shouldStorageAvoid(Member worker) {
    Backoff failures = copyFailures.get(worker);
    return reason(worker).isPresent()
        || (failures != null && failures.isActive(failureDetector.now()));
  }

  /** The worker could not write a copy of a saved file to its disk, or took too long. */
  public void copyFailed(Member worker) {
    copyFailures.keySet().removeIf(each -> !failureDetector.isAlive(each));
    copyFailures
        .computeIfAbsent(worker, _ -> new Backoff())
        .failed(failureDetector.now(), FIRST_SUSPENSION_TICKS);
  }

  /** How often a worker has been suspended lately. */
  int suspensions(Member worker) {
    return of(worker).map(Exclusion::suspensions).orElse(0);
  }

  /** The live workers that are not excluded, in name order. */
  public List<Member> eligible() {
    return failureDetector.workers().stream().filter(worker -> reason(worker).isEmpty()).toList();
  }

  private Optional<Exclusion> of(Member worker) {
    return Optional.ofNullable(byName.get(worker.name()))
        .filter(exclusion -> exclusion.incarnation == worker.incarnation())
        .filter(exclusion -> failureDetector.now() < exclusion.untilTick + FORGIVEN_AFTER_TICKS);
  }
}
