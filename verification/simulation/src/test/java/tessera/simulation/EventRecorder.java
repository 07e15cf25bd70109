package tessera.simulation;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** Watches which workers the leader lists, and which paths are in use. */
final class EventRecorder implements Observer {
  /** Longer than a connection stays idle. */
  private static final long FORGOTTEN = 11 * SECOND;

  private final Cluster cluster;
  private final EventQueue eventQueue;
  private final Set<Machine> nodes;
  private final SimulatedClient client;
  private final Map<Set<Machine>, Long> lastUsed = new HashMap<>();
  private final Map<Machine, Long> lastBatches = new HashMap<>();
  private final Map<Machine, Long> missed = new HashMap<>();
  private final Set<Machine> returned = new HashSet<>();
  private final Set<Set<Machine>> allowed = new HashSet<>();
  private final Set<Set<Machine>> forbiddenAttempts = new HashSet<>();
  private Status latest =
      new Status(
          List.of(),
          List.of(),
          Optional.empty(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          Optional.empty(),
          List.of());

  private EventRecorder(Cluster cluster) {
    this.cluster = cluster;
    eventQueue = cluster.world().eventQueue();
    nodes = Set.copyOf(cluster.machines());
    client = new SimulatedClient(cluster, "onlooker", SECOND);
  }

  /** Lets an idle cluster appoint its heartbeat relays, and forget the paths that it joined by. */
  static EventRecorder onceSettled(Cluster cluster) {
    EventRecorder recorder = new EventRecorder(cluster);
    recorder.eventQueue.runFor(28 * SECOND);
    cluster.world().addObserver(recorder);
    recorder.eventQueue.runFor(FORGOTTEN);
    recorder.ask();
    return recorder;
  }

  List<Machine> heartbeatRelays() {
    return cluster.workers().stream()
        .filter(worker -> lastBatches.getOrDefault(worker, 0L) > eventQueue.now() - SECOND)
        .toList();
  }

  /** When the leader first left each worker out. */
  Map<Machine, Long> missed() {
    return missed;
  }

  /** The workers that it listed again after that. */
  Set<Machine> returned() {
    return returned;
  }

  Status latest() {
    return latest;
  }

  /** Cuts every path between two nodes, controllers too, that is not in use. */
  void forbidNewPaths() {
    lastUsed.values().removeIf(used -> eventQueue.now() - used > FORGOTTEN);
    allowed.addAll(lastUsed.keySet());
    var _ = cluster.world().cut(this::isForbidden);
  }

  /** The pairs of workers that have spoken since the cluster settled. */
  List<List<Machine>> pathsBetweenWorkers() {
    return lastUsed.keySet().stream()
        .filter(pair -> pair.stream().allMatch(cluster::isWorker))
        .map(List::copyOf)
        .toList();
  }

  Set<Set<Machine>> forbiddenAttempts() {
    return forbiddenAttempts;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (from.equals(to)) {
      return;
    }
    lastUsed.put(Set.of(from, to), eventQueue.now());
    if (!allowed.isEmpty() && isForbidden(from, to)) {
      forbiddenAttempts.add(Set.of(from, to));
    }
    if (!cluster.isWorker(to) && Frames.decode(frame).message() instanceof Message.Heartbeats) {
      lastBatches.put(from, eventQueue.now());
    }
  }

  private boolean isForbidden(Machine from, Machine to) {
    return nodes.contains(from) && nodes.contains(to) && !allowed.contains(Set.of(from, to));
  }

  private void ask() {
    client.ask(
        new Request.Describe(),
        reply -> {
          note(((Reply.Described) reply).status());
          eventQueue.after(50 * MILLISECOND, this::ask);
        });
  }

  private void note(Status status) {
    latest = status;
    Set<String> listed =
        status.workers().stream().map(each -> each.member().name()).collect(Collectors.toSet());
    for (Machine worker : cluster.workers()) {
      if (!listed.contains(cluster.nameOf(worker))) {
        missed.putIfAbsent(worker, eventQueue.now());
      } else if (missed.containsKey(worker)) {
        returned.add(worker);
      }
    }
  }
}
