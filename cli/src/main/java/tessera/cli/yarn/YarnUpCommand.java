package tessera.cli.yarn;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.cluster.Validity;
import tessera.cli.command.Action;
import tessera.protocol.Status;
import tessera.server.WorkerMemory;
import tessera.yarn.ClusterOptions;
import tessera.yarn.YarnCluster;

/** {@code tessera yarn up}. */
@Command(
    name = "up",
    description = {
      "Starts a cluster on YARN, and returns once DIR works as --cluster. Lost containers are replaced.",
      "For a cluster that is running, adds workers up to --workers; the other settings stay as they are."
    },
    footer = {"%nExample:", "  tessera yarn up prod --workers 20 --memory 16g --cores 4"})
final class YarnUpCommand implements Action {
  @Parameters(paramLabel = "DIR", description = "For the cluster's addresses and credentials.")
  Path directory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Required for a new cluster. Three or more survive the loss of two disks.")
  int workers;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Of each worker's container, overheads included. Default: 4g.")
  String memory = "4g";

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Of each worker's container, and how many kernels it runs at once. Default: 1.")
  int cores = 1;

  @Option(names = "--queue", paramLabel = "QUEUE", description = "By default, YARN's choice.")
  String queue = "";

  @Option(names = "--node-label", paramLabel = "LABEL", description = "The YARN partition to use.")
  String nodeLabel = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The application's name in YARN. By default, \"tessera\" and DIR's name.")
  String name = "";

  @Option(
      names = "--controllers",
      paramLabel = "C",
      description = "1, 3 or 5. Default: 3, which survive the loss of one.")
  int controllers;

  @Option(
      names = "--controller-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The controllers' machines. By default, those with the most free memory.")
  List<String> controllerHosts = List.of();

  @Option(
      names = "--controller-memory",
      paramLabel = "SIZE",
      description = "Of each controller's container, which also runs jobs' drivers. Default: 4g.")
  String controllerMemory = "4g";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of the controllers' ports. By default, a random one.")
  int port;

  @Option(
      names = "--ship-jdk",
      description = "Sends this JDK to the containers, for machines that have no JDK 25.")
  boolean shipJdk;

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description = "An environment variable for every container, such as JAVA_HOME.")
  Map<String, String> environment = new LinkedHashMap<>();

  @Option(
      names = "--staging",
      paramLabel = "URI",
      description = "Where to upload the package. Default: .tessera in your HDFS home directory.")
  String staging = "";

  @Option(
      names = "--file-systems",
      split = ",",
      paramLabel = "URI",
      description = "With Kerberos: those that jobs will use, besides the default one.")
  List<String> fileSystems = List.of();

  @Option(
      names = "--principal",
      paramLabel = "NAME",
      description = "With --keytab: the Kerberos principal to run as.")
  String principal = "";

  @Option(
      names = "--keytab",
      paramLabel = "FILE",
      description = "Sent to the containers, for a cluster that outlives its delegation tokens.")
  String keytabFile = "";

  @Mixin Validity validity = new Validity();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for all nodes to join. Default: 600.")
  Duration timeout = Duration.ofMinutes(10);

  @Override
  public void perform() throws IOException {
    ClusterOptions options = options();
    Status status;
    try (YarnCluster cluster = new YarnCluster(directory, options.keytab(), System.err::println)) {
      if (!cluster.exists() && workers == 0) {
        throw new BadInputException("a new cluster needs --workers");
      }
      status = cluster.exists() ? cluster.grow(workers, timeout) : cluster.start(options, timeout);
    }
    System.err.printf(
        "Up. Controllers: %d. Workers: %d. Machines with workers: %d.%n",
        status.controllers().size(),
        status.workers().size(),
        status.workers().stream().map(worker -> worker.member().host()).distinct().count());
  }

  private ClusterOptions options() {
    int count = controllerHosts.isEmpty() ? 3 : controllerHosts.size();
    if (controllers > 0 && !controllerHosts.isEmpty() && controllers != count) {
      throw new BadInputException("--controller-hosts must name one host for each controller");
    }
    if (port > 65_000) {
      throw new BadInputException("--port: expected at most 65000, found " + port);
    }
    return new ClusterOptions(
        name.isEmpty() ? "tessera " + directory.toAbsolutePath().normalize().getFileName() : name,
        queue,
        nodeLabel,
        workers,
        WorkerMemory.parseSize("--memory", memory) >> 20,
        cores,
        controllers > 0 ? controllers : count,
        controllerHosts,
        WorkerMemory.parseSize("--controller-memory", controllerMemory) >> 20,
        port,
        shipJdk,
        environment,
        staging,
        fileSystems,
        keytab(),
        validity.duration());
  }

  private ClusterOptions.@Nullable Keytab keytab() {
    if (principal.isEmpty() != keytabFile.isEmpty()) {
      throw new BadInputException("give --principal and --keytab together");
    }
    return principal.isEmpty() ? null : new ClusterOptions.Keytab(principal, Path.of(keytabFile));
  }
}
