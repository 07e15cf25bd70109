package tessera.core.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * Sends a worker's heartbeats to the controllers, directly or through relays. Runs on the event
 * loop.
 *
 * <pre>
 * direct --the leader names heartbeat relays--> both --it hears through two of them--> indirect
 *                                           ^-- too few work, a probe, or no leader ----'
 * </pre>
 *
 * <p>Every heartbeat goes to all the worker's heartbeat relays, so nothing has to be noticed or
 * opened when one of them fails. A silent leader is no reason to go direct at once: a thousand
 * handshakes are the last thing that it, or its successor, needs. A controller that does not answer
 * may be overloaded, so it gets fewer heartbeats, and time for its handshakes.
 */
final class HeartbeatSender {
  private static final int RECONNECT_TICKS = 4 * Ticks.PER_SECOND;
  private static final int UNANSWERED_TICKS = Ticks.PER_SECOND;
  private static final int UNANSWERED_INTERVAL_TICKS = 5;
  private static final int PROBED_TICKS = 3 * Ticks.PER_SECOND;

  /** The least; each worker adds up to half as much again, so that they do not all call at once. */
  private static final int LEADERLESS_TICKS = 10 * Ticks.PER_SECOND;

  private static final int HANG_UP_TICKS = 3 * Ticks.PER_SECOND;
  private static final int REMEMBERED_TERMS = 8;

  /** The direct path to one controller. Each number counts ticks. */
  private static final class DirectPath {

    long sentTick;
    int silent;
    int probed;
    int untilHangUp;
  }

  private final Peers peers;
  private final Peers heartbeatRelays;
  private final int leaderlessLimit;
  private final Map<String, DirectPath> paths = new LinkedHashMap<>();
  private final Map<String, Long> lastWorkedTicks = new TreeMap<>();
  private Message.HeartbeatRoute route;
  private int heartbeatTicks = 1;
  private long tick;
  private long directedTick;
  private long term;
  private final NavigableMap<Long, Long> leaderlessMillis = new TreeMap<>();
  private long sentTick;
  private boolean sentDirectly;

  /**
   * Reaches the controllers through {@code peers}, and the heartbeat relays through {@link
   * Network#withoutAddress}.
   */
  HeartbeatSender(Peers peers, Peers heartbeatRelays, Member self, List<String> controllers) {
    this.peers = peers;
    this.heartbeatRelays = heartbeatRelays;
    leaderlessLimit = LEADERLESS_TICKS + Math.floorMod(self.incarnation(), LEADERLESS_TICKS / 2);
    learnOf(controllers);
    route = new Message.HeartbeatRoute(self, 0, true, List.of(), List.of());
  }

  /**
   * Takes the controllers that the cluster has gained. Those that it knows keep their addresses.
   */
  void learnOf(List<String> controllers) {
    controllers.stream()
        .skip(paths.size())
        .forEach(added -> paths.putIfAbsent(added, new DirectPath()));
  }

  List<String> controllers() {
    return List.copyOf(paths.keySet());
  }

  /** Returns whether a heartbeat is due. */
  boolean tick() {
    tick++;
    boolean direct = isDirect();
    paths.forEach((controller, path) -> tick(controller, path, direct));
    return tick - sentTick >= heartbeatTicks || (direct && !sentDirectly);
  }

  void send(Message.Heartbeat heartbeat) {
    sentTick = tick;
    sentDirectly = isDirect();
    paths.forEach(
        (controller, path) -> {
          if ((sentDirectly || path.probed > 0) && isDue(controller, path)) {
            path.sentTick = tick;
            send(controller, heartbeat);
          }
        });
    route
        .heartbeatRelays()
        .forEach(heartbeatRelay -> heartbeatRelays.send(heartbeatRelay, heartbeat));
  }

  void sendDirectly(Message message) {
    paths.keySet().forEach(controller -> send(controller, message));
  }

  /** Whether it is meant for this process, and no later heartbeat has been answered already. */
  boolean isCurrent(Message.Directive directive) {
    return directive.route().worker().equals(route.worker())
        && directive.route().beat() >= route.beat();
  }

  void follow(Message.Directive directive) {
    // While nobody directed, nobody could say which relays worked.
    boolean afterGap = tick - directedTick > RECONNECT_TICKS / 2 + heartbeatTicks;
    route.heartbeatRelays().stream()
        .filter(old -> !directive.route().heartbeatRelays().contains(old))
        .forEach(heartbeatRelays::reset);
    route = directive.route();
    heartbeatTicks = directive.heartbeatTicks();
    if (term != 0 && term != directive.version().term()) {
      leaderlessMillis.put(
          directive.version().term(), (tick - directedTick) * Ticks.LENGTH.toMillis());
      if (leaderlessMillis.size() > REMEMBERED_TERMS) {
        leaderlessMillis.pollFirstEntry();
      }
    }
    term = directive.version().term();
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

  /** See {@link Message.Heartbeat}. */
  Map<Long, Long> leaderlessMillis() {
    return new TreeMap<>(leaderlessMillis);
  }

  /** Something came straight from a controller. */
  void heardFrom(String controller) {
    DirectPath path = paths.get(controller);
    if (path != null) {
      path.silent = 0;
      path.untilHangUp = HANG_UP_TICKS + heartbeatTicks;
    }
  }

  /** A controller misses this worker's heartbeats, and gets them directly for a while. */
  void probedBy(String controller) {
    heardFrom(controller);
    DirectPath path = paths.get(controller);
    if (path != null) {
      path.probed = PROBED_TICKS;
    }
  }

  /** A controller needs its connection for more than heartbeats. */
  void keepConnections() {
    paths.values().forEach(path -> path.untilHangUp = HANG_UP_TICKS + heartbeatTicks);
  }

  private void tick(String controller, DirectPath path, boolean direct) {
    if (direct || path.probed > 0) {
      path.probed = Math.max(0, path.probed - 1);
      // A new dial would go to the back of the controller's queue, so the last is given longer.
      int patience =
          peers.isDialling(controller) ? Peers.REDIAL_TICKS : RECONNECT_TICKS + heartbeatTicks;
      if (++path.silent % patience == 0) {
        peers.reset(controller);
      }
    } else if (path.untilHangUp > 0 && --path.untilHangUp == 0) {
      path.silent = 0;
      peers.hangUp(controller);
    }
  }

  /** Heartbeats that wait for a handshake are stale when they arrive, and all are answered. */
  private boolean isDue(String controller, DirectPath path) {
    int interval = peers.isDialling(controller) ? RECONNECT_TICKS : UNANSWERED_INTERVAL_TICKS;
    return path.silent < UNANSWERED_TICKS || tick - path.sentTick >= interval;
  }

  private void send(String controller, Message message) {
    DirectPath path = paths.get(controller);
    if (path != null) {
      path.untilHangUp = HANG_UP_TICKS + heartbeatTicks;
      peers.send(controller, message);
    }
  }

  private boolean isDirect() {
    return route.direct()
        || tick - directedTick > leaderlessLimit
        || route.heartbeatRelays().stream().noneMatch(heartbeatRelays::isOpen);
  }
}
