package tessera.server.ensemble;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells one member of three that it has missed no write, though both others have lost their disks.
 * Each of those leases it the promise to count no write as done without it ({@link
 * Acknowledgements#lease}). So this is how it sees either:
 *
 * <pre>
 * leasing --its process ends while both leases last--> ended --a new process asks--> replaced
 * replaced --yet another process asks--> unknown
 * </pre>
 *
 * <p>A write without this member needs both others, and a new process votes only after it has asked
 * this member. So while either is replaced, every write is here or with that process. {@code
 * verification/faults/model/leases.pml} checks that. Safe for any thread.
 */
final class WriteLeases {
  /** ZooKeeper waits as long for a silent member, so a lease adds little to that wait. */
  static final Duration LENGTH =
      Duration.ofMillis(ZooKeeperSettings.TICK_MILLIS * ZooKeeperSettings.SILENCE_TICKS);

  /** The holder's clock may be slower than the giver's. */
  private static final long TRUSTED_NANOS = LENGTH.toNanos() * 9 / 10;

  private final Map<Integer, Long> leasedNanos = new HashMap<>();
  private final Set<Integer> leasing = new HashSet<>();

  private final Map<Integer, Long> disks = new HashMap<>();
  private final Map<Integer, Ending> endings = new TreeMap<>();

  /**
   * The end of a member's process.
   *
   * @param disks those with which the two had given their leases
   * @param successors the incarnations that have asked since
   */
  private record Ending(Map<Integer, Long> disks, Set<Long> successors) {}

  /** Takes a lease, which runs from the time at which it was asked for. */
  synchronized void granted(int member, long disk, long askedNanos) {
    disks.put(member, disk);
    leasedNanos.put(member, askedNanos);
    leasing.add(member);
  }

  /** The member's port has refused a connection. */
  synchronized void ended(int member, long nowNanos) {
    if (leasing.remove(member)
        && leasedNanos.values().stream().filter(at -> nowNanos - at < TRUSTED_NANOS).count() == 2) {
      endings.put(member, new Ending(Map.copyOf(disks), new HashSet<>()));
    }
  }

  synchronized void asked(int member, long incarnation) {
    Ending ending = endings.get(member);
    if (ending != null && ending.successors.add(incarnation) && ending.successors.size() > 1) {
      endings.remove(member);
    }
  }

  /**
   * Pairs of disks that the other two had. Every write that has been done since is with this member
   * or with those that serve beside it. Leases say nothing of writes that were lost before.
   */
  synchronized List<Map<Integer, Long>> coveredSince(Set<Integer> serving) {
    return endings.entrySet().stream()
        .filter(each -> serving.contains(each.getKey()) && !each.getValue().successors.isEmpty())
        .map(each -> each.getValue().disks)
        .toList();
  }

  /** This member no longer trusts its own disk. */
  synchronized void clear() {
    leasedNanos.clear();
    leasing.clear();
    disks.clear();
    endings.clear();
  }
}
