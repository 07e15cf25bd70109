package tessera.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.net.cluster.ClusterDirectory;

/** {@code tessera cluster grow}. */
@Command(
    name = "grow",
    description = {
      "Takes a cluster from three controllers to five, while it runs or while it is down.",
      "Five survive any two lost disks even while some are down. No node needs a restart."
    },
    footer = {"%nExample:", "  tessera cluster grow prod --controllers d:7400,e:7400"})
final class GrowCommand implements Action {
  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  Path directory;

  @Option(
      names = "--controllers",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Where the two new controllers will listen, or all five. On loopback, free ports by default.")
  List<String> controllers = List.of();

  @Override
  public void perform() throws IOException {
    Path home = ClusterDirectory.open(directory).path().toRealPath();
    try (FileChannel _ = LocalCluster.lock(home)) {
      ClusterDirectory cluster = ClusterDirectory.open(home).grow(controllers);
      Optional<ClusterSize> size = ClusterSize.read(home);
      if (size.isEmpty()) {
        System.err.printf(
            """
            Copy %s to %s and %s, and start "tessera controller" there with --id 3 and --id 4.
            Then copy its cluster.properties to the other machines.
            The first three controllers change over by themselves once all five have that file and answer; "tessera status" then lists five.
            """,
            directory, cluster.portsOf(3).rpc().host(), cluster.portsOf(4).rpc().host());
      } else if (new LocalProcesses(home).call().isEmpty()) {
        System.err.println("\"tessera cluster up " + directory + "\" now starts five controllers.");
      } else {
        LocalCluster local = new LocalCluster(home, cluster.ports().size(), size.get(), false);
        int running = new ClusterStartup(local).complete(cluster).controllers().size();
        System.err.println("Grown. Controllers: " + running + ".");
      }
    }
  }
}
