package tessera.engine.node;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.engine.exchange.Peers;
import tessera.engine.exchange.Ticks;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Scheduler;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;

/**
 * Carries other workers' heartbeats to the controllers, in bundles, and the answers back. Any
 * worker does so for whoever asks. It judges nothing, and never repeats a heartbeat, so it cannot
 * make a dead worker look alive. Lives on the loop.
 */
final class GoBetween {
  private static final int BUNDLE_TICKS = 2;
  private static final int FORGOTTEN_TICKS = 10 * Ticks.PER_SECOND;

  /** A later refusal is an attempt that timed out, which says more about the path than the port. */
  private static final int REFUSAL_TICKS = 5;

  private record Sender(Member worker, Connection connection, long heardTick) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final String address;
  private final Consumer<Message> controllers;
  private final Map<String, Sender> byAddress = new TreeMap<>();
  private final Map<String, Long> probedTicks = new TreeMap<>();
  private final Map<Member, Message.Heartbeat> waiting = new LinkedHashMap<>();
  private long tick;

  GoBetween(Scheduler scheduler, Peers peers, String address, Consumer<Message> controllers) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.address = address;
    this.controllers = controllers;
  }

  void tick() {
    if (++tick % BUNDLE_TICKS == 0 && !waiting.isEmpty()) {
      send(List.of());
    }
    byAddress.values().removeIf(sender -> tick - sender.heardTick > FORGOTTEN_TICKS);
    probedTicks.values().removeIf(probed -> tick - probed > REFUSAL_TICKS);
  }

  void received(Connection from, Message.Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    byAddress.put(worker.address(), new Sender(worker, from, tick));
    waiting.put(worker, heartbeat);
  }

  void passOn(Message.Directive directive) {
    Member worker = directive.route().worker();
    Sender sender = byAddress.get(worker.address());
    if (sender != null && sender.worker.equals(worker)) {
      Peers.reply(sender.connection, new Message.Directives(List.of(directive)));
    }
  }

  /** A closed connection proves nothing, but a port that refuses the next one is worth telling. */
  void lost(String peer, boolean refused) {
    Sender sender = byAddress.get(peer);
    if (sender == null) {
      return;
    }
    if (!refused) {
      probedTicks.put(peer, tick);
      scheduler.post(() -> peers.probe(peer));
    } else if (probedTicks.remove(peer) != null) {
      byAddress.remove(peer);
      send(List.of(sender.worker));
    }
  }

  private void send(List<Member> refusing) {
    controllers.accept(
        new Message.Heartbeats(address, new ArrayList<>(waiting.values()), refusing));
    waiting.clear();
  }
}
