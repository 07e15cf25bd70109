package tessera.core.rpc;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tessera.core.task.Ticks;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.WireException;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Connection;
import tessera.protocol.spi.Scheduler;

/**
 * Sends and receives a node's messages, by address: over its {@link Connections}, or as {@link
 * PathRepair} directs while one between workers cannot be made. Any message may be lost, and the
 * listener is told when. Runs on the event loop.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** Some networks forget an idle path, and take seconds to find it again, or never do. */
  private static final int KEEP_ALIVE_TICKS = 10 * Ticks.PER_SECOND;

  /** Called on the event loop. */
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
  private final PathRepair repair;
  private long ticks;

  public Peers(Scheduler scheduler, Network network, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    self = network.address();
    connections = new Connections(network, new Decoder());
    repair = new PathRepair(scheduler, self, connections, listener);
  }

  public void listen() {
    connections.listen();
  }

  public void send(String address, Message message) {
    send(address, message, Payload.NONE);
  }

  /** Sends a message, which may be lost. The caller keeps the payload. */
  public void send(String address, Message message, Payload payload) {
    reply(repair.routeTo(address), message, payload);
  }

  public static void reply(Connection connection, Message message) {
    reply(connection, message, Payload.NONE);
  }

  /** Sends on the connection that something arrived by, which is known to have worked. */
  public static void reply(Connection connection, Message message, Payload payload) {
    connection.send(Frames.head(message), payload.contents());
  }

  /** Keeps this node's paths alive, between jobs too, and repairs those that do not open. */
  public void tick(List<String> controllers) {
    ticks++;
    connections.tick();
    connections.addresses().stream().filter(this::isOpen).forEach(this::keepAlive);
    repair.tick(controllers);
  }

  /**
   * Says, at every tick for as long as it lasts, that what was sent to an address has had no answer
   * for so many ticks. The path is then repaired, and the listener told when to send again.
   */
  public void stalled(String address, int ticks) {
    repair.stalled(address, ticks);
  }

  /** Says that a connection has brought the answer to something sent. It is then kept in use. */
  public void answered(Connection connection) {
    repair.answered(connection);
  }

  /** Whether there is a direct connection that the other end has answered on. */
  public boolean isOpen(String address) {
    return connections.isOpen(address);
  }

  /** Whether a direct connection has been dialled, and has yet to be answered or to fail. */
  public boolean isDialling(String address) {
    return connections.has(address) && !isOpen(address);
  }

  /** Gives up on a connection that has gone silent. The next message makes a new one. */
  public void reset(String address) {
    repair.reconnect(address);
  }

  /** Closes every connection with an address that is no longer needed, whichever end made it. */
  public void hangUp(String address) {
    connections.closeAll(address);
  }

  /** Each address has its own tick, so that they are not all greeted at once. */
  private void keepAlive(String address) {
    if ((ticks + address.hashCode()) % KEEP_ALIVE_TICKS == 0) {
      reply(connections.to(address), new Message.Hello(self));
    }
  }

  private void received(Connection connection, Frames.Frame frame) {
    boolean answersADial = connections.isUnanswered(connection);
    connections.received(connection, frame.message());
    if (answersADial) {
      repair.answered(connection);
    }
    switch (frame.message()) {
      case Message.Hello _ -> {}
      case Message.DetourRequest request -> repair.received(connection, request);
      case Message.DetourOffer offer -> repair.received(offer);
      case Message.Detour detour -> repair.received(detour);
      default -> listener.received(connection, frame.message(), frame.payload());
    }
    String address = connections.addressOf(connection);
    if (address != null && isOpen(address)) {
      repair.opened(address);
    }
  }

  private void closed(Connection connection) {
    String address = connections.addressOf(connection);
    boolean refused = connections.isUnanswered(connection);
    boolean wasSentOn = connections.forget(connection);
    if (address == null) {
      listener.closed(connection);
    } else if (wasSentOn) {
      repair.lost(address, refused);
    }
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
