package tessera.core.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * Detects network paths that fail between live workers of one epoch, and finds the fewest workers
 * whose removal avoids all of them.
 */
public final class BrokenPaths {
  /** Follows a worker's name. */
  public static final String REASON = "could not be reached by all its peers";

  /** Reports made while this controller was paused are replaced by fresh ones within this time. */
  private static final int CONFIRMING_TICKS = 15;

  /** The same for a worker whose own processes fill its cores, so that handshakes take seconds. */
  private static final int CONTENDED_CONFIRMING_TICKS = 30 * Ticks.PER_SECOND;

  /** If many workers would have to go, the network is at fault, and gets this long to recover. */
  private static final int OUTAGE_TICKS = 30 * Ticks.PER_SECOND;

  /** The controller's end of a path has the empty name. */
  private record Path(String from, String to) {}

  private final FailureDetector failureDetector;
  private final HealthLedger health;
  private final List<Member> members;
  private final long epoch;
  private int reportedTicks;
  private boolean outage;

  public BrokenPaths(HealthLedger health, List<Member> members, long epoch) {
    failureDetector = health.failureDetector;
    this.health = health;
    this.members = members;
    this.epoch = epoch;
  }

  /**
   * Suspends the workers to leave out, and returns them. That is nearly always none.
   *
   * @param unreachable the workers that the controller's own streams cannot reach
   */
  public List<Member> tick(List<String> unreachable) {
    List<Path> paths = new ArrayList<>();
    unreachable.forEach(name -> paths.add(new Path("", name)));
    for (Member member : members) {
      failureDetector
          .progress(member, epoch)
          .ifPresent(
              job -> job.unreachable().forEach(name -> paths.add(new Path(member.name(), name))));
    }
    reportedTicks = paths.isEmpty() ? 0 : reportedTicks + 1;
    if (reportedTicks <= CONTENDED_CONFIRMING_TICKS && hasContendedEnd(paths)) {
      return List.of();
    }
    // In an outage of a large cluster, the search is too dear to repeat at every tick.
    if (outage && reportedTicks % Ticks.PER_SECOND != 0) {
      return List.of();
    }
    List<Member> culprits = new ArrayList<>();
    while (reportedTicks > CONFIRMING_TICKS && !paths.isEmpty()) {
      Member culprit = mostToBlame(paths);
      culprits.add(culprit);
      paths.removeIf(path -> path.from.equals(culprit.name()) || path.to.equals(culprit.name()));
    }
    outage =
        culprits.size() > Math.max(2, members.size() / 4) || 2 * culprits.size() > members.size();
    if (outage && reportedTicks <= OUTAGE_TICKS) {
      return List.of();
    }
    culprits.forEach(culprit -> health.suspend(culprit, outage));
    return culprits;
  }

  private boolean hasContendedEnd(List<Path> paths) {
    Set<String> ends = new HashSet<>();
    paths.forEach(path -> Collections.addAll(ends, path.from, path.to));
    return members.stream()
        .anyMatch(
            each -> ends.contains(each.name()) && failureDetector.processes(each).contended());
  }

  /**
   * Of a single path's two ends, the one that does not answer is to blame. Blaming the other would
   * give its rank to a fresh worker, which would be blamed in turn, until none was left.
   */
  private Member mostToBlame(List<Path> paths) {
    Map<String, Integer> blame = new HashMap<>();
    for (Path path : paths) {
      blame.merge(path.from, 2, Integer::sum);
      blame.merge(path.to, 3, Integer::sum);
    }
    return Collections.max(
        members,
        Comparator.comparingInt((Member member) -> blame.getOrDefault(member.name(), 0))
            .thenComparingInt(health::suspensions));
  }
}
