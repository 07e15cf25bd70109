package tessera.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.cluster.ClusterSize;
import tessera.cli.command.Action;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.PortRange;
import tessera.server.WorkerProcess;

/** {@code tessera worker}. */
@Command(
    name = "worker",
    description = "Runs a worker, until it is stopped. It may start before the controllers.",
    footer = {
      "%nIts jobs share 80%% of the machine's or container's memory; TESSERA_MEMORY=12g sets another figure.",
      "%nExample:",
      "  tessera worker --cluster prod --state /var/lib/tessera/worker --rack r12"
    })
public final class WorkerCommand implements Action {
  @Mixin NodeOptions node = new NodeOptions();

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "How many kernels run at once. By default, one for each core.")
  int threads;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = Addresses.HostAndPort.class,
      description =
          "Default: a free port on every interface, or on loopback if the controllers are.")
  String listen = "";

  @Option(
      names = "--executor-ports",
      paramLabel = "FIRST-LAST",
      description =
          "Each running job takes one more port, at the same host. Default: any free ones.")
  String executorPorts = PortRange.ANY.toString();

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      converter = Addresses.Host.class,
      description =
          "Where others reach this worker. Default: the host in --listen, or else the address that reaches the controllers.")
  String advertise = "";

  @Option(
      names = "--rack",
      paramLabel = "LABEL",
      description = "Copies of a checkpoint are kept in different racks where that is possible.")
  String rack = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "What status and events call it. Unique in the cluster.")
  String name = "";

  @Option(
      names = "--grace",
      paramLabel = "SECONDS",
      description =
          "After SIGTERM it hands over its work and its copies, for at most this long. A second SIGTERM ends it at once. Default: 25.")
  Duration grace = Duration.ofSeconds(25);

  @Override
  public void perform() throws IOException {
    node.whenOrphaned(() -> {});
    ClusterDirectory cluster = node.enter();
    Path home = cluster.path().toRealPath();
    if (home.equals(node.state.getParent())) {
      // One of a local cluster's workers, even if it was started again by hand.
      name = name.isEmpty() ? node.state.getFileName().toString() : name;
      threads = threads > 0 ? threads : ClusterSize.read(home).map(ClusterSize::threads).orElse(0);
    }
    threads = threads > 0 ? threads : Runtime.getRuntime().availableProcessors();
    PortRange ports = PortRange.parse(executorPorts);
    var worker =
        new WorkerProcess(
            cluster, node.state, name, threads, listen, ports, advertise, rack, grace);
    worker.start().awaitEnd();
  }
}
