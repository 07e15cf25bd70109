package tessera.engine.transport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tessera.engine.port.Network;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Scheduler;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Identity;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.WireException;

/**
 * Sends and receives a node's messages, by address: over its {@link Connections}, or by {@link
 * Detours} while one between workers cannot be made. Any message may be lost, and the listener is
 * told when. Lives on the loop.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** How long a dial goes unanswered before the neighbours are asked for a way round. */
  private static final int SEEK_TICKS = 5;

  /** How long before one is taken. Their offers have come by then. */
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
  private final String self;
  private final Listener listener;
  private final Connections connections;
  private final Detours detours;
  private long ticks;

  public Peers(Scheduler scheduler, Network network, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    self = network.address();
    connections = new Connections(network, new Decoder());
    detours = new Detours(self, connections, listener);
  }

  public void listen() {
    connections.listen();
  }

  public void send(String address, Message message) {
    send(address, message, Payload.NONE);
  }

  /** Sends a message, which may be lost. The caller keeps the payload. */
  public void send(String address, Message message, Payload payload) {
    // Dialled even during a detour, which ends as soon as the direct path answers.
    Connection direct = connections.to(address);
    reply(detours.to(address).orElse(direct), message, payload);
  }

  public static void reply(Connection connection, Message message) {
    reply(connection, message, Payload.NONE);
  }

  /** Sends on the connection that something arrived by, which is known to have worked. */
  public static void reply(Connection connection, Message message, Payload payload) {
    connection.send(Frames.head(message), payload.contents());
  }

  /**
   * Keeps this node's paths alive, between jobs too, and looks for ways round those that are slow
   * to open. No way is sought to a controller, and none is asked to carry one.
   */
  public void tick(List<String> controllers) {
    ticks++;
    connections.tick();
    List<String> sought = new ArrayList<>();
    for (String address : connections.addresses()) {
      if (isOpen(address)) {
        keepAlive(address);
      } else if (!controllers.contains(address)) {
        long waitedTicks = connections.ticksUnanswered(address);
        if (waitedTicks == SEEK_TICKS) {
          sought.add(address);
        } else if (waitedTicks >= DETOUR_TICKS && !isDetoured(address)) {
          detour(address, List.of());
        }
      }
    }
    if (!sought.isEmpty()) {
      connections.addresses().stream()
          .filter(address -> isOpen(address) && !controllers.contains(address))
          .forEach(neighbour -> send(neighbour, new Message.Seek(sought)));
    }
  }

  /** Whether there is a direct connection that the other end has answered on. */
  public boolean isOpen(String address) {
    return connections.isOpen(address);
  }

  /** Gives up on a connection that has gone silent. The next message makes a new one. */
  public void reset(String address) {
    connections.drop(address);
    lost(address, false);
  }

  /** Closes every connection with an address that is no longer needed, whichever end made it. */
  public void hangUp(String address) {
    connections.closeAll(address);
  }

  boolean isDetoured(String address) {
    return detours.leadsTo(address);
  }

  /**
   * Sends to an address by the next way round, until it can be reached directly.
   *
   * @param otherwise who is to try, should nobody have offered
   */
  void detour(String address, List<String> otherwise) {
    detours.takeNext(address, otherwise);
  }

  /** Each address has its own tick, so that they are not all greeted at once. */
  private void keepAlive(String address) {
    if ((ticks + address.hashCode()) % KEEP_ALIVE_TICKS == 0) {
      send(address, new Message.Hello(self));
    }
  }

  private void received(Connection connection, Frames.Frame frame) {
    connections.received(connection, frame.message());
    switch (frame.message()) {
      case Message.Hello _ -> {}
      case Message.Seek seek -> detours.received(connection, seek);
      case Message.Offer offer -> detours.received(offer);
      case Message.Detour detour -> detours.received(detour);
      default -> listener.received(connection, frame.message(), frame.payload());
    }
    String address = connections.addressOf(connection);
    if (address != null && isOpen(address)) {
      detours.end(address);
    }
  }

  private void closed(Connection connection) {
    String address = connections.addressOf(connection);
    boolean refused = connections.isUnanswered(connection);
    boolean wasSentOn = connections.forget(connection);
    if (address == null) {
      listener.closed(connection);
    } else if (wasSentOn) {
      lost(address, refused);
    }
  }

  /** A direct connection is gone, and with it whatever took a detour over it. */
  private void lost(String address, boolean refused) {
    if (!isDetoured(address)) {
      listener.lost(address, refused);
    }
    detours.beyond(address).forEach(beyond -> listener.lost(beyond, false));
  }

  /** Decodes on the network's threads, so that the loop copies no incoming bytes. */
  private final class Decoder implements Network.Receiver {
    @Override
    public void received(Connection connection, ByteBuffer bytes) {
      Optional<Identity> sender = connection.peer();
      if (sender.isEmpty()) {
        return;
      }
      try {
        Frames.Frame frame = Frames.decode(bytes, sender.get().role());
        scheduler.post(() -> Peers.this.received(connection, frame));
      } catch (WireException e) {
        // A client must not be able to fill the log.
        LOG.atLevel(sender.get().isNode() ? Level.WARN : Level.DEBUG)
            .log("refusing {}: {}", connection, e.getMessage());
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
      if (connection.peer().filter(Identity::isNode).isPresent()) {
        scheduler.schedule(Ticks.LENGTH, connection::close);
      } else {
        connection.close();
      }
    }
  }
}
