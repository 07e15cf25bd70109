package tessera.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.CommandFailure;
import tessera.cli.status.StatusJson;
import tessera.core.records.Inheritance;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.DurableFiles;
import tessera.protocol.Status;

/** {@code tessera cluster up}. */
@Command(
    name = "up",
    description = {
      "Starts a cluster on this machine, and returns once all have joined.",
      "For a DIR that was used before, starts whichever processes are missing, with their saved"
          + " state. Its jobs then go on."
    },
    footer = {"%nExample:", "  tessera cluster up mine --workers 4 --controllers 5"})
final class UpCommand implements Action {
  /** The fewest whose records survive a lost disk. Nothing else can be read without those. */
  private static final int DEFAULT_CONTROLLERS = 3;

  @Parameters(paramLabel = "DIR", description = "Holds credentials, state and logs.")
  Path directory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "By default as before, or to fit the machine.")
  int workers;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "For each worker. By default as before, or to fit the machine.")
  int threads;

  @Option(
      names = "--controllers",
      paramLabel = "C",
      description =
          "1, 3 or 5. Default: 3. Three go on without one, and five without two. One survives no lost disk.")
  int controllers;

  // As for init: see InitCommand, and journal/decisions/leadership.md.
  @Option(names = "--zookeeper", paramLabel = "HOST:PORT,...", description = InitCommand.ZOOKEEPER)
  String zookeeper = "";

  @Mixin StoreOption store = new StoreOption();

  @Override
  public void perform() throws IOException {

    // An "up" that holds the lock may be half way through making the cluster.
    if (Files.notExists(directory.resolve(LocalCluster.LOCK))) {
      ClusterDirectory.requireNew(directory);
    }
    Optional<Inheritance> inheritance = store.inheritanceFor(directory);
    Path home = DurableFiles.createDirectory(directory).toRealPath();
    try (FileChannel _ = LocalCluster.lock(home)) {
      // All that can be refused comes before the store is changed, or its cluster is fenced.
      ClusterSize size = size(home);
      ClusterDirectory opened = openOrCreate(home);
      if (!opened.zooKeeper().isEmpty()) {
        // Refused here, and not by each controller in turn.
        var _ = opened.zooKeeperSettings();
      }
      size.write(home);
      ClusterDirectory cluster = store.applyTo(opened, inheritance);
      LocalCluster local = new LocalCluster(home, cluster.controllers().size(), size, false);
      Status status = new ClusterStartup(local).complete(cluster);
      if (status.replaced().isPresent()) {
        throw new CommandFailure(status.replaced().get());
      }
      System.err.printf(
          "Up. Controllers: %d. Workers: %d. Threads for each: %d.%n",
          status.controllers().size(), status.workers().size(), size.threads());
      System.err.println("Dashboard: " + StatusJson.dashboard(status));
    }
  }

  private ClusterDirectory openOrCreate(Path home) throws IOException {
    if (!ClusterDirectory.exists(home)) {
      ClusterDirectory.requireNew(home);
      store.makeDirectory();
      return ClusterDirectory.createLocal(
          home, controllers > 0 ? controllers : DEFAULT_CONTROLLERS, zookeeper);
    }
    ClusterDirectory cluster = ClusterDirectory.open(home);
    LocalCluster.requireLocal(cluster);
    cluster.credentials().requireNode();
    if (controllers > 0 && controllers != cluster.controllers().size()) {
      throw new BadInputException(
          "%s was made with --controllers %d; only \"tessera cluster grow\" changes that, from 3 to 5"
              .formatted(directory, cluster.controllers().size()));
    }
    if (!zookeeper.isEmpty() && !zookeeper.equals(cluster.zooKeeper())) {
      throw new BadInputException(
          directory + " was not made with --zookeeper " + zookeeper + ", and that cannot change");
    }
    return cluster;
  }

  private ClusterSize size(Path home) throws IOException {
    Optional<ClusterSize> before = ClusterSize.read(home);
    return ClusterSize.fitting(
        workers > 0 ? workers : before.map(ClusterSize::workers).orElse(0),
        threads > 0 ? threads : before.map(ClusterSize::threads).orElse(0),
        ClusterSize.FEWEST_LASTING_WORKERS);
  }
}
