package tessera.core.rpc;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Message;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Connection;

/**
 * A node's direct connections: made when first needed, and shared by both directions. Each begins
 * with a {@link Message.Hello} from the end that dialled, and is open once the other has answered.
 * Runs on the event loop.
 */
final class Connections {
  private final Network network;
  private final Network.Receiver receiver;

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

  Connections(Network network, Network.Receiver receiver) {
    this.network = network;
    this.receiver = receiver;
  }

  void listen() {
    network.accept(receiver);
  }

  void tick() {
    ticks++;
  }

  /** The connection to send on, which is dialled if there is none. */
  Connection to(String address) {
    Connection connection = byAddress.get(address);
    if (connection == null) {
      connection = network.connect(address, receiver);
      byAddress.put(address, connection);
      addresses.put(connection, address);
      unanswered.put(connection, ticks);
      Peers.reply(connection, new Message.Hello(network.address()));
    }
    return connection;
  }

  /** Every address that has a connection, open or not, in order. */
  List<String> addresses() {
    return List.copyOf(byAddress.keySet());
  }

  /** Where the other end listens, if that is known. */
  @Nullable String addressOf(Connection connection) {
    return addresses.get(connection);
  }

  /** Whether there is a connection to send on, open or not. */
  boolean has(String address) {
    return byAddress.containsKey(address);
  }

  boolean isOpen(String address) {
    Connection connection = byAddress.get(address);
    return connection != null && !unanswered.containsKey(connection);
  }

  /** How long ago an address that has yet to answer was dialled. */
  long ticksUnanswered(String address) {
    return ticks - unanswered.getOrDefault(byAddress.get(address), ticks);
  }

  /**
   * Takes note of any message that arrives, and answers the greeting of a node that has dialled.
   */
  void received(Connection connection, Message message) {
    boolean dialledHere = unanswered.remove(connection) != null;
    String dialled = dialledHere ? addresses.get(connection) : null;
    if (dialled != null && connection.equals(byAddress.get(dialled))) {
      close(fallbacks.remove(dialled));
    }
    if (!dialledHere
        && message instanceof Message.Hello(String address)
        && !address.isEmpty()
        && addresses.putIfAbsent(connection, address) == null) {
      byAddress.putIfAbsent(address, connection);
      Peers.reply(connection, new Message.Hello(network.address()));
    }
  }

  /** Whether this node dialled it, and nothing has come back. */
  boolean isUnanswered(Connection connection) {
    return unanswered.containsKey(connection);
  }

  /** Forgets a connection that has ended. Returns whether it was one to send on. */
  boolean forget(Connection connection) {
    unanswered.remove(connection);
    String address = addresses.remove(connection);
    if (address == null || fallbacks.remove(address, connection)) {
      return false;
    }
    boolean sentOn = byAddress.remove(address, connection);
    if (sentOn) {
      close(fallbacks.remove(address));
    }
    return sentOn;
  }

  /** Dials the address anew. The oldest silent connection or dial is kept as the fallback. */
  void redial(String address) {
    Connection silent = byAddress.remove(address);
    if (silent != null && fallbacks.putIfAbsent(address, silent) != null) {
      close(silent);
    }
    to(address);
  }

  /**
   * Abandons a redial of this connection's address, and sends on this connection instead. It is the
   * fallback, or one that the other end dialled. Returns whether there was such a redial.
   */
  boolean reinstate(Connection connection) {
    String address = addresses.get(connection);
    if (address == null || !fallbacks.containsKey(address)) {
      return false;
    }
    fallbacks.remove(address);
    close(byAddress.put(address, connection));
    return true;
  }

  /** Closes the sending connection, and forgets it without waiting for the network to say so. */
  void drop(String address) {
    close(byAddress.remove(address));
    close(fallbacks.remove(address));
  }

  private void close(@Nullable Connection connection) {
    if (connection != null) {
      addresses.remove(connection);
      connection.close();
    }
  }

  void closeAll(String address) {
    addresses.entrySet().stream()
        .filter(entry -> entry.getValue().equals(address))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(Connection::close);
  }
}
