package tessera.core.rpc;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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
 * Sends and receives a node's messages, by address: over a direct connection, or as {@link
 * PathRepair} directs while one between workers cannot be made. Any message may be lost, and the
 * listener is told when. Runs on the event loop.
 *
 * <p>Connections are made when first needed, and shared by both directions. Each begins with a
 * {@link Message.Hello} from the end that dialled, and is open once the other has answered.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** How long a worker waits for a controller to answer a dial, before it dials again. */
  public static final int REDIAL_TICKS = 30 * Ticks.PER_SECOND;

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
    default void lost(String address, boolean refused) {}

    /** A connection has ended whose other end gave no address. */
    default void closed(Connection connection) {}
  }

  /** This node's own requests. Their replies never reach the listener. */
  public final RequestClient requests;

  final SparePaths spare = new SparePaths(this);

  private final Scheduler scheduler;
  private final Network network;
  private final Listener listener;
  private final Decoder decoder = new Decoder();
  private final PathRepair repair;

  /**
   * The connection to send on. If both ends dial at once there is a second, which only receives.
   */
  private final Map<String, Connection> byAddress = new TreeMap<>();

  private final Map<Connection, String> addresses = new LinkedHashMap<>();

  /** When each connection that is still unanswered was dialled. */
  private final Map<Connection, Long> unanswered = new HashMap<>();

  /** Connections that went silent. Each may only be slow, and is kept until its successor opens. */
  private final Map<String, Connection> fallbacks = new HashMap<>();

  private long ticks;

  public Peers(Scheduler scheduler, Network network, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.network = network;
    requests = new RequestClient(scheduler, this);
    repair = new PathRepair(scheduler, network.address(), this);
  }

  public void listen() {
    network.accept(decoder);
  }

  public void send(String address, Message message) {
    send(address, message, Payload.NONE);
  }

  /** Sends a message, which may be lost. The caller keeps the payload. */
  public void send(String address, Message message, Payload payload) {
    spare.needed(address);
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
    for (String address : addresses()) {
      // Each address has its own tick, so that they are not all greeted at once.
      if (isOpen(address) && (ticks + address.hashCode()) % KEEP_ALIVE_TICKS == 0) {
        greet(to(address));
      }
    }
    spare.tick();
    repair.tick(controllers);
  }

  /**
   * Says, at every tick for as long as it lasts, that what was sent to an address has had no answer
   * for so many ticks. The path is then repaired, and the listener told when to send again.
   */
  public void stalled(String address, int ticks) {
    repair.stalled(address, ticks);
  }

  /**
   * Says that a connection has brought the answer to something sent, so it works in both
   * directions. If its address is being dialled again, that is abandoned, and this connection is
   * sent on instead.
   */
  public void answered(Connection connection) {
    String address = addresses.get(connection);
    if (address != null && fallbacks.remove(address) != null) {
      close(byAddress.put(address, connection));
      spare.wasOnlySlow(address);
      repair.redialWasNeedless(address);
    }
  }

  /** Whether there is a direct connection that the other end has answered on. */
  public boolean isOpen(String address) {
    return has(address) && !unanswered.containsKey(byAddress.get(address));
  }

  /** Whether a direct connection has been dialled, and has yet to be answered or to fail. */
  public boolean isDialling(String address) {
    return has(address) && !isOpen(address);
  }

  /** Gives up on a connection that has gone silent. The next message makes a new one. */
  public void reset(String address) {
    close(byAddress.remove(address));
    close(fallbacks.remove(address));
    repair.lost(address, false);
  }

  /** Closes every connection with an address that is no longer needed, whichever end made it. */
  public void hangUp(String address) {
    List.copyOf(addresses.keySet()).stream()
        .filter(each -> address.equals(addresses.get(each)))
        .forEach(Connection::close);
  }

  /** The connection to send on, which is dialled if there is none. */
  Connection to(String address) {
    Connection connection = byAddress.get(address);
    if (connection == null) {
      connection =
          network.connect(address, decoder, Frames.head(new Message.Hello(network.address())));
      byAddress.put(address, connection);
      addresses.put(connection, address);
      unanswered.put(connection, ticks);
    }
    return connection;
  }

  /** Every address that has a connection, open or not, in order. */
  List<String> addresses() {
    return List.copyOf(byAddress.keySet());
  }

  /** Whether there is a connection to send on, open or not. */
  boolean has(String address) {
    return byAddress.containsKey(address);
  }

  /** How long ago an address that has yet to answer was dialled. */
  long ticksUnanswered(String address) {
    return ticks - unanswered.getOrDefault(byAddress.get(address), ticks);
  }

  /** Dials the address anew. The oldest silent connection or dial is kept as the fallback. */
  void redial(String address) {
    spare.wentSilent(address);
    Connection silent = byAddress.remove(address);
    if (silent != null && fallbacks.putIfAbsent(address, silent) != null) {
      close(silent);
    }
    to(address);
  }

  private void close(@Nullable Connection connection) {
    if (connection != null) {
      addresses.remove(connection);
      connection.close();
    }
  }

  private void greet(Connection connection) {
    reply(connection, new Message.Hello(network.address()));
  }

  private void received(Connection connection, Frames.Frame frame) {
    String address = addresses.get(connection);
    if (unanswered.remove(connection) != null) {
      if (address != null && connection.equals(byAddress.get(address))) {
        close(fallbacks.remove(address));
      }
      answered(connection);
    } else if (address == null
        && frame.message() instanceof Message.Hello(String dialler)
        && !dialler.isEmpty()) {
      addresses.put(connection, dialler);
      byAddress.putIfAbsent(dialler, connection);
      greet(connection);
    }
    switch (frame.message()) {
      case Message.Hello _ -> {}
      case Message.DetourRequest request -> repair.received(connection, request);
      case Message.DetourOffer offer -> repair.received(offer);
      case Message.Detour detour -> repair.received(detour);
      default -> deliver(connection, frame);
    }
    Optional.ofNullable(addresses.get(connection)).filter(this::isOpen).ifPresent(repair::opened);
  }

  void deliver(Connection from, Frames.Frame frame) {
    if (frame.message() instanceof Message.ClientReply reply) {
      requests.answered(reply, frame.payload());
    } else {
      listener.received(from, frame.message(), frame.payload());
    }
  }

  void reportLoss(String address, boolean refused) {
    requests.lost(address);
    listener.lost(address, refused);
  }

  private void closed(Connection connection) {
    boolean refused = unanswered.remove(connection) != null;
    String address = addresses.remove(connection);
    if (address == null) {
      listener.closed(connection);
    } else if (!fallbacks.remove(address, connection) && byAddress.remove(address, connection)) {
      close(fallbacks.remove(address));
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
