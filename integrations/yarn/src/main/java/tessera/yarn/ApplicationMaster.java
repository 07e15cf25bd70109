package tessera.yarn;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.yarn.api.protocolrecords.AllocateResponse;
import org.apache.hadoop.yarn.api.records.Container;
import org.apache.hadoop.yarn.api.records.ContainerExitStatus;
import org.apache.hadoop.yarn.api.records.ContainerLaunchContext;
import org.apache.hadoop.yarn.api.records.ContainerState;
import org.apache.hadoop.yarn.api.records.ContainerStatus;
import org.apache.hadoop.yarn.api.records.FinalApplicationStatus;
import org.apache.hadoop.yarn.api.records.Priority;
import org.apache.hadoop.yarn.api.records.Resource;
import org.apache.hadoop.yarn.client.api.AMRMClient;
import org.apache.hadoop.yarn.client.api.AMRMClient.ContainerRequest;
import org.apache.hadoop.yarn.client.api.NMClient;
import org.apache.hadoop.yarn.exceptions.YarnException;
import org.apache.hadoop.yarn.security.AMRMTokenIdentifier;
import org.apache.hadoop.yarn.util.RackResolver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.client.ProtocolClient;
import tessera.yarn.ContainerPlacement.Request;

/**
 * Keeps a container running for each controller and worker, as {@link ContainerPlacement} decides.
 *
 * <p>It takes no part in jobs, so they go on while YARN restarts it. Its next attempt adopts the
 * running containers. It never ends the application unasked, whatever fails, because YARN would
 * then delete the cluster's saved data.
 */
public final class ApplicationMaster {
  private static final Logger LOG = LoggerFactory.getLogger(ApplicationMaster.class);
  private static final Duration BUSY_HEARTBEAT = Duration.ofMillis(200);
  private static final Duration IDLE_HEARTBEAT = Duration.ofSeconds(1);
  private static final Duration SAVE_WAIT = Duration.ofSeconds(2);
  private static final Duration STOP_WAIT = Duration.ofSeconds(10);

  /** Short, so that a notice ends with its container: a successor may get the same name. */
  private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(3);

  private static final int LAUNCH_THREADS = 16;
  private static final int DIAGNOSTIC_CHARACTERS = 1500;

  private final Configuration settings = HadoopSite.load().settings();
  private final UserGroupInformation hdfsUser = logIn();
  private final StagingDirectory staging;
  private final LaunchContexts contexts;
  private final ContainerPlacement placement;
  private final AMRMClient<ContainerRequest> resourceManager = AMRMClient.createAMRMClient();
  private final NMClient nodeManagers = NMClient.createNMClient();
  private final ProtocolClient leader =
      ProtocolClient.connect(Path.of(LaunchContexts.CLUSTER)).withTimeout(NOTICE_TIMEOUT);
  private final long startNanos = System.nanoTime();

  // HDFS and the NodeManagers can be slow, and must not delay heartbeats to the ResourceManager.
  private final StateRecorder recorder;
  private final Executor launcher = Executors.newFixedThreadPool(LAUNCH_THREADS);

  /** Containers that could not be started, or whose workers have handed over after a warning. */
  private final Queue<ContainerStatus> givenUp = new ConcurrentLinkedQueue<>();

  private volatile ClusterSpec spec;
  private volatile boolean stopRequested;

  private MasterState state;
  private final Map<Request, ContainerRequest> outstanding = new HashMap<>();
  private final Map<String, Container> containers = new HashMap<>();
  private Set<String> blacklist = Set.of();
  private final Warnings warnings;
  private long lastRequestId;

  private ApplicationMaster() throws IOException, InterruptedException {
    String location = Objects.requireNonNull(System.getenv(LaunchContexts.STAGING_VARIABLE));
    PrivilegedExceptionAction<StagingDirectory> open =
        () -> new StagingDirectory(location, settings);
    staging = hdfsUser.doAs(open);
    spec = staging.spec();
    state = staging.state();
    recorder = new StateRecorder(staging::save, SAVE_WAIT);
    contexts = new LaunchContexts(spec, staging.archives());
    placement = new ContainerPlacement(spec.controllerHosts(), spec.workers());
    warnings =
        new Warnings(
            Thread::startVirtualThread, leader::giveNotice, placement::replace, givenUp::add);
  }

  /** Returns once {@code yarn down} has asked for the end. The caller must then exit. */
  public static void run() throws IOException {
    try {
      new ApplicationMaster().serve();
    } catch (YarnException | InterruptedException e) {
      throw new IOException(e);
    }
  }

  /** With a keytab, HDFS is reached without the delegation tokens, which will expire. */
  private static UserGroupInformation logIn() throws IOException {
    String principal = System.getenv().getOrDefault(LaunchContexts.PRINCIPAL_VARIABLE, "");
    return principal.isEmpty()
        ? UserGroupInformation.getCurrentUser()
        : UserGroupInformation.loginUserFromKeytabAndReturnUGI(
            principal, LaunchContexts.KERBEROS + "/" + LaunchContexts.KEYTAB);
  }

  private void serve() throws IOException, YarnException {
    resourceManager.init(settings);
    resourceManager.start();
    nodeManagers.init(settings);
    nodeManagers.start();
    nodeManagers.cleanupRunningContainersOnStop(false);
    RackResolver.init(settings);
    String host = System.getenv().getOrDefault("NM_HOST", "");
    var registration = resourceManager.registerApplicationMaster(host, -1, "");
    adopt(registration.getContainersFromPreviousAttempts());
    Thread.ofPlatform().daemon().name("staging").start(this::followStaging);

    while (!stopRequested) {
      placement.growTo(spec.workers());
      heartbeat();
      LockSupport.parkNanos((outstanding.isEmpty() ? IDLE_HEARTBEAT : BUSY_HEARTBEAT).toNanos());
    }
    stopControllers();
    resourceManager.unregisterApplicationMaster(
        FinalApplicationStatus.SUCCEEDED, "Stopped by tessera yarn down", "");
  }

  /**
   * YARN reports the application's end before its containers have ended. {@code yarn down} then
   * deletes the store, and a leader that still ran could make it again for its records.
   */
  private void stopControllers() {
    Duration deadline = Duration.ofMillis(now()).plus(STOP_WAIT);
    for (NodeContainer node : placement.assignments()) {
      Container container = containers.get(node.container());
      if (container != null && placement.isController(node.slot())) {
        try {
          nodeManagers.stopContainer(container.getId(), container.getNodeId());
          while (now() < deadline.toMillis() && !hasEnded(container)) {
            LockSupport.parkNanos(BUSY_HEARTBEAT.toNanos());
          }
        } catch (IOException | YarnException e) {
          LOG.warn("cannot stop {}: {}", node.name(), e.toString());
        }
      }
    }
  }

  private boolean hasEnded(Container container) throws IOException, YarnException {
    return nodeManagers.getContainerStatus(container.getId(), container.getNodeId()).getState()
        == ContainerState.COMPLETE;
  }

  private void adopt(List<Container> survivors) {
    // YARN carries the blacklist over from the previous attempt, and has no call to read it.
    resourceManager.updateBlacklist(null, new ArrayList<>(state.hosts()));
    placement.recover(
        state.assignments(),
        survivors.stream().map(each -> each.getId().toString()).collect(Collectors.toSet()));
    Set<String> known =
        state.assignments().stream().map(NodeContainer::container).collect(Collectors.toSet());
    for (Container container : survivors) {
      if (known.contains(container.getId().toString())) {
        LOG.info("adopted {}", container.getId());
        containers.put(container.getId().toString(), container);
      } else {
        resourceManager.releaseAssignedContainer(container.getId());
      }
    }
  }

  private void followStaging() {
    boolean failing = false;
    while (true) {
      try {
        hdfsUser.checkTGTAndReloginFromKeytab();
        stopRequested = staging.stopRequested();
        spec = staging.spec();
        failing = false;
      } catch (IOException | RuntimeException e) {
        if (!failing) {
          LOG.warn("cannot read {}: {}", staging.location(), e.toString());
        }
        failing = true;
      }
      LockSupport.parkNanos(IDLE_HEARTBEAT.toNanos());
    }
  }

  private void heartbeat() throws IOException, YarnException {
    AllocateResponse response = resourceManager.allocate(0);
    MasterState before = state;
    List<Runnable> launches = new ArrayList<>();
    response.getAllocatedContainers().forEach(container -> granted(container, launches));
    response.getCompletedContainersStatuses().forEach(this::ended);
    while (!givenUp.isEmpty()) {
      ContainerStatus failure = givenUp.remove();
      resourceManager.releaseAssignedContainer(failure.getContainerId());
      ended(failure);
    }
    // Reported too late to adopt, after a restart of the ResourceManager. They have successors.
    for (Container container : response.getContainersFromPreviousAttempts()) {
      resourceManager.releaseAssignedContainer(container.getId());
    }
    warnings.heed(response, placement.runningWorkers());
    request(placement.demand(response.getNumClusterNodes(), now()));
    state = state.with(placement.assignments());
    if (!state.equals(before)) {
      recorder.recordAndThen(state, () -> launches.forEach(launcher::execute));
    }
  }

  private void granted(Container container, List<Runnable> launches) {
    long id = container.getAllocationRequestId();
    Optional<Request> request =
        outstanding.entrySet().stream()
            .filter(each -> each.getValue().getAllocationRequestId() == id)
            .map(Map.Entry::getKey)
            .findAny();
    request.ifPresent(this::withdraw);
    containers.put(container.getId().toString(), container);
    String host = container.getNodeId().getHost();
    request
        .flatMap(each -> placement.granted(each.slot(), host, container.getId().toString(), now()))
        .ifPresentOrElse(
            node -> launches.add(() -> launch(node, container)),
            () -> resourceManager.releaseAssignedContainer(container.getId()));
  }

  private void ended(ContainerStatus status) {
    int exit = status.getExitStatus();
    boolean machineLost =
        exit == ContainerExitStatus.ABORTED || exit == ContainerExitStatus.DISKS_FAILED;
    String container = status.getContainerId().toString();
    containers.remove(container);
    for (NodeContainer node : placement.ended(container, machineLost, now()).stream().toList()) {
      Instant time = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      String reason = summary(String.valueOf(status.getDiagnostics()));
      String description =
          "%s %s on %s ended with status %d: %s"
              .formatted(time, node.name(), node.host(), exit, reason);
      LOG.warn("{}", description);
      state = state.withExit(description);
    }
  }

  /** YARN's own reason comes first, and the end of the process's standard error last. */
  private static String summary(String diagnostics) {
    String text =
        diagnostics
            .lines()
            .map(line -> line.replaceFirst("^\\[[-\\d :.]+]", "").strip())
            .filter(line -> !line.isEmpty() && !line.startsWith("Last 4096 bytes"))
            .distinct()
            .collect(Collectors.joining("\n    "));
    int half = DIAGNOSTIC_CHARACTERS / 2;
    return text.length() <= DIAGNOSTIC_CHARACTERS
        ? text
        : text.substring(0, half) + " [...] " + text.substring(text.length() - half);
  }

  private void request(ContainerPlacement.Demand demand) {
    without(outstanding.keySet(), demand.requests()).forEach(this::withdraw);
    for (Request request : without(demand.requests(), outstanding.keySet())) {
      ContainerRequest asked = containerRequest(request);
      outstanding.put(request, asked);
      resourceManager.addContainerRequest(asked);
    }
    resourceManager.updateBlacklist(
        without(demand.blacklist(), blacklist), without(blacklist, demand.blacklist()));
    blacklist = demand.blacklist();
  }

  private void withdraw(Request request) {
    resourceManager.removeContainerRequest(outstanding.remove(request));
  }

  /** The list can be changed, as {@link AMRMClient#updateBlacklist} needs. */
  private static <T> List<T> without(Set<T> all, Set<T> others) {
    return all.stream()
        .filter(each -> !others.contains(each))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private ContainerRequest containerRequest(Request request) {
    boolean controller = placement.isController(request.slot());
    boolean anywhere = request.host().isEmpty();
    return ContainerRequest.newBuilder()
        .allocationRequestId(++lastRequestId)
        .priority(Priority.newInstance(controller ? 1 : anywhere ? 3 : 2))
        .capability(
            controller
                ? Resource.newInstance(spec.controllerMegabytes(), 1)
                : Resource.newInstance(spec.workerMegabytes(), spec.workerCores()))
        .nodes(anywhere ? null : new String[] {request.host()})
        .relaxLocality(anywhere)
        .nodeLabelsExpression(spec.nodeLabel().isEmpty() ? null : spec.nodeLabel())
        .build();
  }

  private void launch(NodeContainer node, Container container) {
    LOG.info("starting {} in {} on {}", node.name(), node.container(), node.host());
    try {
      // YARN may have rounded the request up.
      long megabytes = container.getResource().getMemorySize();
      ContainerLaunchContext context =
          placement.isController(node.slot())
              ? contexts.controller(node, megabytes, tokens())
              : contexts.worker(node, failureDomain(node.host()), megabytes, tokens());
      nodeManagers.startContainer(container, context);
    } catch (IOException | YarnException | RuntimeException e) {
      givenUp.add(
          ContainerStatus.newInstance(
              container.getId(),
              ContainerState.COMPLETE,
              "not started: " + e,
              ContainerExitStatus.INVALID));
    }
  }

  /** Workers with the same label hold no two copies of the same data, where that is possible. */
  private String failureDomain(String host) {
    return spec.byRack() ? RackResolver.resolve(host).getNetworkLocation() : host;
  }

  private Credentials tokens() throws IOException {
    Credentials tokens = UserGroupInformation.getCurrentUser().getCredentials();
    // With this one, a job's code could act as the master.
    tokens.getAllTokens().removeIf(token -> token.getKind().equals(AMRMTokenIdentifier.KIND_NAME));
    if (!spec.principal().isEmpty()) {
      Credentials fresh = new Credentials();
      staging.addTokens(spec.principal(), fresh);
      tokens.addAll(fresh);
    }
    return tokens;
  }

  private long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
