package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Partitioner;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * The leader's choice of heartbeat relays: the workers that carry the others' heartbeats on a large
 * cluster. Runs on the event loop.
 *
 * <p>They lie on two diagonals of the grid that jobs exchange messages on, so every worker has two
 * in its row and two in its column, and needs no new path. It uses three at once. A worker remains
 * a relay until it is gone, even across a change of leader.
 */
final class HeartbeatRelaySelection {
  private static final int RELAYS_PER_WORKER = 3;
  private static final int DIAGONALS = 2;

  /** Ranks shift with every new worker, so an idle cluster must first stop growing. */
  private static final int SETTLING_TICKS = 20 * Ticks.PER_SECOND;

  private final FailureDetector failureDetector;
  private final HealthLedger health;
  private final int mostHeardDirectly;
  private final Set<String> heartbeatRelays = new LinkedHashSet<>();
  private final Map<Member, List<String>> chosen = new HashMap<>();
  private final Map<String, Integer> ranks = new HashMap<>();
  private int columns = 1;

  HeartbeatRelaySelection(
      FailureDetector failureDetector, HealthLedger health, int mostHeardDirectly) {
    this.failureDetector = failureDetector;
    this.health = health;
    this.mostHeardDirectly = mostHeardDirectly;
  }

  /**
   * Replaces heartbeat relays that have gone, and adds more as the cluster grows.
   *
   * @param jobMembers the members of the largest job that has not stopped, in order
   */
  void review(Optional<List<Member>> jobMembers) {
    List<Member> live = failureDetector.workers();
    chosen.keySet().removeIf(worker -> !failureDetector.isAlive(worker));
    if (live.size() <= mostHeardDirectly) {
      heartbeatRelays.clear();
      return;
    }
    if (heartbeatRelays.isEmpty()) {
      live.forEach(worker -> heartbeatRelays.addAll(failureDetector.heartbeatRelaysOf(worker)));
    }
    heartbeatRelays.retainAll(live.stream().map(Member::address).collect(Collectors.toSet()));
    boolean settled =
        live.stream().allMatch(each -> failureDetector.ticksAlive(each) >= SETTLING_TICKS);
    if (settled || jobMembers.isPresent() || !heartbeatRelays.isEmpty()) {
      int rows = (int) Math.round(Math.sqrt(live.size()));
      appoint(
          jobMembers.orElseGet(health::eligible),
          Math.min(DIAGONALS * rows, Math.max(Message.HeartbeatRoute.MIN_RELAYS, live.size() / 2)));
    }
  }

  /**
   * Tells a worker where to send its heartbeats. It keeps its old relays until the new ones work.
   */
  Message.HeartbeatRoute routeFor(Message.Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    List<String> working = failureDetector.heartbeatRelaysOf(worker);
    List<String> wanted = heartbeatRelays.contains(worker.address()) ? List.of() : choose(worker);
    boolean proven =
        wanted.isEmpty()
            ? failureDetector.isHeardDirectly(worker)
            : wanted.stream().filter(working::contains).count()
                >= Message.HeartbeatRoute.MIN_RELAYS;
    List<String> used =
        proven ? wanted : Stream.concat(wanted.stream(), working.stream()).distinct().toList();
    return new Message.HeartbeatRoute(
        worker, heartbeat.beat(), wanted.isEmpty() || !proven, used, working);
  }

  private void appoint(List<Member> members, int wanted) {
    ranks.clear();
    members.forEach(member -> ranks.put(member.address(), ranks.size()));
    columns = Math.max(1, (int) Math.ceil(Math.sqrt(members.size())));
    for (int diagonal = 0; diagonal < columns; diagonal++) {
      for (int row = 0; row < columns && heartbeatRelays.size() < wanted; row++) {
        int rank = row * columns + (row + diagonal) % columns;
        if (rank < members.size() && isFit(members.get(rank))) {
          heartbeatRelays.add(members.get(rank).address());
        }
      }
    }
  }

  private boolean isFit(Member worker) {
    return failureDetector.isAlive(worker) && health.reason(worker).isEmpty();
  }

  private List<String> choose(Member worker) {
    List<String> relays =
        new ArrayList<>(chosen.getOrDefault(worker, failureDetector.heartbeatRelaysOf(worker)));
    relays.retainAll(heartbeatRelays);
    if (relays.size() < RELAYS_PER_WORKER) {
      String own = worker.address();
      heartbeatRelays.stream()
          .filter(other -> !relays.contains(other))
          .sorted(
              Comparator.comparing((String other) -> !areNeighbours(own, other))
                  .thenComparingLong(other -> Partitioner.mix((own + other).hashCode())))
          .limit(RELAYS_PER_WORKER - relays.size())
          .toList()
          .forEach(relays::add);
    }
    if (!relays.isEmpty()) {
      chosen.put(worker, relays);
    }
    return relays;
  }

  private boolean areNeighbours(String one, String other) {
    Integer first = ranks.get(one);
    Integer second = ranks.get(other);
    return first != null
        && second != null
        && (first / columns == second / columns || first % columns == second % columns);
  }
}
