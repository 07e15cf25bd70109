package tessera.formats.records;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.remote.StoreUri;

/**
 * Finds tables, and refuses to read their files without their logs. Only such a table's log says
 * which of its files and rows are current, so reading all its files would bring back deleted rows
 * and repeat others. Also refuses output that its job has not committed, of which only some files
 * may be there.
 */
final class TableFormats {
  /**
   * A format whose root holds a directory of a certain name.
   *
   * @param proof for a name that could be anybody's, what one of that directory's files is called;
   *     otherwise empty
   */
  private record Format(String marker, String description, String proof) {}

  private static final Format DELTA = new Format("_delta_log", "a Delta Lake table", "");
  private static final Format ICEBERG =
      new Format("metadata", "an Iceberg table", ".*\\.metadata\\.json(\\.gz)?|snap-.*\\.avro");
  private static final List<Format> FORMATS =
      List.of(
          new Format(".hoodie", "a Hudi table", ""),
          DELTA,
          new Format("_spark_metadata", "the output of a Spark streaming query", ""),
          ICEBERG,
          new Format("snapshot", "a Paimon table", "snapshot-\\d+"));

  private static final Pattern ICEBERG_METADATA =
      Pattern.compile("(?s).*/metadata/[^/]*\\.metadata\\.json(\\.gz)?");

  /** Hive has no marker, but keeps each transaction in a directory named after its number. */
  private static final Pattern HIVE_TRANSACTION =
      Pattern.compile("(base|delta|delete_delta)_\\d{7}(_v?\\d+)*");

  /** Where Tessera, and Hadoop and Spark, keep files until they commit them. */
  private static final Pattern UNCOMMITTED = Pattern.compile("_staging-.*|_temporary");

  private final FileStore files;
  private final Set<String> checkedAncestors = new HashSet<>();

  TableFormats(FileStore files) {
    this.files = files;
  }

  /** The directory that holds a location; none for the root of a store or a bucket. */
  static Optional<String> parentOf(String location) {
    // Not by patterns, which for a few calls on each of thousands of files take a fresh JVM a
    // second.
    String parent =
        location.substring(0, location.lastIndexOf('/', endBeforeSlashes(location) - 1) + 1);
    if (parent.isEmpty() || parent.endsWith("://")) {
      return Optional.empty();
    }
    int end = endBeforeSlashes(parent);
    return Optional.of(
        end == 0 || parent.charAt(end - 1) == ':' ? parent : parent.substring(0, end));
  }

  private static int endBeforeSlashes(String location) {
    int end = location.length();
    while (end > 0 && location.charAt(end - 1) == '/') {
      end--;
    }
    return end;
  }

  /**
   * The logs of the table that an input names: by its directory, by Delta's log, or by a file of
   * Iceberg's metadata.
   */
  List<PinnedTable.Kind> logsOf(Entry input) throws IOException {
    if (!input.directory()) {
      return ICEBERG_METADATA.matcher(input.location()).matches()
          ? List.of(PinnedTable.Kind.ICEBERG)
          : List.of();
    } else if (marks(input, DELTA)) {
      return List.of(PinnedTable.Kind.DELTA);
    }
    List<PinnedTable.Kind> logs = new ArrayList<>();
    for (Entry child : files.list(input.location())) {
      if (marks(child, DELTA)) {
        logs.add(PinnedTable.Kind.DELTA);
      } else if (marks(child, ICEBERG)) {
        logs.add(PinnedTable.Kind.ICEBERG);
      }
    }
    return logs;
  }

  private boolean marks(Entry child, Format format) throws IOException {
    return child.directory()
        && child.name().equals(format.marker)
        && (format.proof.isEmpty() || holds(child, format.proof));
  }

  void refuseIfRoot(String directory, List<Entry> children) throws IOException {
    for (Entry child : children) {
      refuseIfMarker(directory, child);
    }
    refuseIfUncommitted(directory, children);
  }

  void refuseIfUncommitted(String directory, List<Entry> children) {
    if (files.rules().isEarlier()) {
      return;
    }
    for (Entry child : children) {
      if (UNCOMMITTED.matcher(child.name()).matches()
          && children.stream().noneMatch(other -> other.name().equals("_SUCCESS"))) {
        throw new BadInputException(
            ("%s has %s and no _SUCCESS, so the job that writes it has not finished; let it"
                    + " finish or run it again, or remove %s if you know the files to be complete")
                .formatted(directory, child.name(), child.name()));
      }
    }
  }

  /** Looks at every directory above the location, also where symbolic links lead. */
  void refuseIfInside(String location) throws IOException {
    // Each marker is asked for by name: a directory above may be huge, or not ours to list.
    List<String> markers = new ArrayList<>();
    for (String name : List.of(location, files.resolveLinks(location))) {
      for (Optional<String> above = parentOf(name);
          above.isPresent() && checkedAncestors.add(above.get());
          above = parentOf(above.get())) {
        for (Format format : FORMATS) {
          markers.add(StoreUri.child(above.get(), format.marker));
        }
      }
    }
    for (Optional<Entry> marker : files.askEach(markers, each -> findIfAllowed(files, each))) {
      try {
        if (marker.isPresent()) {
          refuseIfMarker(parentOf(marker.get().location()).orElseThrow(), marker.get());
        }
      } catch (AccessDeniedException _) {
        // What may not be listed proves nothing.
      }
    }
  }

  static Optional<Entry> findIfAllowed(FileStore files, String location) throws IOException {
    try {
      return files.describe(location);
    } catch (AccessDeniedException _) {
      // Permission may have been given for the input alone.
      return Optional.empty();
    }
  }

  private void refuseIfMarker(String directory, Entry child) throws IOException {
    if (child.directory() && HIVE_TRANSACTION.matcher(child.name()).matches()) {
      throw refusal(directory, "a transactional Hive table");
    }
    for (Format format : FORMATS) {
      if (marks(child, format)) {
        if (format.equals(DELTA) || format.equals(ICEBERG)) {
          throw new BadInputException(
              "%s is %s, whose files may hold deleted or repeated rows; give that directory itself as the input, and choose rows with --where"
                  .formatted(directory, format.description));
        }
        throw refusal(directory, format.description);
      }
    }
  }

  private static BadInputException refusal(String directory, String table) {
    return new BadInputException(
        ("%s is %s. Its files may hold deleted or repeated rows, and Tessera cannot read its"
                + " log; export the rows to plain Parquet in another directory")
            .formatted(directory, table));
  }

  private boolean holds(Entry directory, String name) throws IOException {
    return files.list(directory.location()).stream().anyMatch(file -> file.name().matches(name));
  }
}
