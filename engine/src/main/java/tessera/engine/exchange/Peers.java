package tessera.engine.exchange;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Network;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Scheduler;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.WireException;

/**
 * A node's connections, by address: made when first needed, and shared by both directions. While a
 * connection cannot be made, frames can take a detour through a third node.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** Called on the loop. */
  public interface Listener {
    void received(Connection from, Message message, Payload payload);

    /**
     * What was last sent to the address may not have arrived.
     *
     * @param refused whether this was an attempt to connect that nobody answered
     */
    void lost(String address, boolean refused);
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Listener listener;
  private final Map<String, Connection> byAddress = new HashMap<>();
  private final Map<Connection, String> addresses = new HashMap<>();
  private final Set<Connection> unanswered = new HashSet<>();
  private final Map<String, String> vias = new TreeMap<>();
  private final Set<String> unproven = new HashSet<>();
  private final Network.Receiver receiver = new Decoder();

  public Peers(Scheduler scheduler, Network network, Listener listener) {
    this.scheduler = scheduler;
    this.network = network;
    this.listener = listener;
  }

  public void listen() {
    network.accept(receiver);
  }

  public void send(String address, Message message) {
    send(address, message, Payload.NONE);
  }

  /** Sends a message, which may be lost. The caller keeps the payload. */
  public void send(String address, Message message, Payload payload) {
    // Dialled even during a detour, which ends as soon as the direct path answers.
    Connection direct = dial(address);
    String via = vias.get(address);
    reply(via == null ? direct : new Indirect(via, address), message, payload);
  }

  /** Whether there is a direct connection that the other end has answered on. */
  boolean isOpen(String address) {
    Connection connection = byAddress.get(address);
    return connection != null && !unanswered.contains(connection);
  }

  boolean isDetoured(String address) {
    return vias.containsKey(address);
  }

  /** Sends to an address through another, until it can be reached directly. */
  void detour(String address, String via) {
    LOG.debug("reaching {} through {}", address, via);
    vias.put(address, via);
    unproven.add(address);
    listener.lost(address, false);
  }

  public static void reply(Connection connection, Message message) {
    reply(connection, message, Payload.NONE);
  }

  /** Sends on the connection that something arrived by, which is known to have worked. */
  public static void reply(Connection connection, Message message, Payload payload) {
    connection.send(Frames.head(message), payload.contents());
  }

  /** Gives up on a connection that has gone silent. The next message makes a new one. */
  public void reset(String address) {
    Connection connection = byAddress.remove(address);
    if (connection != null) {
      addresses.remove(connection);
      connection.close();
    }
    lost(address, false);
  }

  private Connection dial(String address) {
    Connection connection = byAddress.get(address);
    if (connection == null) {
      connection = network.connect(address, receiver);
      byAddress.put(address, connection);
      addresses.put(connection, address);
      unanswered.add(connection);
      reply(connection, new Message.Hello(network.address()));
    }
    return connection;
  }

  private void lost(String address, boolean refused) {
    if (!isDetoured(address)) {
      listener.lost(address, refused);
    }
    List.copyOf(vias.keySet()).stream()
        .filter(beyond -> address.equals(vias.get(beyond)))
        .forEach(beyond -> listener.lost(beyond, false));
  }

  private void received(Message.Detour detour) {
    if (!detour.to().equals(network.address())) {
      if (detour.via().equals(network.address())) {
        reply(dial(detour.to()), detour);
      }
      return;
    }
    // A way that has just worked beats one of this node's own choosing that has yet to.
    boolean better = !isDetoured(detour.from()) || unproven.contains(detour.from());
    if (!isOpen(detour.from()) && better && !detour.via().equals(vias.get(detour.from()))) {
      detour(detour.from(), detour.via());
    }
    unproven.remove(detour.from());
    try {
      Frames.Frame frame = Frames.decode(ByteBuffer.wrap(detour.frame()));
      listener.received(
          new Indirect(detour.via(), detour.from()), frame.message(), frame.payload());
    } catch (WireException e) {
      LOG.warn("dropping a frame from {}: {}", detour.from(), e.getMessage());
    }
  }

  private void received(Connection connection, Frames.Frame frame) {
    boolean dialled = unanswered.remove(connection);
    if (frame.message() instanceof Message.Detour detour) {
      received(detour);
    } else if (!(frame.message() instanceof Message.Hello(String address))) {
      listener.received(connection, frame.message(), frame.payload());
    } else if (!dialled
        && !address.isEmpty()
        && addresses.putIfAbsent(connection, address) == null) {
      byAddress.putIfAbsent(address, connection);
      reply(connection, new Message.Hello(network.address()));
    }
    String peer = addresses.get(connection);
    if (peer != null && isDetoured(peer) && isOpen(peer)) {
      vias.remove(peer);
      unproven.remove(peer);
      listener.lost(peer, false);
    }
  }

  private void closed(Connection connection) {
    boolean refused = unanswered.remove(connection);
    String address = addresses.remove(connection);
    if (address != null && byAddress.remove(address, connection)) {
      lost(address, refused);
    }
  }

  /** A way to one node through another. */
  private final class Indirect implements Connection {
    private final String via;
    private final String to;

    Indirect(String via, String to) {
      this.via = via;
      this.to = to;
    }

    @Override
    public void send(ByteBuffer head, ByteBuffer body) {
      byte[] frame =
          ByteBuffer.allocate(head.remaining() + body.remaining()).put(head).put(body).array();
      reply(dial(via), new Message.Detour(network.address(), via, to, frame));
    }

    @Override
    public void close() {}
  }

  /** Decodes on the network's threads, so that the loop copies no incoming bytes. */
  private final class Decoder implements Network.Receiver {
    @Override
    public void received(Connection connection, ByteBuffer bytes) {
      try {
        Frames.Frame frame = Frames.decode(bytes);
        scheduler.post(() -> Peers.this.received(connection, frame));
      } catch (WireException e) {
        LOG.warn("refusing {}: {}", connection, e.getMessage());
        scheduler.post(() -> refuse(connection));
      }
    }

    @Override
    public void closed(Connection connection) {
      scheduler.post(() -> Peers.this.closed(connection));
    }

    /** Any frame carries this node's version, so the other end can say what is wrong too. */
    private void refuse(Connection connection) {
      reply(connection, new Message.Hello(""));
      scheduler.schedule(Ticks.LENGTH, connection::close);
    }
  }
}
