package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.core.records.Inheritance;
import tessera.net.cluster.ClusterDirectory;

/** {@code tessera cluster init}. */
@Command(
    name = "init",
    description = "Writes a cluster's addresses and credentials, to copy to its machines.",
    footer = {
      "%nWhoever can read DIR can run code on the cluster. Example:",
      "  tessera cluster init prod --controllers a:7400,b:7400,c:7400,d:7400,e:7400",
      "  tessera controller --cluster prod --state /var/lib/tessera/controller --id 0   # on a",
      "  tessera worker --cluster prod --state /var/lib/tessera/worker                  # on each"
    })
final class InitCommand implements Action {
  static final String ZOOKEEPER =
      "Uses this ZooKeeper ensemble, not one inside the controllers. Beyond loopback it needs TLS, set up in DIR/zookeeper.properties; see docs/operations.md.";

  @Parameters(paramLabel = "DIR", description = "A new directory.")
  Path directory;

  @Option(
      names = "--controllers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Where the controllers will listen: 1, 3 or 5. Five survive the loss of any two.")
  List<String> controllers;

  // Keeps the metadata off the controllers' disks; no gain in speed was measured. Off because the
  // embedded ensemble needs no setting up, and guards itself against old and empty disks. Turn it
  // on if you run such an ensemble and those disks do not last. See journal/decisions/leadership.md
  // and
  // journal/decisions/old-disks.md.
  @Option(names = "--zookeeper", paramLabel = "HOST:PORT,...", description = ZOOKEEPER)
  String zookeeper = "";

  @Mixin StoreOption store = new StoreOption();
  @Mixin Validity validity = new Validity();

  @Override
  public void perform() throws IOException {
    ClusterDirectory.requireNew(directory);
    Optional<Inheritance> inheritance = store.inheritanceFor(directory);
    store.makeDirectoryBesideOthers();
    ClusterDirectory cluster =
        store.applyTo(
            ClusterDirectory.create(directory, controllers, zookeeper, validity.duration),
            inheritance);
    if (inheritance.isEmpty()
        && cluster.store().startsWith("/")
        && cluster.markedStore().isEmpty()) {
      System.err.printf(
          "This machine cannot use %s. Unless that is on a network file system, the controllers wait until you run \"mkdir -p %1$s/records\" where it is mounted.%n",
          cluster.store());
    }
    if (!zookeeper.isEmpty()) {
      System.err.println("Set up TLS to ZooKeeper in " + directory.resolve("zookeeper.properties"));
    } else if (store.store.isEmpty()) {
      System.err.println(durability(controllers.size()));
    }
    System.err.println("Copy " + directory + " to every machine, keeping its permissions.");
    System.err.println("Machines do not need authority/ in it, which issues credentials.");
  }

  private static String durability(int controllers) {
    return switch (controllers) {
      case 1 ->
          "With one controller, the cluster's records survive no lost disk. Five survive any two.";
      case 3 ->
          "With three controllers, the cluster's records survive two lost disks while all three are up, and one while one is down. Five always survive two; see \"tessera cluster grow\".";
      default -> "With five controllers, the cluster's records survive any two lost disks.";
    };
  }
}
