package tessera.testkit.cluster;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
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
  private final Machine machine;
  private final Network network;
  private final long firstPatienceNanos;

  /** By the controller's number. */
  private final Map<Integer, Network.Connection> connections = new HashMap<>();

  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private Function<Message.ClientRequest, Message> envelope = request -> request;
  private int favourite;
  private long ids;
  private String lastProblem = "";

  private record Attempt(
      long id, PendingRequest pending, int controller, Network.Connection connection) {
    boolean isCurrent() {
      return !pending.answered && pending.latestAttempt == id;
    }
  }

  private final class PendingRequest {
    final Request request;
    final Consumer<Reply> then;
    long patienceNanos = firstPatienceNanos;
    long latestAttempt;
    boolean answered;

    PendingRequest(Request request, Consumer<Reply> then) {
      this.request = request;
      this.then = then;
    }
  }

  public SimulatedClient(Cluster cluster, String name, long patienceNanos) {
    firstPatienceNanos = patienceNanos;
    world = cluster.world();
    controllers = cluster.controllers();
    machine = world.addMachine(name);
    network = machine.boot().network();
  }

  public Machine machine() {
    return machine;
  }

  /** Calls back once, with a reply that is neither "not the leader" nor "busy". */
  public void ask(Request request, Consumer<Reply> then) {
    attempt(new PendingRequest(request, then));
  }

  /** From now on it asks as a controller does for an HTTP client with these credentials. */
  public void actAs(Identity credentials, boolean anyOwner) {
    envelope = request -> new Message.ForwardedRequest(credentials, anyOwner, request);
  }

  /** The last reason that a controller gave for not leading; or empty. */
  public String lastProblem() {
    return lastProblem;
  }

  private void attempt(PendingRequest pending) {
    Network.Connection connection = connections.get(favourite);
    if (connection == null) {
      connection = network.connect(controllers.get(favourite).address(), this);
      connections.put(favourite, connection);
      send(connection, new Message.Hello(""));
    }
    long id = ++ids;
    Attempt attempt = new Attempt(id, pending, favourite, connection);
    pending.latestAttempt = id;
    attempts.put(id, attempt);
    send(attempt.connection, envelope.apply(new Message.ClientRequest(id, pending.request)));
    world.eventQueue().after(pending.patienceNanos, () -> giveUp(attempt));
  }

  private static void send(Network.Connection connection, Message message) {
    connection.send(Frames.head(message), ByteBuffer.allocate(0));
  }

  /** The attempt stays listed: a late answer to it counts as much as any other. */
  private void giveUp(Attempt attempt) {
    PendingRequest pending = attempt.pending;
    if (attempts.containsKey(attempt.id) && attempt.isCurrent()) {
      if (pending.patienceNanos > SECOND && world.random().oneIn(2)) {
        attempt.connection.close();
        connections.values().remove(attempt.connection);
      }
      turnFrom(attempt);
      pending.patienceNanos = Math.min(2 * pending.patienceNanos, 3 * SECOND);
      attempt(pending);
    }
  }

  private void turnFrom(Attempt attempt) {
    if (favourite == attempt.controller) {
      favourite = (favourite + 1) % controllers.size();
    }
  }

  private void retrySoon(Attempt attempt) {
    long nanos = world.random().span(20 * MILLISECOND, 500 * MILLISECOND);
    world.eventQueue().after(nanos, () -> retryIfCurrent(attempt));
  }

  private void retryIfCurrent(Attempt attempt) {
    if (attempt.isCurrent()) {
      attempt(attempt.pending);
    }
  }

  @Override
  public void received(Network.Connection connection, ByteBuffer frame) {
    Message.ClientReply answer = (Message.ClientReply) Frames.decode(frame).message();
    Attempt attempt = attempts.remove(answer.id());
    if (attempt == null || attempt.pending.answered) {
      return;
    }
    switch (answer.reply()) {
      case Reply.NotLeader(String problem, _) -> {
        lastProblem = problem.isEmpty() ? lastProblem : problem;
        turnFrom(attempt);
        retrySoon(attempt);
      }
      case Reply.Busy _ -> retrySoon(attempt);
      default -> {
        attempt.pending.answered = true;
        attempt.pending.then.accept(answer.reply());
      }
    }
  }

  @Override
  public void closed(Network.Connection connection) {
    connections.values().remove(connection);
    for (Attempt attempt : List.copyOf(attempts.values())) {
      if (attempt.connection.equals(connection)) {
        attempts.remove(attempt.id);
        if (attempt.isCurrent()) {
          turnFrom(attempt);
          retrySoon(attempt);
        }
      }
    }
  }
}
