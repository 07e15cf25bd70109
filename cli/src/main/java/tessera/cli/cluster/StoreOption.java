package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tessera.core.job.Arguments;
import tessera.net.cluster.ClusterDirectory;

/** A cluster's default for its jobs' {@code --store}. */
final class StoreOption {
  @Option(
      names = "--store",
      paramLabel = "URI",
      description =
          "The default for its jobs: a shared directory, hdfs:// or s3:// that outlives the workers.")
  String store = "";

  ClusterDirectory applyTo(ClusterDirectory cluster) throws IOException {
    return store.isEmpty()
        ? cluster
        : cluster.withStore(Arguments.resolve(Path.of("").toAbsolutePath().toString(), store));
  }
}
