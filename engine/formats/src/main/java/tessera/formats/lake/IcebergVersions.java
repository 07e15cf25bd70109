package tessera.formats.lake;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore.Entry;

/**
 * Finds the current version of an Iceberg table without its catalog. That is the commit with the
 * highest number, unless anything in the directory speaks against it. A commit that was written
 * whole and never reached the catalog leaves no such sign.
 */
record IcebergVersions(LogFiles files, String root) {
  private static final Pattern METADATA =
      Pattern.compile("(v?)(\\d{1,18})\\b.*\\.metadata\\.json(\\.gz)?");

  /** A commit without a catalog is first written under a bare UUID. */
  private static final Pattern TEMPORARY = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-.*");

  /** A catalog that takes over a table with the versions v1, v2 and so on counts from 0 again. */
  private static final long FIRST_OF_A_CATALOG = 1L << 62;

  TableMetadata currentAmong(List<Entry> listed) throws IOException {
    TreeMap<Long, List<Entry>> byNumber = new TreeMap<>();
    for (Entry file : listed) {
      Matcher name = METADATA.matcher(file.name());
      if (name.matches() && !TEMPORARY.matcher(file.name()).matches()) {
        long number =
            Long.parseLong(name.group(2)) + (name.group(1).isEmpty() ? FIRST_OF_A_CATALOG : 0);
        byNumber.computeIfAbsent(number, _ -> new ArrayList<>()).add(file);
      }
    }
    if (byNumber.isEmpty()) {
      throw refusal("none has a number");
    }
    TableMetadata current = winnerAmong(byNumber.lastEntry().getValue());
    if (current.properties().containsKey("nessie.commit.id")) {
      throw refusal("Nessie keeps all its branches there");
    }
    for (Map.Entry<Long, List<Entry>> commits : byNumber.headMap(byNumber.lastKey()).entrySet()) {
      // Then some line of commits ends here.
      if (commits.getValue().size()
          > byNumber.getOrDefault(commits.getKey() + 1, List.of()).size()) {
        for (Entry file : commits.getValue()) {
          requireSuperseded(file, current);
        }
      }
    }
    return current;
  }

  private TableMetadata winnerAmong(List<Entry> highest) throws IOException {
    List<TableMetadata> standing = new ArrayList<>();
    for (Entry file : highest) {
      TableMetadata commit = read(file);
      if (stands(commit)) {
        standing.add(commit);
      }
    }
    if (standing.size() == 1) {
      return standing.getFirst();
    }
    // The commit before will not do: a copy of the table that lacks a file looks the same.
    throw refusal(
        highest.getFirst().name()
            + (standing.isEmpty()
                ? " lacks its list of manifests"
                : " shares its number with another"));
  }

  private void requireSuperseded(Entry file, TableMetadata current) throws IOException {
    if (current.previousFiles().stream()
        .anyMatch(each -> each.file().endsWith("/" + file.name()))) {
      return;
    }
    TableMetadata other = read(file);
    boolean sameTable = Objects.equals(other.uuid(), current.uuid());
    if ((!sameTable || other.lastUpdatedMillis() > current.lastUpdatedMillis()) && stands(other)) {
      throw refusal(
          file.name()
              + (sameTable ? " is newer than the highest version" : " belongs to a second table"));
    }
  }

  /** A writer that learns that its commit has failed deletes the list of manifests. */
  private boolean stands(TableMetadata commit) {
    Snapshot snapshot = commit.currentSnapshot();
    return snapshot == null
        || snapshot.manifestListLocation() == null
        || new IcebergFiles(files, commit.location())
            .newInputFile(snapshot.manifestListLocation())
            .exists();
  }

  private TableMetadata read(Entry file) {
    return TableMetadataParser.read(new IcebergFiles(files, root), file.location());
  }

  private BadInputException refusal(String cause) {
    return new BadInputException(
        "%s is an Iceberg table whose files do not show which version is current: %s; give the *.metadata.json that its catalog names"
            .formatted(root, cause));
  }
}
