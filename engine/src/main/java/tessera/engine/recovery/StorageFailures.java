package tessera.engine.recovery;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tessera.engine.port.Company;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Member;

/**
 * The workers that could not use the job's storage in one epoch. On a large cluster it may be their
 * paths that are broken, and not the store. So the epoch goes on for a moment after the first, to
 * hear of the others, and all are left out of the next. Lives on the loop.
 */
final class StorageFailures {
  private static final int GATHERING_TICKS = 2 * Ticks.PER_SECOND;

  /** If more than one worker in this many fails, it is the store that is at fault. */
  private static final int WORKERS_PER_CULPRIT = 8;

  private final Cluster cluster;
  private final Map<Member, Failure> failures = new LinkedHashMap<>();
  private long dueTick;

  StorageFailures(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether this is a failure to gather; any other is to be acted on at once. */
  boolean gather(Member worker, Failure failure) {
    if (failure.kind() != Failure.Kind.STORAGE) {
      return false;
    }
    if (failures.isEmpty()) {
      if (cluster.exclusions().eligible().size() < Company.WORKERS_WITH_ONE_TO_SPARE) {
        return false;
      }
      dueTick = cluster.roster().now() + GATHERING_TICKS;
    }
    failures.putIfAbsent(worker, failure);
    return true;
  }

  /** The first failure, once the others have had their time. */
  Optional<Failure> due() {
    return failures.values().stream().findFirst().filter(_ -> cluster.roster().now() >= dueTick);
  }

  /** However the epoch has ended. */
  void leaveOutCulprits(int workers) {
    if (failures.size() <= Math.max(1, workers / WORKERS_PER_CULPRIT)) {
      failures
          .keySet()
          .forEach(
              worker -> cluster.exclusions().suspend(worker, "could not use the job's storage"));
    }
    failures.clear();
  }
}
