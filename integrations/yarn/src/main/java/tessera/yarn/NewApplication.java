package tessera.yarn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.yarn.api.records.ApplicationSubmissionContext;
import org.apache.hadoop.yarn.api.records.NodeReport;
import org.apache.hadoop.yarn.api.records.NodeState;
import org.apache.hadoop.yarn.api.records.Resource;
import org.apache.hadoop.yarn.client.api.YarnClient;
import org.apache.hadoop.yarn.client.api.YarnClientApplication;
import org.apache.hadoop.yarn.client.util.YarnClientUtils;
import org.apache.hadoop.yarn.exceptions.YarnException;
import tessera.api.BadInputException;
import tessera.core.records.Inheritance;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Role;

/** A new application: checked when this object is made, and then staged and submitted. */
final class NewApplication {
  /** The site's own limit applies too, and is 2 by default. */
  private static final int MASTER_ATTEMPTS = 100;

  /**
   * Only failures this close together count towards the limit. No two are, since reaching it would
   * end the application.
   */
  private static final long MASTER_FAILURE_WINDOW_MILLIS = 1;

  private static final int DASHBOARD_PORT_OFFSET = 10;
  private static final int COPIES = 3;

  private final HadoopSite site;
  private final YarnClient yarn;
  private final ClusterOptions options;
  private final ApplicationSubmissionContext context;
  private final ClusterSpec spec;
  private final int port;

  NewApplication(
      HadoopSite site, YarnClient yarn, ClusterOptions options, Consumer<String> warnings)
      throws IOException, YarnException {
    this.site = site;
    this.yarn = yarn;
    this.options = options;
    YarnClientApplication application = yarn.createApplication();
    Resource largest = application.getNewApplicationResponse().getMaximumResourceCapability();
    checkMemory("--memory", options.workerMegabytes, largest);
    checkMemory("--controller-memory", options.controllerMegabytes, largest);
    if (options.cores > largest.getVirtualCores()) {
      throw new BadInputException(
          "--cores: this YARN cluster gives a container at most " + largest.getVirtualCores());
    }
    context = application.getApplicationSubmissionContext();
    // Below the ports that outgoing connections take, so that it stays free during a replacement.
    port = options.port > 0 ? options.port : ThreadLocalRandom.current().nextInt(14_000, 15_700);

    List<NodeReport> machines = machines();
    List<String> hosts =
        options.controllerHosts.isEmpty() ? chooseHosts(machines) : checkHosts(machines);
    if (Set.copyOf(hosts).size() < hosts.size()) {
      warnings.accept("Some controllers share a machine, so the cluster may not survive its loss.");
    }
    spec =
        new ClusterSpec(
            options.workers,
            options.workerMegabytes,
            options.cores,
            hosts,
            options.controllerMegabytes,
            port + DASHBOARD_PORT_OFFSET,
            options.nodeLabel,
            machines.stream().map(NodeReport::getRackName).distinct().count() >= COPIES,
            options.principal,
            environment());
  }

  String id() {
    return context.getApplicationId().toString();
  }

  String stagingLocation() throws IOException {
    String parent =
        options.staging.isEmpty()
            ? FileSystem.get(site.settings()).getHomeDirectory() + "/.tessera"
            : options.staging;
    return parent + "/" + id();
  }

  /** Makes the cluster directory. Its certificate authority never leaves this machine. */
  void submit(
      Path directory,
      StagingDirectory staging,
      Optional<String> store,
      Optional<Inheritance> inheritance,
      Duration validity)
      throws IOException, YarnException {
    List<String> hosts = spec.controllerHosts();
    List<String> addresses =
        IntStream.range(0, hosts.size()).mapToObj(id -> hosts.get(id) + ":" + (port + id)).toList();
    ClusterDirectory cluster = ClusterDirectory.create(directory, addresses, "", validity);
    if (inheritance.isPresent()) {
      // Containers whose NodeManager has died may still be running.
      inheritance.get().passTo(cluster.id());
    }
    // Only now, so that a cluster that names a store is known to have owned the records there.
    if (store.isPresent()) {
      cluster =
          cluster.withStore(store.get(), inheritance.map(it -> it.records().name()).orElse(""));
    }
    stage(cluster, staging, validity);
    staging.save(spec);

    String usualName = "tessera " + directory.toAbsolutePath().normalize().getFileName();
    context.setApplicationName(options.name.isEmpty() ? usualName : options.name);
    context.setApplicationType("TESSERA");
    if (!options.queue.isEmpty()) {
      context.setQueue(options.queue);
    }
    if (!options.nodeLabel.isEmpty()) {
      context.setNodeLabelExpression(options.nodeLabel);
    }
    context.setResource(Resource.newInstance(LaunchContexts.MASTER_MEGABYTES, 1));
    context.setKeepContainersAcrossApplicationAttempts(true);
    context.setMaxAppAttempts(MASTER_ATTEMPTS);
    context.setAttemptFailuresValidityInterval(MASTER_FAILURE_WINDOW_MILLIS);
    context.setAMContainerSpec(
        new LaunchContexts(spec, staging.archives()).master(staging.location(), tokens(staging)));
    yarn.submitApplication(context);
  }

  private static void checkMemory(String option, long megabytes, Resource largest) {
    if (megabytes < LaunchContexts.MIN_MEGABYTES || megabytes > largest.getMemorySize()) {
      throw new BadInputException(
          "%s: expected from %dm up to this YARN cluster's limit of %dm, found %dm"
              .formatted(option, LaunchContexts.MIN_MEGABYTES, largest.getMemorySize(), megabytes));
    }
  }

  /** The machines that could hold a controller, those with the most free memory first. */
  private List<NodeReport> machines() throws IOException, YarnException {
    String label = partition();
    Set<String> labels = label.isEmpty() ? Set.of() : Set.of(label);
    List<NodeReport> machines =
        yarn.getNodeReports(NodeState.RUNNING).stream()
            .filter(node -> labels.equals(node.getNodeLabels()))
            .filter(node -> node.getCapability().getMemorySize() >= options.controllerMegabytes)
            .sorted(Comparator.comparingLong(NewApplication::freeMegabytes).reversed())
            .toList();
    if (machines.isEmpty()) {
      throw new IOException(
          "YARN has no running NodeManager with %s and memory for a controller"
              .formatted(label.isEmpty() ? "no node label" : "the node label " + label));
    }
    return machines;
  }

  private String partition() throws IOException, YarnException {
    if (!options.nodeLabel.isEmpty() || options.queue.isEmpty()) {
      return options.nodeLabel;
    }
    // A queue that is not there may be one that the scheduler makes on submission.
    return Optional.ofNullable(yarn.getQueueInfo(options.queue))
        .map(queue -> queue.getDefaultNodeLabelExpression())
        .filter(label -> !label.equals("<DEFAULT_PARTITION>"))
        .orElse("");
  }

  private static long freeMegabytes(NodeReport node) {
    long used = node.getUsed() == null ? 0 : node.getUsed().getMemorySize();
    return node.getCapability().getMemorySize() - used;
  }

  /** Different machines, and then different racks, as far as there are any. */
  private List<String> chooseHosts(List<NodeReport> machines) {
    List<NodeReport> chosen = new ArrayList<>();
    Comparator<NodeReport> leastShared =
        Comparator.<NodeReport>comparingLong(node -> chosen.stream().filter(node::equals).count())
            .thenComparing(node -> freeMegabytes(node) < options.controllerMegabytes)
            .thenComparingLong(
                node ->
                    chosen.stream().filter(c -> c.getRackName().equals(node.getRackName())).count())
            .thenComparingInt(machines::indexOf);
    // Five that share machines would take more memory than three, and survive no more.
    long hosts = machines.stream().map(node -> node.getNodeId().getHost()).distinct().count();
    int count = options.controllers > 0 ? options.controllers : hosts < 5 ? 3 : 5;
    while (chosen.size() < count) {
      chosen.add(machines.stream().min(leastShared).orElseThrow());
    }
    return chosen.stream().map(node -> node.getNodeId().getHost()).toList();
  }

  private List<String> checkHosts(List<NodeReport> machines) {
    List<String> known = machines.stream().map(node -> node.getNodeId().getHost()).toList();
    for (String host : options.controllerHosts) {
      if (!known.contains(host)) {
        throw new BadInputException(
            "--controller-hosts: %s is not a NodeManager that can hold a controller, as %s is"
                .formatted(host, known.getFirst()));
      }
    }
    return options.controllerHosts;
  }

  private Map<String, String> environment() throws IOException {
    Map<String, String> environment = new HashMap<>();
    // Where it is no JDK 25 on a machine, the launcher looks in the usual places.
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    for (String name : List.of(LaunchContexts.JAVA_OPTIONS, "TESSERA_HADOOP_CLASSPATH")) {
      Optional.ofNullable(System.getenv(name)).ifPresent(value -> environment.put(name, value));
    }
    if (!UserGroupInformation.isSecurityEnabled()) {
      // Otherwise jobs would reach HDFS as the NodeManager's user.
      environment.put("HADOOP_USER_NAME", UserGroupInformation.getCurrentUser().getUserName());
    }
    environment.putAll(options.environment);
    return environment;
  }

  private void stage(ClusterDirectory cluster, StagingDirectory staging, Duration validity)
      throws IOException {
    Path scratch = Files.createTempDirectory(cluster.path(), "staging");
    try {
      Path nodes = scratch.resolve(LaunchContexts.CLUSTER);
      cluster.grant("yarn", Role.NODE, validity, nodes);
      staging.addArchive(LaunchContexts.CLUSTER, List.of(nodes));

      Path home = Path.of(System.getProperty("tessera.home"));
      Path files = Files.createDirectory(scratch.resolve(LaunchContexts.PACKAGE));
      for (String name : List.of("tessera", "lib")) {
        Files.createSymbolicLink(files.resolve(name), home.resolve(name));
      }
      staging.addArchive(LaunchContexts.PACKAGE, List.of(files));

      if (!options.principal.isEmpty()) {
        Path kerberos = Files.createDirectory(scratch.resolve(LaunchContexts.KERBEROS));
        Files.createSymbolicLink(
            kerberos.resolve(LaunchContexts.KEYTAB), Path.of(options.keytabFile).toAbsolutePath());
        staging.addArchive(LaunchContexts.KERBEROS, List.of(kerberos));
      }
    } finally {
      // It removes symbolic links without following them.
      FileUtil.fullyDelete(scratch.toFile());
    }
    staging.addArchive(LaunchContexts.HADOOP, site.directories());
    if (options.shipJdk) {
      staging.addArchive(LaunchContexts.JDK, List.of(Path.of(System.getProperty("java.home"))));
    }
  }

  /** Delegation tokens, which the ResourceManager renews until their maximum lifetime. */
  private Credentials tokens(StagingDirectory staging) throws IOException {
    Credentials tokens = new Credentials();
    if (UserGroupInformation.isSecurityEnabled()) {
      // A scheduler such as Oozie gives its tasks tokens instead of a Kerberos ticket.
      tokens.addAll(UserGroupInformation.getCurrentUser().getCredentials());
      String renewer = YarnClientUtils.getRmPrincipal(site.settings());
      staging.addTokens(renewer, tokens);
      FileSystem.get(site.settings()).addDelegationTokens(renewer, tokens);
      for (String location : options.fileSystems) {
        var path = new org.apache.hadoop.fs.Path(location);
        path.getFileSystem(site.settings()).addDelegationTokens(renewer, tokens);
      }
    }
    return tokens;
  }
}
