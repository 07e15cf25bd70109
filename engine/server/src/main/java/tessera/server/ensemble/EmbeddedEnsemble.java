package tessera.server.ensemble;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Provenance;
import tessera.core.spi.MetadataStore.Copies;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ControllerPorts;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.spi.Scheduler;
import tessera.server.metadata.Ensemble;
import tessera.server.metadata.Session;
import tessera.server.metadata.TreeEntries;

/**
 * Keeps this controller's ZooKeeper server running. Where ZooKeeper would end the process, as on a
 * full disk, the server alone is started again until it works.
 */
public final class EmbeddedEnsemble implements Ensemble {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedEnsemble.class);
  private static final Duration TEND_PERIOD = Duration.ofMillis(200);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final int FAILURES_OF_A_DAMAGED_DISK = 3;

  private final ClusterDirectory cluster;

  /** The ensemble's members. The cluster directory names more while it is about to grow. */
  private volatile List<ControllerPorts> members;

  private final int id;
  private final String listenHost;
  private final DataDirectory data;
  private final VoteGuard guard;
  private volatile Acknowledgements acknowledgements;
  private volatile @Nullable EnsembleMember member;
  private volatile boolean exitRequested;

  /** Whether the server last stopped before it had read the disk. */
  private boolean unreadable;

  private volatile boolean copiedBeforeUpgrade;

  private EmbeddedEnsemble(ClusterDirectory cluster, int id, String listenHost, Path state) {
    this.cluster = cluster;
    this.id = id;
    this.listenHost = listenHost;
    data = new DataDirectory(state);
    members = cluster.ports().stream().limit(data.isOneOfThree() ? 3 : 5).toList();
    guard = new VoteGuard(id, members.size());
    guard.disk = data.disk::get;
    acknowledgements = new Acknowledgements(members.size());
  }

  /** Starts the server in the background. */
  public static EmbeddedEnsemble start(
      ClusterDirectory cluster, int id, String listenHost, Path state, Consumer<Throwable> broken)
      throws IOException {
    EmbeddedEnsemble ensemble = new EmbeddedEnsemble(cluster, id, listenHost, state);
    QuorumTls tls = new QuorumTls(cluster.credentials());
    ZooKeeperSettings.apply(tls);
    ensemble.copiedBeforeUpgrade = EarlierCopy.isIn(state);
    ServiceUtils.setSystemExitProcedure(_ -> ensemble.exitRequested = true);
    Ensemble.startThread("zookeeper", ensemble::supervise, broken);
    if (cluster.ports().size() > 1) {
      ensemble.startRecoveryProtocol(tls, broken);
    }
    return ensemble;
  }

  /** On a loop of its own, because a leader's loop may be busy when the others need an answer. */
  private void startRecoveryProtocol(QuorumTls tls, Consumer<Throwable> broken) throws IOException {
    LoopScheduler scheduler = new LoopScheduler(broken);
    NettyNetwork network = new NettyNetwork(scheduler, new Tls(cluster.credentials()), 0);
    Address address = cluster.ports().get(id).recovery();
    // ZooKeeper starts only once these connections have brought answers.
    List<String> voters = members.stream().map(each -> each.recovery().toString()).toList();
    network.learnRevocationsFrom(voters, address.toString(), /* needsMajority= */ true);
    network.listen(address.withHost(listenHost), address.host());
    network.accept(new RecoveryResponder(guard, () -> acknowledgements));
    var requester =
        new RecoveryRequester(id, members, guard, () -> acknowledgements, scheduler, network);
    scheduler.post(requester::tick);
    if (members.size() == 3) {
      scheduler.post(
          new Growth(cluster, scheduler, requester, this::insist, this::changeOver)
              ::watchDirectory);
    }
    tls.watch(scheduler);
    watchConnections(scheduler);
  }

  private void insist() {
    acknowledgements.insistOnThree();
    guard.insisting = true;
  }

  private void changeOver(ClusterDirectory grown) {
    synchronized (guard) {
      members = grown.ports();
      guard.outgrow();
    }
  }

  private void watchConnections(Scheduler scheduler) {
    if (member instanceof QuorumMember running) {
      running.dropUnwantedConnections();
    }
    scheduler.schedule(TEND_PERIOD, () -> watchConnections(scheduler));
  }

  @Override
  public Role role() {
    EnsembleMember current = member;
    return current == null ? Role.UNKNOWN : current.role();
  }

  @Override
  public void setDiskHung(boolean hung) {
    guard.diskHung = hung;
  }

  @Override
  public void resign() {
    if (member instanceof QuorumMember leading && leading.role() == Role.LEADER) {
      leading.resign();
    }
  }

  @Override
  public String problem() {
    String awaited = guard.awaited();
    return data.writeProblem.isEmpty() && !awaited.isEmpty() ? "is " + awaited : data.writeProblem;
  }

  @Override
  public Session connect() throws IOException {
    return Optional.ofNullable(member)
        .flatMap(EnsembleMember::leadingServer)
        .map(server -> new LocalSession(server, acknowledgements))
        .orElseThrow(() -> new IOException("this controller's ZooKeeper does not lead"));
  }

  @Override
  public Optional<Copies> copies() {
    return Optional.of(acknowledgements.copies());
  }

  @Override
  public List<String> controllers() {
    return members.stream().map(each -> each.rpc().toString()).toList();
  }

  @Override
  public Map<String, Long> disks() {
    return byAddress(guard.servingDisks());
  }

  private <T> Map<String, T> byAddress(Map<Integer, T> byId) {
    List<String> addresses = controllers();
    Map<String, T> found = new TreeMap<>();
    byId.forEach((each, value) -> found.put(addresses.get(each), value));
    return found;
  }

  @Override
  public boolean wasCopiedBeforeUpgrade() {
    return copiedBeforeUpgrade;
  }

  @Override
  public Map<String, Provenance> provenance() {
    Map<Integer, Provenance> all = new TreeMap<>();
    guard
        .servingProofs()
        .forEach(
            (each, proofs) ->
                all.put(
                    each,
                    new Provenance(
                        byAddress(proofs.sources()),
                        proofs.leases().stream().map(this::byAddress).toList())));
    return byAddress(all);
  }

  @Override
  public String root() {
    return TreeEntries.ROOT;
  }

  private void supervise() {
    int failedStarts = 0;
    try {
      while (true) {
        try {
          runUntilStopped();
          failedStarts = 0;
          if (guard.mustStop()) {
            continue;
          }
          LOG.warn("ZooKeeper stopped, and starts again; is its disk full?");
        } catch (IOException | RuntimeException e) {
          LOG.warn("ZooKeeper cannot start, and tries again: {}", rootCause(e).toString());
          failedStarts++;
        }
        boolean writable = data.probe();
        Thread.sleep(RESTART_DELAY);
        if (writable && failedStarts >= FAILURES_OF_A_DAMAGED_DISK && replaceDamagedFiles()) {
          failedStarts = 0;
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts ZooKeeper's supervisor", e);
    }
  }

  private void runUntilStopped() throws IOException, InterruptedException {
    exitRequested = false;
    unreadable = false;
    giveWayIfSuperseded();
    List<ControllerPorts> ports = members;
    data.setOneOfThree(ports.size() == 3);
    if (ports.size() != guard.members()) {
      LOG.info("ZooKeeper starts again, as one of {}", ports.size());
      guard.growTo(ports.size());
      acknowledgements = new Acknowledgements(ports.size());
    }
    EnsembleMember started =
        ports.size() == 1
            ? new StandaloneMember()
            : new QuorumMember(id, ports, listenHost, guard, acknowledgements);
    try {
      started.begin(data);
      member = started;
      while (!exitRequested && !guard.mustStop() && started.tend()) {
        purge();
        Optional<MetadataVersion> lacked = guard.ancestry.lacks();
        if (lacked.isPresent() && data.branches.supplying(lacked.get()).isPresent()) {
          guard.supersede(lacked.get());
        }
        Thread.sleep(TEND_PERIOD);
      }
    } finally {
      member = null;
      unreadable = guard.memberState().isEmpty();
      started.end();
    }
  }

  private void giveWayIfSuperseded() throws IOException {
    Optional<MetadataVersion> lacked = guard.takeSuperseded();
    if (lacked.isPresent()) {
      LOG.warn(
          "the records that the workers saw are back; moved the older ones to {}",
          data.setAside("superseded"));
      data.branches.takeUp(lacked.get(), data.files);
    }
  }

  private void purge() {
    try {
      data.purge();
    } catch (IOException e) {
      LOG.debug("cannot purge old snapshots yet: {}", e.toString());
    }
  }

  /**
   * A disk that cannot be read is as good as an empty one, if another member can read its own. The
   * others need not serve: after a restart of all, they are waiting for this one.
   */
  private boolean replaceDamagedFiles() {
    try {
      boolean dispensable = guard.othersServe() || (unreadable && guard.heardAnyone());
      if (dispensable && data.hasRoom()) {
        LOG.warn(
            "moved ZooKeeper's files to {}; catching up from the others", data.setAside("damaged"));
        return true;
      }
    } catch (IOException e) {
      LOG.warn("cannot move ZooKeeper's files aside: {}", e.toString());
    }
    return false;
  }

  private static Throwable rootCause(Throwable failure) {
    return failure.getCause() == null ? failure : rootCause(failure.getCause());
  }
}
