package tessera.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.net.cluster.ClusterDirectory;

/** {@code tessera cluster down}. */
@Command(
    name = "down",
    description =
        "Stops a cluster on this machine. Saved state stays: \"cluster up\" goes on with its jobs.")
final class DownCommand implements Action {
  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  Path directory;

  @Override
  public void perform() throws IOException {
    LocalCluster.requireLocal(ClusterDirectory.open(directory));
    try (FileChannel _ = LocalCluster.lock(directory)) {
      System.err.println(
          "Down. Processes stopped: " + new LocalProcesses(directory).killAll() + ".");
    }
  }
}
