package tessera.engine.transport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Network;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Scheduler;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.WireException;

/**
 * A node's connections, by address: made when first needed, and shared by both directions. While a
 * connection between workers cannot be made, frames take a detour through a third.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int SEEK_TICKS = 5;
  static final int DETOUR_TICKS = 8;

  /** Some networks forget an idle path, and take seconds to find it again, or never do. */
  private static final int KEEP_ALIVE_TICKS = 10 * Ticks.PER_SECOND;

  /** Called on the loop. */
  public interface Listener {
    void received(Connection from, Message message, Payload payload);

    /**
     * What was last sent to the address may not have arrived.
     *
     * @param refused whether this was an attempt to connect that nobody answered
     */
    void lost(String address, boolean refused);

    /** A connection has ended whose other end gave no address. */
    default void closed(Connection connection) {}
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Listener listener;
  private final Map<String, Connection> byAddress = new TreeMap<>();
  private final Map<Connection, String> addresses = new LinkedHashMap<>();

  /** The tick at which each was dialled. */
  private final Map<Connection, Long> unanswered = new HashMap<>();

  private final Detours detours;
  private final Network.Receiver receiver = new Decoder();
  private long tick;

  public Peers(Scheduler scheduler, Network network, Listener listener) {
    this.scheduler = scheduler;
    this.network = network;
    this.listener = listener;
    detours = new Detours(network.address().hashCode());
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
    Optional<String> via = detours.viaTo(address);
    reply(via.isEmpty() ? direct : new Indirect(via.get(), address), message, payload);
  }

  /**
   * Keeps this node's paths alive, between jobs too, and looks for ways round those that are slow
   * to open. No way is sought to a controller, and none is asked to carry one.
   */
  public void tick(List<String> controllers) {
    tick++;
    List<String> sought = new ArrayList<>();
    for (String address : List.copyOf(byAddress.keySet())) {
      Long dialled = unanswered.get(byAddress.get(address));
      if (dialled == null) {
        if ((tick + address.hashCode()) % KEEP_ALIVE_TICKS == 0) {
          send(address, new Message.Hello(network.address()));
        }
      } else if (!controllers.contains(address)) {
        if (tick - dialled == SEEK_TICKS) {
          sought.add(address);
        } else if (tick - dialled >= DETOUR_TICKS && !isDetoured(address)) {
          detour(address, List.of());
        }
      }
    }
    if (!sought.isEmpty()) {
      byAddress.keySet().stream()
          .filter(address -> isOpen(address) && !controllers.contains(address))
          .toList()
          .forEach(address -> send(address, new Message.Seek(sought)));
    }
  }

  /** Whether there is a direct connection that the other end has answered on. */
  public boolean isOpen(String address) {
    Connection connection = byAddress.get(address);
    return connection != null && !unanswered.containsKey(connection);
  }

  boolean isDetoured(String address) {
    return detours.viaTo(address).isPresent();
  }

  /**
   * Sends to an address by the next way round, until it can be reached directly.
   *
   * @param otherwise who is to try, should nobody have offered
   */
  void detour(String address, List<String> otherwise) {
    if (detours.takeNext(address, otherwise)) {
      LOG.debug("reaching {} through {}", address, detours.viaTo(address).orElseThrow());
      listener.lost(address, false);
    }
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

  /** Closes every connection with an address that is no longer needed, whichever end made it. */
  public void hangUp(String address) {
    addresses.entrySet().stream()
        .filter(entry -> entry.getValue().equals(address))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(Connection::close);
  }

  private Connection dial(String address) {
    Connection connection = byAddress.get(address);
    if (connection == null) {
      connection = network.connect(address, receiver);
      byAddress.put(address, connection);
      addresses.put(connection, address);
      unanswered.put(connection, tick);
      reply(connection, new Message.Hello(network.address()));
    }
    return connection;
  }

  private void lost(String address, boolean refused) {
    if (!isDetoured(address)) {
      listener.lost(address, refused);
    }
    detours.beyond(address).forEach(beyond -> listener.lost(beyond, false));
  }

  private void received(Message.Detour detour) {
    if (!detour.to().equals(network.address())) {
      if (detour.via().equals(network.address())) {
        reply(dial(detour.to()), detour);
      }
      return;
    }
    if (!isOpen(detour.from()) && detours.heardThrough(detour.from(), detour.via())) {
      listener.lost(detour.from(), false);
    }
    try {
      Frames.Frame frame = Frames.decode(ByteBuffer.wrap(detour.frame()));
      listener.received(
          new Indirect(detour.via(), detour.from()), frame.message(), frame.payload());
    } catch (WireException e) {
      LOG.warn("dropping a frame from {}: {}", detour.from(), e.getMessage());
    }
  }

  private void received(Connection connection, Frames.Frame frame) {
    boolean dialled = unanswered.remove(connection) != null;
    switch (frame.message()) {
      case Message.Detour detour -> received(detour);
      case Message.Seek(List<String> sought) -> {
        List<String> open = sought.stream().filter(this::isOpen).toList();
        if (!open.isEmpty()) {
          reply(connection, new Message.Offer(network.address(), open));
        }
      }
      case Message.Offer(String via, List<String> open) ->
          open.stream().filter(each -> !isOpen(each)).forEach(each -> detours.offered(each, via));
      case Message.Hello(String address) -> {
        if (!dialled && !address.isEmpty() && addresses.putIfAbsent(connection, address) == null) {
          byAddress.putIfAbsent(address, connection);
          reply(connection, new Message.Hello(network.address()));
        }
      }
      default -> listener.received(connection, frame.message(), frame.payload());
    }
    String peer = addresses.get(connection);
    if (peer != null && isOpen(peer) && detours.end(peer)) {
      listener.lost(peer, false);
    }
  }

  private void closed(Connection connection) {
    boolean refused = unanswered.remove(connection) != null;
    String address = addresses.remove(connection);
    if (address == null) {
      listener.closed(connection);
    } else if (byAddress.remove(address, connection)) {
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

    /** Any frame carries this node's build, so the other end can say what is wrong too. */
    private void refuse(Connection connection) {
      reply(connection, new Message.Hello(""));
      scheduler.schedule(Ticks.LENGTH, connection::close);
    }
  }
}
