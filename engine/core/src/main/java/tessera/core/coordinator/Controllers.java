package tessera.core.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;
import tessera.protocol.Message;
import tessera.protocol.Status;
import tessera.protocol.spi.Network;

/**
 * Exchanges heartbeats with the other controllers. The result is only reported to clients: the
 * metadata store decides who leads. Runs on the event loop.
 */
final class Controllers {
  private static final int HEARTBEAT_TICKS = 3;
  private static final int ABSENT_TICKS = 3 * Ticks.PER_SECOND;

  /**
   * A connection to an absent controller may have died silently, so it is opened anew this often.
   */
  private static final int RECONNECT_TICKS = 20 * HEARTBEAT_TICKS;

  private record Heard(Status.Controller controller, long tick) {}

  private final ControllerSettings settings;
  private final Network network;
  private final Peers peers;
  private final QuorumParticipant quorumParticipant;
  private final Supplier<List<Long>> childPids;
  private final Map<String, Heard> others = new TreeMap<>();
  private boolean joined;
  private long tick;

  Controllers(
      ControllerSettings settings,
      Network network,
      Peers peers,
      QuorumParticipant quorumParticipant,
      Supplier<List<Long>> childPids) {
    this.childPids = childPids;
    this.settings = settings;
    this.network = network;
    this.peers = peers;
    this.quorumParticipant = quorumParticipant;
  }

  void tick(boolean leading, Optional<Message.SidecarJobs> sidecars) {
    tick++;
    others.values().removeIf(heard -> tick - heard.tick > ABSENT_TICKS);
    joined = joined || quorumParticipant.isVoting();
    if (!joined || tick % HEARTBEAT_TICKS != 1) {
      return;
    }
    for (String address : settings.controllers()) {
      if (!address.equals(network.address())) {
        if (!others.containsKey(address) && tick % RECONNECT_TICKS == 1) {
          peers.reset(address);
        }
        peers.send(address, new Message.ControllerHeartbeat(self(leading), sidecars));
      }
    }
  }

  void heard(Status.Controller other) {
    others.put(other.address(), new Heard(other, tick));
  }

  void refused(String address) {
    others.remove(address);
  }

  /** Why this controller cannot lead, or empty. */
  String problem() {
    String problem = quorumParticipant.problem();
    return problem.isEmpty() ? "" : settings.name() + " " + problem;
  }

  boolean hearsOthers() {
    return !others.isEmpty();
  }

  Status.Controller self(boolean leading) {
    return new Status.Controller(
        settings.name(),
        network.address(),
        network.identity(),
        settings.pid(),
        childPids.get(),
        settings.stateDirectory(),
        settings.dashboard(),
        leading,
        quorumParticipant.problem());
  }

  /** All controllers in name order, as the leader reports them: every other one is a standby. */
  List<Status.Controller> asLeaderSees() {
    return Stream.concat(
            Stream.of(self(true)),
            others.values().stream().map(heard -> heard.controller.standingBy()))
        .sorted(Comparator.comparing(Status.Controller::id))
        .toList();
  }
}
