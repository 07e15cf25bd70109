package tessera.simulation;

import static tessera.simulation.world.Timeline.MILLISECOND;
import static tessera.simulation.world.Timeline.SECOND;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Status;
import tessera.simulation.cluster.Client;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Observer;
import tessera.simulation.world.Timeline;

/** Watches which workers the leader lists, and which paths are in use. */
final class Onlooker implements Observer {
  /** Longer than a connection stays idle. */
  private static final long FORGOTTEN = 11 * SECOND;

  private final Cluster cluster;
  private final Timeline timeline;
  private final Set<Machine> nodes;
  private final Client client;
  private final Map<Set<Machine>, Long> lastUsed = new HashMap<>();
  private final Map<Machine, Long> lastBundles = new HashMap<>();
  private final Map<Machine, Long> missed = new HashMap<>();
  private final Set<Machine> returned = new HashSet<>();
  private final Set<Set<Machine>> allowed = new HashSet<>();
  private final Set<Set<Machine>> forbiddenAttempts = new HashSet<>();
  private Status latest = new Status(List.of(), List.of(), List.of());

  private Onlooker(Cluster cluster) {
    this.cluster = cluster;
    timeline = cluster.world().timeline();
    nodes = Set.copyOf(cluster.machines());
    client = new Client(cluster, "onlooker", SECOND);
  }

  /** Lets an idle cluster appoint its go-betweens, and forget the paths that it joined by. */
  static Onlooker onceSettled(Cluster cluster) {
    Onlooker onlooker = new Onlooker(cluster);
    onlooker.timeline.runFor(28 * SECOND);
    cluster.world().addObserver(onlooker);
    onlooker.timeline.runFor(FORGOTTEN);
    onlooker.ask();
    return onlooker;
  }

  List<Machine> goBetweens() {
    return cluster.workers().stream()
        .filter(worker -> lastBundles.getOrDefault(worker, 0L) > timeline.now() - SECOND)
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
    lastUsed.values().removeIf(used -> timeline.now() - used > FORGOTTEN);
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
    lastUsed.put(Set.of(from, to), timeline.now());
    if (!allowed.isEmpty() && isForbidden(from, to)) {
      forbiddenAttempts.add(Set.of(from, to));
    }
    if (!cluster.isWorker(to) && Frames.decode(frame).message() instanceof Message.Heartbeats) {
      lastBundles.put(from, timeline.now());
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
          timeline.after(50 * MILLISECOND, this::ask);
        });
  }

  private void note(Status status) {
    latest = status;
    Set<String> listed =
        status.workers().stream().map(each -> each.member().name()).collect(Collectors.toSet());
    for (Machine worker : cluster.workers()) {
      if (!listed.contains(cluster.nameOf(worker))) {
        missed.putIfAbsent(worker, timeline.now());
      } else if (missed.containsKey(worker)) {
        returned.add(worker);
      }
    }
  }
}
