package tessera.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;

/** The {@code --cluster} option, where it is required. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description =
          "The directory that \"cluster up\", \"cluster init\" or \"cluster grant\" made.")
  Path directory;

  public ClusterDirectory open() throws IOException {
    return ClusterDirectory.open(directory);
  }

  public ProtocolClient connect() throws IOException {
    return ProtocolClient.connect(open());
  }
}
