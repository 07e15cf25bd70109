package tessera.core.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.WireException;
import tessera.protocol.spi.Network.Connection;
import tessera.protocol.spi.Scheduler;

/**
 * Repairs a network path that has gone silent: it reconnects, and meanwhile takes a detour through
 * a third node. Runs on the event loop.
 *
 * <pre>
 * open --what was sent has no answer for 2 s: reconnect--> dialling
 * dialling --0.5 s: ask the neighbours who is connected--> seeking --0.8 s--> on a detour
 * on a detour --no answer for 1.5 s--> on the next detour
 * dialling or seeking --a frame comes through a third node--> on a detour through that node
 * any state --the direct path answers, on the old connection or the new--> open
 * </pre>
 *
 * <p>The old connection is kept until the new one opens (make before break). On a congested path it
 * answers first, since a handshake takes several round trips. The timeout was then spurious, and
 * for a while this node waits longer, as in TCP's Eifel response (RFC 4015).
 *
 * <p>It sees unanswered dials itself. Whoever waits for an answer, such as a stream or a fetch,
 * reports that through {@link #stalled} and has no remedy of its own. Each change of route is
 * reported as a loss, so that what was sent by the old one is sent again.
 */
final class PathRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PathRepair.class);

  /** How long a dial goes unanswered before the neighbours are asked for a detour. */
  private static final int SEEK_TICKS = 5;

  /** How long before one is taken. Their offers have come by then. */
  private static final int DETOUR_TICKS = 8;

  private static final int NEXT_DETOUR_TICKS = 15;

  /** A spare path stays with its relay until it has stalled for so long: that may be only busy. */
  private static final int RELAY_TICKS = 12 * Ticks.PER_SECOND;

  /** Reconnecting sends everything again, so the interval doubles up to the longest. */
  private static final int FIRST_RECONNECT_TICKS = 2 * Ticks.PER_SECOND;

  private static final int LONGEST_RECONNECT_TICKS = 8 * FIRST_RECONNECT_TICKS;

  /**
   * When all connections are slow to open, everyone turns to the few nodes that they reached first.
   * Without a limit those would end up connected to the whole cluster.
   */
  private static final int MAX_DIALLED_FOR_OTHERS = 4;

  /** Added to the wait before a reconnection, for a while after one has proved needless. */
  private static final int CONGESTION_TICKS = 3 * Ticks.PER_SECOND;

  private static final Duration CONGESTION_MEMORY = Duration.ofSeconds(30);

  private static final int UNUSED_TICKS = 10 * Ticks.PER_SECOND;

  private final Scheduler scheduler;
  private final String self;
  private final Peers peers;

  private final Map<String, String> vias = new TreeMap<>();
  private final Set<String> unproven = new HashSet<>();
  private final Map<String, List<String>> offers = new HashMap<>();
  private final Map<String, Long> stalledUntilTicks = new HashMap<>();
  private final Map<String, Long> closedSinceTicks = new HashMap<>();

  /** The connections that this node has only to carry detours, and when each last did. */
  private final Map<String, Long> dialledForOthers = new TreeMap<>();

  private List<String> controllers = List.of();
  private long ticks;

  private int turn;
  private OptionalLong congestedUntilNanos = OptionalLong.empty();

  PathRepair(Scheduler scheduler, String self, Peers peers) {
    this.scheduler = scheduler;
    this.self = self;
    this.peers = peers;

    // Nodes start at different turns, so that they do not all choose the same neighbour.
    turn = self.hashCode();
  }

  /** Looks after unanswered dials. No detour is sought to a controller, and none carries one. */
  void tick(List<String> controllerAddresses) {
    controllers = controllerAddresses;
    ticks++;

    List<String> sought = new ArrayList<>();
    for (String address : peers.addresses()) {
      if (peers.isOpen(address)
          || controllers.contains(address)
          || peers.spare.isDialling(address)
          || dialledForOthers.containsKey(address)) {
        continue;
      }
      long waitedTicks = peers.ticksUnanswered(address);
      if (waitedTicks == SEEK_TICKS) {
        sought.add(address);
      } else if (waitedTicks >= DETOUR_TICKS && !vias.containsKey(address)) {
        takeNextDetour(address, List.of());
      }
    }
    if (!sought.isEmpty()) {
      neighbours().forEach(each -> Peers.reply(peers.to(each), new Message.DetourRequest(sought)));
    }
    stalledUntilTicks.values().removeIf(until -> until < ticks);
    closedSinceTicks
        .keySet()
        .removeIf(address -> peers.isOpen(address) || !stalledUntilTicks.containsKey(address));
    for (String address : List.copyOf(dialledForOthers.keySet())) {
      if (ticks - dialledForOthers.getOrDefault(address, ticks) > UNUSED_TICKS) {
        dialledForOthers.remove(address);
        peers.reset(address);
      }
    }
  }

  /** Called at every tick while something sent to the address has had no answer for so long. */
  void stalled(String address, int stalledTicks) {
    boolean congested = congestedUntilNanos.stream().anyMatch(end -> scheduler.nowNanos() < end);
    if (congested && stalledTicks == FIRST_RECONNECT_TICKS) {
      noteCongestion();
    }
    if (isTimeToReconnect(stalledTicks - (congested ? CONGESTION_TICKS : 0))) {
      peers.redial(address);
      lost(address, false);
    }
    boolean open = peers.isOpen(address);
    if (stalledTicks >= DETOUR_TICKS || !open) {
      stalledUntilTicks.put(address, ticks + 1);
    }
    if (open || controllers.contains(address)) {
      return;
    }
    boolean shutOut = ticks - closedSinceTicks.computeIfAbsent(address, _ -> ticks) >= DETOUR_TICKS;
    boolean trustsRelay = stalledTicks < RELAY_TICKS && peers.spare.relayTo(address).isPresent();
    boolean isTimeForNext = stalledTicks % NEXT_DETOUR_TICKS == 0 && !trustsRelay;
    if (shutOut && (!vias.containsKey(address) || isTimeForNext)) {
      // A controller's neighbours are few, and seldom connected to the worker that it wants.
      takeNextDetour(
          address,
          controllers.contains(self)
              ? List.of()
              : neighbours().stream()
                  .filter(each -> !stalledUntilTicks.containsKey(each))
                  .toList());
    }
  }

  /** The connection that was being replaced has answered. */
  void redialWasNeedless(String address) {
    noteCongestion();
    // What was sent since then went to the abandoned dial.
    lost(address, false);
  }

  /** A direct connection is gone, and with it whatever took a detour over it. */
  void lost(String address, boolean refused) {
    if (!vias.containsKey(address)) {
      peers.reportLoss(address, refused);
    }
    vias.keySet().stream()
        .filter(beyond -> address.equals(vias.get(beyond)))
        .toList()
        .forEach(beyond -> peers.reportLoss(beyond, false));
  }

  /** What this node's own messages to the address are sent on. */
  Connection routeTo(String address) {
    dialledForOthers.remove(address);
    // Dialled even during a detour, which ends as soon as the direct path answers.
    Connection direct = peers.to(address);
    String via = vias.get(address);
    return via == null ? direct : through(via, address);
  }

  private void noteCongestion() {
    congestedUntilNanos = OptionalLong.of(scheduler.nowNanos() + CONGESTION_MEMORY.toNanos());
  }

  private static boolean isTimeToReconnect(int stalledTicks) {
    return stalledTicks > 0
        && stalledTicks % FIRST_RECONNECT_TICKS == 0
        && (Integer.bitCount(stalledTicks / FIRST_RECONNECT_TICKS) == 1
            || stalledTicks % LONGEST_RECONNECT_TICKS == 0);
  }

  private boolean carriesDetours(String address) {
    return peers.isOpen(address) && !peers.spare.wasAlwaysSpare(address);
  }

  private List<String> neighbours() {
    return peers.addresses().stream()
        .filter(address -> carriesDetours(address) && !controllers.contains(address))
        .toList();
  }

  /**
   * The relay that a spare path bypassed is tried first, as spare paths may fail together. Next
   * comes an offer, since both its halves are in use already; but each gets one try, as it may have
   * gone stale.
   *
   * @param otherwise who is to try, should no offer be left
   */
  private void takeNextDetour(String address, List<String> otherwise) {
    List<String> offered = offers.getOrDefault(address, List.of());
    Optional<String> relay =
        peers
            .spare
            .relayTo(address)
            .filter(each -> !vias.containsKey(address) && peers.isOpen(each));
    if (relay.isEmpty() && offered.isEmpty() && otherwise.isEmpty()) {
      return;
    }
    turn++;
    String via =
        relay.orElseGet(
            () ->
                offered.isEmpty()
                    ? otherwise.get(Math.floorMod(turn, otherwise.size()))
                    : offered.remove(Math.floorMod(turn, offered.size())));
    LOG.debug("reaching {} through {}", address, via);
    vias.put(address, via);
    unproven.add(address);
    peers.reportLoss(address, false);
  }

  /** The direct path answers. */
  void opened(String address) {
    offers.remove(address);
    unproven.remove(address);
    if (vias.remove(address) != null) {
      peers.reportLoss(address, false);
    }
  }

  void received(Connection from, Message.DetourRequest request) {
    List<String> open = request.addresses().stream().filter(this::carriesDetours).toList();
    if (!open.isEmpty()) {
      Peers.reply(from, new Message.DetourOffer(self, open));
    }
  }

  void received(Message.DetourOffer offer) {
    for (String address : offer.addresses()) {
      if (!peers.isOpen(address)) {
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
      carry(detour);
    }
  }

  /** A frame that is dropped here is sent again by its sender's next detour. */
  private void carry(Message.Detour detour) {
    String to = detour.to();
    if (!peers.has(to) || dialledForOthers.containsKey(to)) {
      if (dialledForOthers.size() == MAX_DIALLED_FOR_OTHERS && !dialledForOthers.containsKey(to)) {
        return;
      }
      dialledForOthers.put(to, ticks);
    }
    Peers.reply(peers.to(to), detour);
  }

  /** Prefers a detour that has just delivered a frame to one that this node has not yet proven. */
  private void adoptWayBack(String address, String via) {
    if (peers.isOpen(address)) {
      return;
    }
    boolean undecided = unproven.remove(address) || !vias.containsKey(address);
    if (undecided && !via.equals(vias.put(address, via))) {
      peers.reportLoss(address, false);
    }
  }

  private void deliver(Message.Detour detour) {
    try {
      Frames.Frame frame = Frames.decode(ByteBuffer.wrap(detour.frame()));
      peers.deliver(through(detour.via(), detour.from()), frame);
    } catch (WireException e) {
      LOG.warn("dropping a frame from {}: {}", detour.from(), e.getMessage());
    }
  }

  /** A connection to one node through another. */
  private Connection through(String via, String to) {
    return new Connection() {

      @Override
      public Optional<Identity> peer() {
        return Optional.of(Identity.ANY_NODE);
      }

      @Override
      public void send(ByteBuffer head, ByteBuffer body) {
        byte[] frame =
            ByteBuffer.allocate(head.remaining() + body.remaining()).put(head).put(body).array();
        Peers.reply(peers.to(via), new Message.Detour(self, via, to, frame));
      }

      @Override
      public void close() {}
    };
  }
}
