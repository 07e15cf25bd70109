package tessera.server;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.ControllerNode;
import tessera.core.coordinator.ControllerSettings;
import tessera.core.coordinator.ControllerView;
import tessera.core.coordinator.QuorumParticipant;
import tessera.core.jar.JarDirectory;
import tessera.core.metadata.Provenance;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Ticks;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.PortRange;
import tessera.protocol.Status;
import tessera.protocol.spi.Scheduler;
import tessera.server.ensemble.EmbeddedEnsemble;
import tessera.server.metadata.Ensemble;
import tessera.server.metadata.ExistingEnsemble;
import tessera.server.metadata.Leadership;

/**
 * A controller on real threads, sockets and disks, with its member of ZooKeeper.
 *
 * @param id its place in the cluster directory's list, from 0
 * @param listen the host to bind; if empty, every interface unless its address is loopback
 * @param dashboard the URL that status reports, or empty
 * @param oneJob whether it serves a single {@code tessera run}, and so has few clients
 */
public record ControllerProcess(
    ClusterDirectory cluster,
    Path directory,
    int id,
    String listen,
    String dashboard,
    boolean oneJob) {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerProcess.class);

  /** A controller that runs, and its member of the ensemble. */
  public record Started(
      NodeProcess process, QuorumParticipant member, CompletableFuture<ControllerNode> node) {
    /** From any thread but the event loop. */
    public ControllerView view() {
      return node.thenApplyAsync(ControllerNode::view, process.scheduler()::post).join();
    }
  }

  /** Returns once the controller listens. It leads or stands by as ZooKeeper then decides. */
  public Started start() throws IOException {
    Warmup.begin();
    Address address = cluster.portsOf(id).rpc();
    String usualHost = address.loopback() ? address.host() : Address.EVERY_INTERFACE;
    String host = listen.isEmpty() ? usualHost : listen;
    String name = Status.ControllerInfo.nameOf(id);
    cluster.credentials().requireNode();
    StateDirectory state = StateDirectory.lock(directory);
    state.claim(cluster.id(), "controller", name, name);
    state.refuseIfCopied();
    state.start(cluster.credentials().revoked());

    // ZooKeeper and TLS each take a while to load, so they load side by side.
    Ensemble ensemble =
        cluster.zooKeeper().isEmpty()
            ? EmbeddedEnsemble.start(cluster, id, host, state.path, NodeProcess::halt)
            : ExistingEnsemble.start(cluster, NodeProcess::halt);
    // With few cores or few clients, the loop moves the bytes itself.
    int networkThreads = oneJob || Runtime.getRuntime().availableProcessors() <= 2 ? 0 : 2;
    NodeProcess process = NodeProcess.open(state, cluster.credentials(), networkThreads);
    boolean embedded = cluster.zooKeeper().isEmpty();
    List<String> voters = embedded ? ensemble.controllers() : cluster.controllers();
    process.network().learnRevocationsFrom(voters, address.toString(), embedded);
    process.network().admitClients();
    Environment environment = process.listen(address.withHost(host), address.host());
    var children =
        new ChildProcess.Settings(
            cluster.path(), state.path, host, address.host(), PortRange.ANY, 1);
    Launcher launcher = process.launcher(children);
    ControllerSettings settings =
        new ControllerSettings(
            name,
            new SecureRandom().nextLong(),
            ProcessHandle.current().pid(),
            Runtime.getRuntime().maxMemory(),
            state.path.toString(),
            dashboard,
            cluster.controllers(),
            DefaultStore.follow(cluster),
            cluster.markedStore(),
            cluster.id(),
            cluster.inheritedRecords());
    if (!cluster.store().isEmpty()) {
      environment.files().prepare(cluster.store());
    }

    Scheduler scheduler = process.scheduler();
    JarDirectory jars = new JarDirectory(environment.files(), settings.stateDirectory());
    DiskWatch disk = DiskWatch.of(scheduler, state.path, !cluster.zooKeeper().isEmpty());
    Candidate candidate = new Candidate(ensemble, jars, disk);
    Supplier<ControllerNode> node =
        () ->
            new ControllerNode(environment, launcher, settings, ShuffleSettings.DEFAULT, candidate);
    scheduler.post(() -> candidate.start(node.get(), scheduler));
    new Leadership(ensemble, scheduler, candidate).start(NodeProcess::halt);
    LOG.info("{} listens at {}", name, process.network().address());
    return new Started(process, ensemble, candidate.node);
  }

  /** The node, which is made on the event loop before anything else runs there. */
  private static final class Candidate implements Leadership.Candidate, QuorumParticipant {
    private static final int MOST_TICKS_ALONE = 5 * Ticks.PER_SECOND;

    private final CompletableFuture<ControllerNode> node = new CompletableFuture<>();
    private final Ensemble ensemble;
    private final JarDirectory jars;
    private final DiskWatch disk;
    private int ticksAlone;

    Candidate(Ensemble ensemble, JarDirectory jars, DiskWatch disk) {
      this.disk = disk;
      this.jars = jars;
      this.ensemble = ensemble;
    }

    void start(ControllerNode made, Scheduler scheduler) {
      node.complete(made);
      made.start();
      if (made.hasStandbys()) {
        disk.start();
      }
      Ticks.every(scheduler, this::tick);
    }

    /** A leader that reaches only its ensemble would keep the leadership, and stop all work. */
    private void tick() {
      ticksAlone = node.resultNow().leadsNobody() ? ticksAlone + 1 : 0;
      if (ticksAlone == MOST_TICKS_ALONE) {
        ticksAlone = 0;
        ensemble.standAside();
      }
      // It could still record through the others' disks, but not take a jar or start a driver.
      disk.tick();
      ensemble.setDiskHung(disk.isHung());
      ensemble.setAbstaining(!disk.problem().isEmpty() && node.resultNow().hearsASoundController());
      if (disk.isHung()
          && ensemble.role() == Ensemble.Role.LEADER
          && node.resultNow().isReplaceable()) {
        LOG.warn("another controller is to lead, since this one's disk does not answer");
        ensemble.resign();
      }
    }

    @Override
    public void resign() {
      ensemble.resign();
    }

    @Override
    public boolean isVoting() {
      return ensemble.isVoting();
    }

    @Override
    public List<String> controllers() {
      return ensemble.controllers();
    }

    @Override
    public Map<String, Long> disks() {
      return ensemble.disks();
    }

    @Override
    public List<String> outsideServers() {
      return ensemble.outsideServers();
    }

    @Override
    public boolean wasCopiedBeforeUpgrade() {
      return ensemble.wasCopiedBeforeUpgrade();
    }

    @Override
    public Map<String, Provenance> provenance() {
      return ensemble.provenance();
    }

    @Override
    public Optional<Long> secretsInUse() {
      return ensemble.secretsInUse();
    }

    @Override
    public String problem() {
      return disk.problem().isEmpty() ? ensemble.problem() : disk.problem();
    }

    @Override
    public byte[] upgrade(String key, byte[] value) {
      return jars.extractJar(key, value);
    }

    @Override
    public void lead(MetadataStore metadata) {
      node.resultNow().lead(metadata);
    }

    @Override
    public void standBy() {
      node.resultNow().standBy();
    }
  }
}
