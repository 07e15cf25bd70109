package tessera.storage.records;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.engine.port.FileStore.Entry;
import tessera.storage.remote.Address;

/**
 * Refuses the directories of table formats. Only such a table's log says which of its files and
 * rows are current, so reading all its files would bring back deleted rows and repeat others.
 */
final class TableFormats {
  private static final String ICEBERG_MARKER = "metadata";

  /** By the name of the directory that marks a table's root. */
  private static final Map<String, String> FORMATS =
      new TreeMap<>(
          Map.of(
              "_delta_log",
              "a Delta Lake table",
              ".hoodie",
              "a Hudi table",
              "_spark_metadata",
              "the output of a Spark streaming query",
              ICEBERG_MARKER,
              "an Iceberg table"));

  private final FileStore files;
  private final Set<String> checkedAncestors = new HashSet<>();

  TableFormats(FileStore files) {
    this.files = files;
  }

  /** The directory that holds a location; none for the root of a store or a bucket. */
  static Optional<String> parentOf(String location) {
    String parent = location.replaceFirst("[^/]+/*$", "");
    if (parent.isEmpty() || parent.equals(location) || parent.endsWith("://")) {
      return Optional.empty();
    }
    return Optional.of(parent.replaceFirst("(?<=[^:/])/+$", ""));
  }

  void refuseIfRoot(String directory, List<Entry> children) throws IOException {
    for (Entry child : children) {
      refuseIfMarker(directory, child);
    }
  }

  /** Looks at every directory above the location, also where symbolic links lead. */
  void refuseIfInside(String location) throws IOException {
    for (String name : List.of(location, files.resolveLinks(location))) {
      for (Optional<String> above = parentOf(name);
          above.isPresent() && checkedAncestors.add(above.get());
          above = parentOf(above.get())) {
        refuseIfRoot(above.get());
      }
    }
  }

  /** Asks for each marker by name: a directory above the input may be huge, or not ours to list. */
  private void refuseIfRoot(String directory) throws IOException {
    for (String marker : FORMATS.keySet()) {
      try {
        Optional<Entry> child = files.describe(Address.child(directory, marker));
        if (child.isPresent()) {
          refuseIfMarker(directory, child.get());
        }
      } catch (AccessDeniedException _) {
        // Permission may have been given for the input alone.
      }
    }
  }

  private void refuseIfMarker(String directory, Entry child) throws IOException {
    String format = child.directory() ? FORMATS.get(child.name()) : null;
    if (format != null && (!child.name().equals(ICEBERG_MARKER) || isIcebergMetadata(child))) {
      throw new BadInputException(
          ("%s is %s. Its files may hold deleted or repeated rows, and Tessera cannot read its"
                  + " log; export the rows to plain Parquet in another directory")
              .formatted(directory, format));
    }
  }

  private boolean isIcebergMetadata(Entry directory) throws IOException {
    return files.list(directory.location()).stream()
        .anyMatch(file -> file.name().matches(".*\\.metadata\\.json(\\.gz)?|snap-.*\\.avro"));
  }
}
