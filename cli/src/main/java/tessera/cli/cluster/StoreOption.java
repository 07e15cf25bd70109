package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.core.records.Inheritance;
import tessera.formats.Storage;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Locations;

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
      return store.isEmpty() ? cluster : cluster.withStore(location());
    }
    ClusterDirectory heir = cluster.withStore(location(), inheritance.get().records().name());
    inheritance.get().passTo(heir.id());
    System.err.println("Took over the records " + inheritance.get() + ".");
    return heir;
  }

  private String location() {
    return Locations.plain(Arguments.resolve(Path.of("").toAbsolutePath().toString(), store));
  }
}
