package tessera.simulation.invariant;

import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SimulatedProcess;

/** Which workers a leader must know to be alive, because it keeps answering their heartbeats. */
final class LeaderContacts implements Observer {
  /** Well under the silence after which a leader gives a worker up. */
  private static final long LONGEST_GAP = SECOND;

  private record Pair(Machine leader, String worker) {}

  /** {@code onlyEcho} says that all that the leader has answered so far is one old heartbeat. */
  private record Contact(
      long incarnation,
      long beat,
      Optional<SimulatedProcess> process,
      long since,
      long last,
      boolean onlyEcho) {}

  private record Beat(Machine controller, long incarnation, long number) {}

  private final Cluster cluster;
  private final Map<Beat, Long> heardNanos = new HashMap<>();
  private final Map<Pair, Contact> contacts = new HashMap<>();

  LeaderContacts(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Whether the leader has answered the worker's present process from then until now. */
  boolean isUnbrokenSince(long nanos, Machine leader, Machine worker) {
    Contact contact = contacts.get(new Pair(leader, cluster.nameOf(worker)));
    return contact != null
        && !contact.onlyEcho
        && contact.since <= nanos
        && now() - contact.last <= LONGEST_GAP
        && worker.process().isPresent()
        && worker.process().equals(contact.process);
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.controllers().contains(from) && cluster.isWorker(to)) {
      switch (Frames.decode(frame).message()) {
        case Message.Directive directive -> answered(from, directive);
        case Message.Directives(List<Message.Directive> all) ->
            all.forEach(directive -> answered(from, directive));
        default -> {}
      }
    }
  }

  @Override
  public void arrived(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) && cluster.controllers().contains(to)) {
      List<Message.Heartbeat> heard =
          switch (Frames.decode(frame).message()) {
            case Message.Heartbeat one -> List.of(one);
            case Message.Heartbeats relayed -> relayed.heartbeats();
            default -> List.of();
          };
      heard.forEach(
          each -> heardNanos.put(new Beat(to, each.worker().incarnation(), each.beat()), now()));
    }
  }

  /** A leader gives a worker up at once if its call there is refused, or is reset unanswered. */
  @Override
  public void unanswered(SimulatedProcess caller, Machine called) {
    if (caller.machine().process().equals(Optional.of(caller)) && cluster.isWorker(called)) {
      contacts.remove(new Pair(caller.machine(), cluster.nameOf(called)));
    }
  }

  private void answered(Machine leader, Message.Directive directive) {
    String name = directive.route().worker().name();
    long incarnation = directive.route().worker().incarnation();
    long beat = directive.route().beat();
    Pair pair = new Pair(leader, name);
    Contact before = contacts.get(pair);
    if (before != null && before.incarnation == incarnation && before.beat == beat) {
      // A leader also sends directives unasked, even to a worker that has long been silent.
      return;
    }
    if (before != null && before.incarnation == incarnation && now() - before.last <= LONGEST_GAP) {
      contacts.put(
          pair, new Contact(incarnation, beat, before.process, before.since, now(), false));
    } else {
      // A late heartbeat of a process that has ended says nothing of its successor.
      Optional<SimulatedProcess> process = cluster.processOf(directive.route().worker());
      // A new leader's first directive may echo what it heard long ago, as a standby.
      long age = now() - heardNanos.getOrDefault(new Beat(leader, incarnation, beat), now());
      contacts.put(pair, new Contact(incarnation, beat, process, now(), now(), age > LONGEST_GAP));
    }
  }

  private long now() {
    return cluster.world().eventQueue().now();
  }
}
