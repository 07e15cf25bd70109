package tessera.core.coordinator.job;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tessera.core.spi.PeerHosts;
import tessera.core.task.Ticks;
import tessera.protocol.Failure;
import tessera.protocol.Member;

/**
 * Retries a job whose storage fails: in a new epoch, a few times, with exponential backoff. Runs on
 * the event loop.
 *
 * <p>On a large cluster it may be some workers' paths that are broken, and not the store. So the
 * epoch goes on for a moment after the first failure, to hear of the others, and all those workers
 * are left out of the next.
 */
final class StorageFailures {
  private static final int STARTUP_GRACE_TICKS = 2 * Ticks.PER_SECOND;

  /** If more than one worker in this many fails, it is the store that is at fault. */
  private static final int WORKERS_PER_CULPRIT = 8;

  private static final int MAX_ATTEMPTS = 6;

  private final LeaderContext cluster;
  private final Map<Member, Failure> failures = new LinkedHashMap<>();
  private long dueTick;
  private int attempts;
  private long furthestRound;

  StorageFailures(LeaderContext cluster) {
    this.cluster = cluster;
  }

  /** Returns whether this is a failure to gather; any other is to be acted on at once. */
  boolean gather(Member worker, Failure failure) {
    if (failure.kind() != Failure.Kind.STORAGE) {
      return false;
    }
    if (failures.isEmpty()) {
      if (cluster.health().eligible().size() < PeerHosts.WORKERS_WITH_ONE_TO_SPARE) {
        return false;
      }
      dueTick = cluster.clock().now() + STARTUP_GRACE_TICKS;
    }
    failures.putIfAbsent(worker, failure);
    return true;
  }

  /** The first failure, once the others have had their time. */
  Optional<Failure> due() {
    return failures.values().stream().findFirst().filter(_ -> cluster.clock().now() >= dueTick);
  }

  /** Counts an epoch that failed. The count starts again when the job gets further than before. */
  boolean mayRetry(long round) {
    attempts = round > furthestRound ? 1 : attempts + 1;
    furthestRound = Math.max(furthestRound, round);
    return attempts < MAX_ATTEMPTS;
  }

  /** How long to wait before that retry. */
  long pauseTicks() {
    return 1L << (attempts + 1);
  }

  /** The epoch has ended, for this reason or another. */
  void leaveOutSuspects(int workers) {
    if (failures.size() <= Math.max(1, workers / WORKERS_PER_CULPRIT)) {
      failures
          .keySet()
          .forEach(worker -> cluster.health().suspend(worker, "could not use the job's storage"));
    }
    failures.clear();
  }
}
