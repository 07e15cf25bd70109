package tessera.core.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.spi.MetadataStore.Copies;
import tessera.core.task.Ticks;
import tessera.protocol.Message;
import tessera.protocol.Message.JarsInUse;
import tessera.protocol.Message.SidecarJobs;
import tessera.protocol.Status;
import tessera.protocol.spi.Network;

/**
 * Exchanges heartbeats with the other controllers. They tell clients who answers, and a leader
 * whether to resign: the metadata store decides who leads. Runs on the event loop.
 */
final class Controllers {
  private static final int HEARTBEAT_TICKS = 3;
  private static final int ABSENT_TICKS = 3 * Ticks.PER_SECOND;

  /**
   * The connection to a controller that is absent, or does not hear this one, may have died
   * silently. It is opened anew this often.
   */
  private static final int RECONNECT_TICKS = 20 * HEARTBEAT_TICKS;

  private record Heard(
      Status.ControllerInfo controller,
      boolean hearsThis,
      boolean voting,
      boolean listed,
      boolean fit,
      Map<String, Long> jars,
      Optional<Message.DiskReport> disk,
      long tick) {}

  private final ControllerNode node;
  private final ControllerSettings settings;
  private final Network network;
  private final QuorumParticipant quorumParticipant;
  private final Map<String, Heard> others = new TreeMap<>();
  private List<Object> sentOfJars = List.of();
  private Optional<Message.ControllerHeartbeat> sent = Optional.empty();

  /** Every controller's, this one's included. */
  List<String> addresses;

  private boolean joined;
  private long tick;

  Controllers(ControllerNode node, QuorumParticipant quorumParticipant) {
    this.node = node;
    this.quorumParticipant = quorumParticipant;
    settings = node.settings;
    addresses = settings.controllers();
    network = node.environment.network();
  }

  /**
   * A new controller is not listed until it votes and has caught up. It speaks as soon as it votes,
   * since it cannot catch up with one that is elected and unable to begin.
   */
  void tick(boolean leading, Optional<SidecarJobs> sidecars, Optional<JarsInUse> inUse) {
    List<String> hears = List.copyOf(others.keySet());
    tick++;
    List<String> ofEnsemble = quorumParticipant.controllers();
    addresses = ofEnsemble.isEmpty() ? addresses : ofEnsemble;
    others.values().removeIf(heard -> tick - heard.tick > ABSENT_TICKS);
    // Only a leader's heartbeat says which jars are in use.
    boolean hasJars = hearsALeader() && node.jars.missing().isEmpty();
    boolean voting = quorumParticipant.isVoting();
    joined |= voting && (leading || hasJars);
    // One that cannot catch up must be able to say why.
    boolean listed = joined || (voting && !ownProblem().isEmpty());
    boolean fit = node.unfitness().isEmpty();
    var heartbeat =
        new Message.ControllerHeartbeat(
            self(leading),
            addresses,
            hears,
            voting,
            listed,
            fit,
            node.jars.held(),
            sidecars,
            inUse,
            Optional.of(node.disk.report()));
    // A submission may be waiting for news of its jar.
    List<Object> ofJars = List.of(heartbeat.jars(), heartbeat.jarsInUse());
    if (!(listed || voting) || (tick % HEARTBEAT_TICKS != 1 && ofJars.equals(sentOfJars))) {
      return;
    }
    sentOfJars = ofJars;
    sent = Optional.of(heartbeat);
    for (String address : addresses) {
      if (!address.equals(network.address())) {
        Heard other = others.get(address);
        if ((other == null || !other.hearsThis) && tick % RECONNECT_TICKS == 1) {
          node.peers.reset(address);
        }
        node.peers.send(address, heartbeat);
      }
    }
  }

  /** Repeats the last heartbeat to the leader, which is waiting for a copy. */
  void sendNow(Message.DiskReport report) {
    for (Heard other : List.copyOf(others.values())) {
      if (other.controller.leader() && sent.isPresent()) {
        node.peers.send(other.controller.address(), sent.get().with(report));
      }
    }
  }

  /** The latest report of each one's disk, this one's first. */
  List<Message.DiskReport> disks() {
    return Stream.concat(
            Stream.of(node.disk.identity()),
            others.values().stream().flatMap(it -> it.disk.stream()))
        .toList();
  }

  void heard(Message.ControllerHeartbeat heartbeat) {
    Status.ControllerInfo other = heartbeat.controller();
    boolean hearsThis = heartbeat.hears().contains(network.address());
    others.put(
        other.address(),
        new Heard(
            other,
            hearsThis,
            heartbeat.voting(),
            heartbeat.listed(),
            heartbeat.fit(),
            heartbeat.jars(),
            heartbeat.disk(),
            tick));
  }

  /** The addresses of the others that have a jar on their disks, with at least this stamp. */
  List<String> holdersOf(String digest, long stamp) {
    return listed()
        .filter(heard -> heard.jars.getOrDefault(digest, -1L) >= stamp)
        .map(heard -> heard.controller.address())
        .toList();
  }

  /** How many it takes to survive the loss of two disks; all, if there are fewer. */
  int enoughDisks() {
    return Math.min(Copies.ENOUGH, addresses.size());
  }

  /** How many are answering, with this one. */
  int answering() {
    return 1 + (int) listed().count();
  }

  long soundOthers() {
    return sound().count();
  }

  private Stream<Heard> listed() {
    return others.values().stream().filter(Heard::listed);
  }

  /** The others that could win an election. */
  private Stream<Heard> sound() {
    return others.values().stream()
        .filter(heard -> heard.voting && heard.controller.problem().isEmpty());
  }

  /**
   * Whether an election would give a fit leader: the fit others are a majority, or they make one
   * with this controller and have no unfit rival.
   */
  boolean othersAreFit() {
    long fit = sound().filter(Heard::fit).count();
    return fit >= majority() || (fit > 0 && fit + 1 == majority() && fit == soundOthers());
  }

  int majority() {
    return addresses.size() / 2 + 1;
  }

  void refused(String address) {
    others.remove(address);
  }

  /** Why this controller cannot lead, or empty. */
  String problem() {
    String problem = ownProblem();
    return problem.isEmpty() ? "" : settings.name() + " " + problem;
  }

  private String ownProblem() {
    String problem = quorumParticipant.problem();
    return problem.isEmpty() ? node.recordProblem() : problem;
  }

  boolean hearsALeader() {
    return others.values().stream().anyMatch(heard -> heard.controller.leader());
  }

  boolean hearsOthers() {
    return !others.isEmpty();
  }

  Status.ControllerInfo self(boolean leading) {
    return new Status.ControllerInfo(
        settings.name(),
        network.address(),
        network.identity(),
        settings.pid(),
        node.childPids(),
        settings.stateDirectory(),
        settings.dashboard(),
        leading,
        ownProblem(),
        node.environment.disk().space());
  }

  /** The names of the controllers that are not listed. Each is named after its place. */
  List<String> lost() {
    List<String> answering = asLeaderSees().stream().map(Status.ControllerInfo::id).toList();
    return IntStream.range(0, addresses.size())
        .mapToObj(Status.ControllerInfo::nameOf)
        .filter(name -> !answering.contains(name))
        .toList();
  }

  /** Needs no leader. */
  ControllerView view() {
    Map<String, String> silent = new TreeMap<>();
    for (int number = 0; number < addresses.size(); number++) {
      String address = addresses.get(number);
      if (!address.equals(network.address()) && !others.containsKey(address)) {
        silent.put(Status.ControllerInfo.nameOf(number), address);
      }
    }
    Stream<Status.ControllerInfo> heard = others.values().stream().map(Heard::controller);
    return new ControllerView(
        Stream.concat(Stream.of(self(false)), heard)
            .sorted(Comparator.comparing(Status.ControllerInfo::id))
            .toList(),
        silent,
        quorumParticipant.outsideServers().isEmpty() ? majority() : 1);
  }

  /** All controllers in name order, as the leader reports them: every other one is a standby. */
  List<Status.ControllerInfo> asLeaderSees() {
    return Stream.concat(
            Stream.of(self(true)), listed().map(heard -> heard.controller.standingBy()))
        .sorted(Comparator.comparing(Status.ControllerInfo::id))
        .toList();
  }
}
