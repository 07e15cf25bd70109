package tessera.testkit.cluster;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/**
 * An outside client on a machine of its own. It asks until a leader answers, and an impatient one
 * asks again while its first copy is still being handled.
 */
public final class SimulatedClient implements Network.Receiver {
  private final World world;
  private final List<Machine> controllers;
  private final Network network;
  private final long patienceNanos;
  private final Network.Connection[] connections;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private int favourite;
  private long ids;

  private record Attempt(PendingRequest pending, int controller, Network.Connection connection) {}

  private static final class PendingRequest {
    final Request request;
    final Consumer<Reply> then;
    long patienceNanos;
    long latestAttempt;
    boolean answered;

    PendingRequest(Request request, Consumer<Reply> then, long patienceNanos) {
      this.patienceNanos = patienceNanos;
      this.request = request;
      this.then = then;
    }
  }

  public SimulatedClient(Cluster cluster, String name, long patienceNanos) {
    this.patienceNanos = patienceNanos;
    world = cluster.world();
    controllers = cluster.controllers();
    network = world.addMachine(name).boot().network();
    connections = new Network.Connection[controllers.size()];
  }

  /** Calls back once, with a reply that is neither "not the leader" nor "busy". */
  public void ask(Request request, Consumer<Reply> then) {
    attempt(new PendingRequest(request, then, patienceNanos));
  }

  private void attempt(PendingRequest pending) {
    if (connections[favourite] == null) {
      connections[favourite] = network.connect(controllers.get(favourite).address(), this);
      send(connections[favourite], new Message.Hello(""));
    }
    long id = ++ids;
    Attempt attempt = new Attempt(pending, favourite, connections[favourite]);
    pending.latestAttempt = id;
    attempts.put(id, attempt);
    send(attempt.connection, new Message.ClientRequest(id, pending.request));
    world.eventQueue().after(pending.patienceNanos, () -> giveUp(id, attempt));
  }

  private static void send(Network.Connection connection, Message message) {
    connection.send(Frames.head(message), ByteBuffer.allocate(0));
  }

  /** The attempt stays listed: a late answer to it counts as much as any other. */
  private void giveUp(long id, Attempt attempt) {
    PendingRequest pending = attempt.pending;
    if (attempts.containsKey(id) && isCurrent(id, attempt)) {
      if (pending.patienceNanos > SECOND && world.random().oneIn(2)) {
        attempt.connection.close();
        forget(attempt.connection);
      }
      turnFrom(attempt);
      pending.patienceNanos = Math.min(2 * pending.patienceNanos, 3 * SECOND);
      attempt(pending);
    }
  }

  private static boolean isCurrent(long id, Attempt attempt) {
    return !attempt.pending.answered && attempt.pending.latestAttempt == id;
  }

  private void turnFrom(Attempt attempt) {
    if (favourite == attempt.controller) {
      favourite = (favourite + 1) % controllers.size();
    }
  }

  private void retrySoon(long id, Attempt attempt) {
    world
        .eventQueue()
        .after(
            world.random().span(20 * MILLISECOND, 500 * MILLISECOND),
            () -> {
              if (isCurrent(id, attempt)) {
                attempt(attempt.pending);
              }
            });
  }

  @Override
  public void received(Network.Connection connection, ByteBuffer frame) {
    Message.ClientReply answer = (Message.ClientReply) Frames.decode(frame).message();
    Attempt attempt = attempts.remove(answer.id());
    if (attempt == null || attempt.pending.answered) {
      return;
    }
    switch (answer.reply()) {
      case Reply.NotLeader _ -> {
        turnFrom(attempt);
        retrySoon(answer.id(), attempt);
      }
      case Reply.Busy _ -> retrySoon(answer.id(), attempt);
      default -> {
        attempt.pending.answered = true;
        attempt.pending.then.accept(answer.reply());
      }
    }
  }

  @Override
  public void closed(Network.Connection connection) {
    forget(connection);
    for (Map.Entry<Long, Attempt> entry : new LinkedHashMap<>(attempts).entrySet()) {
      if (entry.getValue().connection.equals(connection)) {
        attempts.remove(entry.getKey());
        if (isCurrent(entry.getKey(), entry.getValue())) {
          turnFrom(entry.getValue());
          retrySoon(entry.getKey(), entry.getValue());
        }
      }
    }
  }

  private void forget(Network.Connection connection) {
    for (int i = 0; i < connections.length; i++) {
      if (connection.equals(connections[i])) {
        connections[i] = null;
      }
    }
  }
}
