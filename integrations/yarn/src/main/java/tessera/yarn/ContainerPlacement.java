package tessera.yarn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which containers to ask for and which to accept. It does no I/O and reads no clock.
 *
 * <p>There is one slot for each controller and worker, in one of three states:
 *
 * <pre>
 * RUNNING    has a container.       When that ends: PINNED, or ANYWHERE for a worker whose
 *                                   machine is lost or keeps failing, or that is replaced.
 * PINNED     asks for one machine.  When it is granted: RUNNING. A worker that has waited
 *                                   for 30 s: ANYWHERE.
 * ANYWHERE   asks for any machine.  When one with few enough workers is granted: RUNNING.
 * </pre>
 *
 * <p>Controllers start PINNED and never leave their machines, so their addresses stay valid, and
 * the port lets only one process have each id. A worker goes back to its machine if it can because
 * its checkpoint files are still there. One that is {@linkplain #replace replaced} runs on outside
 * its slot, so that it can hand those files to its successor.
 */
final class ContainerPlacement {
  /** A container that a slot lacks. The host is empty if any machine will do. */
  record Request(int slot, String host) {}

  /** The requests that should be outstanding, and the machines that should not be offered. */
  record Demand(Set<Request> requests, Set<String> blacklist) {}

  static final long PINNED_MILLIS = 30_000;
  static final long SPREAD_MILLIS = 10_000;
  static final long EXCLUDED_MILLIS = 600_000;

  /** A container that ends sooner than this counts as a failure to start. */
  static final long STABLE_MILLIS = 60_000;

  private static final int FAILURES_TO_EXCLUDE = 3;
  private static final long MAX_BACKOFF_MILLIS = 60_000;

  private enum State {
    RUNNING,
    PINNED,
    ANYWHERE
  }

  private static final class Slot {
    final int number;
    State state = State.ANYWHERE;
    String name = "";
    String host = "";
    String container = "";
    long startedMillis;
    long askFromMillis;
    int failures;

    Slot(int number) {
      this.number = number;
    }

    NodeContainer assignment() {
      return new NodeContainer(number, name, host, container);
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private final List<NodeContainer> replaced = new ArrayList<>();
  private final int controllers;
  private final Map<String, Long> excludedUntilMillis = new HashMap<>();
  private int machines = 1;

  /** How many workers a machine may have beyond an even share, since the others have no room. */
  private int allowance;

  private long lastProgressMillis;

  /** The times given to all methods are in milliseconds since this object was made. */
  ContainerPlacement(List<String> controllerHosts, int workers) {
    controllers = controllerHosts.size();
    for (String host : controllerHosts) {
      Slot slot = new Slot(slots.size());
      slot.state = State.PINNED;
      slot.name = "controller-" + slot.number;
      slot.host = host;
      slots.add(slot);
    }
    growTo(workers);
  }

  void growTo(int workers) {
    while (slots.size() < controllers + workers) {
      slots.add(new Slot(slots.size()));
    }
  }

  boolean isController(int slot) {
    return slot < controllers;
  }

  /** Takes over from an earlier master, some of whose containers are still running. */
  void recover(List<NodeContainer> saved, Set<String> running) {
    for (NodeContainer assignment : saved) {
      growTo(assignment.slot() + 1 - controllers);
      if (assignment.replaced()) {
        if (running.contains(assignment.container())) {
          replaced.add(assignment);
        }
        continue;
      }
      Slot slot = slots.get(assignment.slot());
      slot.name = assignment.name();
      slot.host = assignment.host();
      slot.container = assignment.container();
      slot.state = running.contains(slot.container) ? State.RUNNING : State.PINNED;
    }
  }

  /** What {@link #recover} needs. */
  List<NodeContainer> assignments() {
    return withReplaced(
        slots.stream().filter(slot -> slot.state != State.ANYWHERE && !slot.container.isEmpty()));
  }

  List<NodeContainer> runningWorkers() {
    return withReplaced(workers().stream().filter(slot -> slot.state == State.RUNNING));
  }

  private List<NodeContainer> withReplaced(Stream<Slot> placed) {
    return Stream.concat(placed.map(Slot::assignment), replaced.stream()).toList();
  }

  /** Asks for a successor to a worker that still runs, unless that has been done. */
  void replace(NodeContainer worker) {
    Slot slot = slots.get(worker.slot());
    if (slot.state == State.RUNNING && slot.container.equals(worker.container())) {
      replaced.add(new NodeContainer(slot.number, slot.name, slot.host, slot.container, true));
      slot.state = State.ANYWHERE;
    }
  }

  /** Advances the timers, given how many machines YARN has. */
  Demand demand(int machineCount, long now) {
    machines = Math.max(1, machineCount);
    excludedUntilMillis.values().removeIf(until -> until <= now);
    for (Slot worker : workers()) {
      if (worker.state == State.PINNED && now - worker.askFromMillis >= PINNED_MILLIS) {
        worker.state = State.ANYWHERE;
      }
    }
    if (workers().stream().noneMatch(worker -> worker.state == State.ANYWHERE)) {
      allowance = 0;
      lastProgressMillis = now;
    } else if (now - lastProgressMillis >= SPREAD_MILLIS && !fullHosts().isEmpty()) {
      allowance++;
      lastProgressMillis = now;
    }

    Set<Request> requests = new HashSet<>();
    Set<String> blacklist = fullHosts();
    blacklist.addAll(excludedUntilMillis.keySet());
    for (Slot slot : slots) {
      if (slot.state != State.RUNNING && now >= slot.askFromMillis) {
        Request request = new Request(slot.number, slot.state == State.PINNED ? slot.host : "");
        requests.add(request);
        // YARN applies the blacklist to all requests, even those that name the machine.
        blacklist.remove(request.host());
      }
    }
    return new Demand(requests, blacklist);
  }

  /** Returns what to run in a container that YARN has granted, or empty if it is to be released. */
  Optional<NodeContainer> granted(int number, String host, String container, long now) {
    Slot slot = slots.get(number);
    boolean suitable =
        switch (slot.state) {
          case RUNNING -> false;
          case PINNED -> slot.host.equals(host);
          case ANYWHERE -> !fullHosts().contains(host) && !excludedUntilMillis.containsKey(host);
        };
    if (!suitable) {
      return Optional.empty();
    }
    if (slot.state == State.ANYWHERE) {
      slot.failures = host.equals(slot.host) ? slot.failures : 0;
      slot.name = unusedName(host);
      slot.host = host;
      lastProgressMillis = now;
    }
    slot.state = State.RUNNING;
    slot.container = container;
    slot.startedMillis = now;
    return Optional.of(slot.assignment());
  }

  /** Returns what ran in a container that has ended, or empty if it was not in use. */
  Optional<NodeContainer> ended(String container, boolean machineLost, long now) {
    Optional<NodeContainer> leaver =
        replaced.stream().filter(each -> each.container().equals(container)).findAny();
    leaver.ifPresent(replaced::remove);
    for (Slot slot : slots) {
      // A slot that has found no successor yet goes back to its files, as any other does.
      if ((slot.state == State.RUNNING || leaver.isPresent()) && slot.container.equals(container)) {
        slot.failures = now - slot.startedMillis < STABLE_MILLIS ? slot.failures + 1 : 0;
        boolean moves = !isController(slot.number) && (machineLost || exclude(slot, now));
        slot.state = moves ? State.ANYWHERE : State.PINNED;
        slot.askFromMillis = now + (moves ? 0 : backoffMillis(slot.failures));
        return Optional.of(slot.assignment());
      }
    }
    return leaver;
  }

  /**
   * At most half the machines are excluded: a failure that follows workers is not the machines'.
   */
  private boolean exclude(Slot worker, long now) {
    if (worker.failures < FAILURES_TO_EXCLUDE || excludedUntilMillis.size() >= machines / 2) {
      return false;
    }
    excludedUntilMillis.put(worker.host, now + EXCLUDED_MILLIS);
    return true;
  }

  private static long backoffMillis(int failures) {
    return failures < 2 ? 0 : Math.min(MAX_BACKOFF_MILLIS, 250L << Math.min(failures, 10));
  }

  private List<Slot> workers() {
    return slots.subList(controllers, slots.size());
  }

  private List<Slot> placedWorkers() {
    return workers().stream().filter(worker -> worker.state != State.ANYWHERE).toList();
  }

  private Set<String> fullHosts() {
    int limit = Math.ceilDiv(workers().size(), machines) + allowance;
    Map<String, Integer> counts = new HashMap<>();
    placedWorkers().forEach(worker -> counts.merge(worker.host, 1, Integer::sum));
    counts.values().removeIf(count -> count < limit);
    return new HashSet<>(counts.keySet());
  }

  /**
   * A name belongs to a machine, like the state directory that it names. So a worker that YARN has
   * lost sight of, and that still runs, does not share its name with its replacement elsewhere.
   */
  private String unusedName(String host) {
    String prefix = host.replaceAll("[^A-Za-z0-9._-]", "_") + "-";
    List<String> used =
        withReplaced(placedWorkers().stream()).stream().map(NodeContainer::name).toList();
    return IntStream.iterate(1, n -> n + 1)
        .mapToObj(n -> prefix + n)
        .filter(name -> !used.contains(name))
        .findFirst()
        .orElseThrow();
  }
}
