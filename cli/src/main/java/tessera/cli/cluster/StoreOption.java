package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.core.records.Inheritance;
import tessera.core.records.ReadLease;
import tessera.core.records.RecordDirectory;
import tessera.core.store.StoreLayout;
import tessera.formats.Storage;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Locations;
import tessera.protocol.Volumes;

/** A cluster's store: the default for its jobs' {@code --store}, and a copy of its records. */
final class StoreOption {
  @Option(
      names = "--store",
      paramLabel = "URI",
      description =
          "A shared directory, hdfs:// or s3:// that outlives the cluster. It gets the controllers' records, and is the default for jobs.")
  String store = "";

  @Option(
      names = "--from-store",
      description =
          "Gives a new DIR the jobs, tables and graphs in --store. The cluster that had them halts for good.")
  boolean fromStore;

  @Option(
      names = "--records",
      paramLabel = "NAME",
      description =
          "With --from-store: whose records to take, if several clusters share the store.")
  String records = "";

  /** Finds what {@code --from-store} asks for, if anything. It changes nothing. */
  Optional<Inheritance> inheritanceFor(Path directory) throws IOException {
    if (!fromStore) {
      if (!records.isEmpty()) {
        throw new BadInputException("--records needs --from-store");
      }
      return Optional.empty();
    } else if (store.isEmpty()) {
      throw new BadInputException("--from-store needs --store");
    } else if (ClusterDirectory.exists(directory) || hasNodeState(directory)) {
      throw new BadInputException(
          "%s already holds a cluster; start that without --from-store, or choose a new directory"
              .formatted(directory));
    }
    Optional<Inheritance> found = Inheritance.find(Storage.files(), location(), records);
    if (found.isEmpty()) {
      throw new BadInputException(
          "%s holds no cluster's records%s; check the location and its mount, or leave out --from-store to start an empty cluster"
              .formatted(location(), records.isEmpty() ? "" : " named " + records));
    }
    return found;
  }

  /** A new directory may have empty disks mounted for its nodes. */
  private static boolean hasNodeState(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(directory, 2)) {
      return files.anyMatch(
          file ->
              Files.isRegularFile(file)
                  && directory
                      .relativize(file)
                      .toString()
                      .matches("(worker|controller)-[0-9]+/[^.].*"));
    }
  }

  ClusterDirectory applyTo(ClusterDirectory cluster, Optional<Inheritance> inheritance)
      throws IOException {
    if (inheritance.isEmpty()) {
      return marked(store.isEmpty() ? cluster : cluster.withStore(location()));
    }
    ClusterDirectory heir = cluster.withStore(location(), inheritance.get().records().name());
    inheritance.get().passTo(heir.id());
    System.err.println("Took over the records " + inheritance.get() + ".");
    System.err.printf(
        "The new cluster begins once the old one must have stopped answering, which takes about %d s.%n",
        ReadLease.LENGTH.toSeconds());
    return heir;
  }

  /** For a new cluster that runs on this machine, whose first job would make it anyway. */
  void makeDirectory() {
    if (!store.isEmpty() && location().startsWith("/")) {
      try {
        // This throws if the machine knows that a mount is missing.
        var _ = Volumes.above(List.of(location()), Storage.files().mounts());
        Storage.files().makeDirectory(location());
      } catch (IOException e) {
        System.err.println("The store cannot be made yet: " + e.getMessage());
      }
    }
  }

  /** For a cluster that may run elsewhere. An empty directory may be a bare mount point. */
  void makeDirectoryBesideOthers() {
    try {
      if (!store.isEmpty()
          && location().startsWith("/")
          && !Storage.files().list(StoreLayout.parentOf(location())).isEmpty()) {
        makeDirectory();
      }
    } catch (IOException _) {
      // Only the cluster's own machines need to be able to use the store.
    }
  }

  /**
   * Marks a directory that this machine can see, once. A store that is named by a URI needs no
   * mark, since it never looks empty while it is away.
   */
  private static ClusterDirectory marked(ClusterDirectory cluster) throws IOException {
    String location = cluster.store();
    if (!location.startsWith("/") || location.equals(cluster.markedStore())) {
      return cluster;
    }
    try {
      var _ = Volumes.above(List.of(location), Storage.files().mounts());
      if (Storage.files().describe(location).isEmpty()) {
        return cluster;
      }
      RecordDirectory.mark(Storage.files(), location);
    } catch (IOException e) {
      // Only the cluster's own machines need to be able to use the store.
      return cluster;
    }
    return cluster.withMarkedStore();
  }

  private String location() {
    return Locations.plain(Arguments.resolve(Path.of("").toAbsolutePath().toString(), store));
  }
}
