package tessera.core.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;
import tessera.core.wire.Member;
import tessera.core.wire.Message;

/**
 * A worker's ways to the controllers. Lives on the loop.
 *
 * <pre>
 * direct --the leader names heartbeat relays--> both --it hears through two of them--> indirect
 *                                           ^-- too few work, a summons, or no leader --'
 * </pre>
 *
 * <p>Every heartbeat goes to all the worker's heartbeat relays, so nothing has to be noticed or
 * opened when one of them fails. A silent leader is no reason to go direct at once: a thousand
 * handshakes are the last thing that it, or its successor, needs.
 */
final class HeartbeatSender {
  private static final int RECONNECT_TICKS = 4 * Ticks.PER_SECOND;
  private static final int SUMMONED_TICKS = 3 * Ticks.PER_SECOND;

  /** The least; each worker adds up to half as much again, so that they do not all call at once. */
  private static final int LEADERLESS_TICKS = 10 * Ticks.PER_SECOND;

  private static final int HANG_UP_TICKS = 3 * Ticks.PER_SECOND;

  /** The direct way to one controller. Each number counts ticks. */
  private static final class Line {
    int silent;
    int summoned;
    int untilHangUp;
  }

  private final Peers peers;
  private final Peers heartbeatRelays;
  private final int leaderlessLimit;
  private final Map<String, Line> lines = new LinkedHashMap<>();
  private final Map<String, Long> lastWorkedTicks = new TreeMap<>();
  private Message.HeartbeatRoute route;
  private int heartbeatTicks = 1;
  private long tick;
  private long directedTick;
  private long sentTick;
  private boolean sentDirectly;

  /**
   * Reaches the controllers through {@code peers}, and the heartbeat relays on a {@link
   * OutboundNetwork}.
   */
  HeartbeatSender(Peers peers, Peers heartbeatRelays, Member self, List<String> controllers) {
    this.peers = peers;
    this.heartbeatRelays = heartbeatRelays;
    leaderlessLimit = LEADERLESS_TICKS + Math.floorMod(self.incarnation(), LEADERLESS_TICKS / 2);
    controllers.forEach(controller -> lines.put(controller, new Line()));
    route = new Message.HeartbeatRoute(self, 0, true, List.of(), List.of());
  }

  /** Returns whether a heartbeat is due. */
  boolean tick() {
    tick++;
    boolean direct = isDirect();
    lines.forEach((controller, line) -> tick(controller, line, direct));
    return tick - sentTick >= heartbeatTicks || (direct && !sentDirectly);
  }

  void send(Message.Heartbeat heartbeat) {
    sentTick = tick;
    sentDirectly = isDirect();
    lines.forEach(
        (controller, line) -> {
          if (sentDirectly || line.summoned > 0) {
            send(controller, heartbeat);
          }
        });
    route
        .heartbeatRelays()
        .forEach(heartbeatRelay -> heartbeatRelays.send(heartbeatRelay, heartbeat));
  }

  void sendDirectly(Message message) {
    lines.keySet().forEach(controller -> send(controller, message));
  }

  /** Whether it is meant for this process, and no later heartbeat has been answered already. */
  boolean isCurrent(Message.Directive directive) {
    return directive.route().worker().equals(route.worker())
        && directive.route().beat() >= route.beat();
  }

  void follow(Message.Directive directive) {
    // While nobody directed, nobody could say which ways worked.
    boolean afterGap = tick - directedTick > RECONNECT_TICKS / 2 + heartbeatTicks;
    route.heartbeatRelays().stream()
        .filter(old -> !directive.route().heartbeatRelays().contains(old))
        .forEach(heartbeatRelays::reset);
    route = directive.route();
    heartbeatTicks = directive.heartbeatTicks();
    directedTick = tick;
    lastWorkedTicks.keySet().retainAll(route.heartbeatRelays());
    for (String heartbeatRelay : route.heartbeatRelays()) {
      long worked = lastWorkedTicks.computeIfAbsent(heartbeatRelay, _ -> tick);
      if (afterGap
          || route.working().contains(heartbeatRelay)
          || !heartbeatRelays.isOpen(heartbeatRelay)) {
        lastWorkedTicks.put(heartbeatRelay, tick);
      } else if (tick - worked > RECONNECT_TICKS + heartbeatTicks) {
        lastWorkedTicks.put(heartbeatRelay, tick);
        heartbeatRelays.reset(heartbeatRelay);
      }
    }
  }

  /** Something came straight from a controller. */
  void heardFrom(String controller) {
    Line line = lines.get(controller);
    if (line != null) {
      line.silent = 0;
      line.untilHangUp = HANG_UP_TICKS + heartbeatTicks;
    }
  }

  /** A controller misses this worker's heartbeats, and gets them directly for a while. */
  void summonedBy(String controller) {
    heardFrom(controller);
    Line line = lines.get(controller);
    if (line != null) {
      line.summoned = SUMMONED_TICKS;
    }
  }

  /** A controller needs its connection for more than heartbeats. */
  void keepLines() {
    lines.values().forEach(line -> line.untilHangUp = HANG_UP_TICKS + heartbeatTicks);
  }

  private void tick(String controller, Line line, boolean direct) {
    if (direct || line.summoned > 0) {
      line.summoned = Math.max(0, line.summoned - 1);
      if (++line.silent % (RECONNECT_TICKS + heartbeatTicks) == 0) {
        peers.reset(controller);
      }
    } else if (line.untilHangUp > 0 && --line.untilHangUp == 0) {
      line.silent = 0;
      peers.hangUp(controller);
    }
  }

  private void send(String controller, Message message) {
    Line line = lines.get(controller);
    if (line != null) {
      line.untilHangUp = HANG_UP_TICKS + heartbeatTicks;
      peers.send(controller, message);
    }
  }

  private boolean isDirect() {
    return route.direct()
        || tick - directedTick > leaderlessLimit
        || route.heartbeatRelays().stream().noneMatch(heartbeatRelays::isOpen);
  }
}
