package tessera.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.node.cluster.ClusterDirectory;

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
    requireLocal(ClusterDirectory.open(directory));
    try (FileChannel _ = UpCommand.lock(directory)) {
      System.err.println("Down. Processes stopped: " + new Roll(directory).killAll() + ".");
    }
  }

  static void requireLocal(ClusterDirectory cluster) {
    if (!cluster.onLoopback()) {
      throw new BadInputException(
          cluster.path()
              + " is a cluster of several machines; start and stop \"tessera controller\" and"
              + " \"tessera worker\" on each");
    }
  }
}
