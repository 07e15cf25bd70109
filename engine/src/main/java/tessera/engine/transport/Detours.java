package tessera.engine.transport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Network.Connection;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Identity;
import tessera.engine.wire.Message;
import tessera.engine.wire.WireException;

/**
 * How a node reaches an address through a third node, while it cannot do so directly. Lives on the
 * loop.
 *
 * <pre>
 * direct, unproven or proven --this node takes the next way--> unproven
 * direct or unproven --a frame comes through a third node--> proven, by that node
 * unproven or proven --the direct path answers--> direct
 * </pre>
 *
 * <p>Each change of way is reported as a loss, so that what was sent by the old one is sent again.
 */
final class Detours {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  private final String self;
  private final Connections connections;
  private final Peers.Listener listener;
  private final Map<String, String> vias = new TreeMap<>();
  private final Set<String> unproven = new HashSet<>();
  private final Map<String, List<String>> offers = new HashMap<>();
  private int turn;

  Detours(String self, Connections connections, Peers.Listener listener) {
    this.self = self;
    this.connections = connections;
    this.listener = listener;
    // Nodes start at different turns, so that they do not all choose the same neighbour.
    turn = self.hashCode();
  }

  boolean leadsTo(String address) {
    return vias.containsKey(address);
  }

  Optional<Connection> to(String address) {
    return Optional.ofNullable(vias.get(address)).map(via -> new Indirect(via, address));
  }

  /** The addresses that are reached through this one. */
  List<String> beyond(String via) {
    return vias.keySet().stream().filter(address -> via.equals(vias.get(address))).toList();
  }

  /**
   * Takes the next way to an address, if there is one. An offer is best, since both its halves are
   * in use already; but each gets one try, as it may have gone stale.
   */
  void takeNext(String address, List<String> otherwise) {
    List<String> offered = offers.getOrDefault(address, List.of());
    if (offered.isEmpty() && otherwise.isEmpty()) {
      return;
    }
    turn++;
    String via =
        offered.isEmpty()
            ? otherwise.get(Math.floorMod(turn, otherwise.size()))
            : offered.remove(Math.floorMod(turn, offered.size()));
    LOG.debug("reaching {} through {}", address, via);
    vias.put(address, via);
    unproven.add(address);
    listener.lost(address, false);
  }

  /** The direct path answers. */
  void end(String address) {
    offers.remove(address);
    unproven.remove(address);
    if (vias.remove(address) != null) {
      listener.lost(address, false);
    }
  }

  void received(Connection from, Message.Seek seek) {
    List<String> open = seek.addresses().stream().filter(connections::isOpen).toList();
    if (!open.isEmpty()) {
      Peers.reply(from, new Message.Offer(self, open));
    }
  }

  void received(Message.Offer offer) {
    for (String address : offer.addresses()) {
      if (!connections.isOpen(address)) {
        List<String> known = offers.computeIfAbsent(address, _ -> new ArrayList<>());
        if (!known.contains(offer.via())) {
          known.add(offer.via());
        }
      }
    }
  }

  void received(Message.Detour detour) {
    if (detour.to().equals(self)) {
      adoptWayBack(detour.from(), detour.via());
      deliver(detour);
    } else if (detour.via().equals(self)) {
      Peers.reply(connections.to(detour.to()), detour);
    }
  }

  /** A way that has just worked beats one of this node's own choosing that has yet to. */
  private void adoptWayBack(String address, String via) {
    if (connections.isOpen(address)) {
      return;
    }
    boolean undecided = unproven.remove(address) || !vias.containsKey(address);
    if (undecided && !via.equals(vias.put(address, via))) {
      listener.lost(address, false);
    }
  }

  private void deliver(Message.Detour detour) {
    try {
      Frames.Frame frame = Frames.decode(ByteBuffer.wrap(detour.frame()));
      listener.received(
          new Indirect(detour.via(), detour.from()), frame.message(), frame.payload());
    } catch (WireException e) {
      LOG.warn("dropping a frame from {}: {}", detour.from(), e.getMessage());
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
    public Optional<Identity> peer() {
      return Optional.of(Identity.ANY_NODE);
    }

    @Override
    public void send(ByteBuffer head, ByteBuffer body) {
      byte[] frame =
          ByteBuffer.allocate(head.remaining() + body.remaining()).put(head).put(body).array();
      Peers.reply(connections.to(via), new Message.Detour(self, via, to, frame));
    }

    @Override
    public void close() {}
  }
}
