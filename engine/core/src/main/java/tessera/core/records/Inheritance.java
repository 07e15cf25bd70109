package tessera.core.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.metadata.JobMetadata;
import tessera.core.spi.FileStore;

/**
 * Records in a store that a new cluster can start from. Methods block.
 *
 * @param contents in words, what would be lost with them
 */
public record Inheritance(RecordDirectory records, List<String> contents) {
  /**
   * Finds them, and reads them whole, so that no cluster is fenced out for records that are
   * damaged. Empty if the store has none.
   *
   * @param name may be empty unless several clusters share the store
   */
  public static Optional<Inheritance> find(FileStore files, String store, String name)
      throws IOException {
    List<Inheritance> found = new ArrayList<>();
    for (RecordDirectory each : RecordDirectory.allIn(files, store)) {
      if (name.isEmpty() || each.name().equals(name)) {
        each.read().ifPresent(entries -> found.add(of(each, entries)));
      }
    }
    if (found.size() > 1) {
      throw new BadInputException(
          "%s has the records of %d clusters; choose one with --records NAME:%s"
              .formatted(
                  store,
                  found.size(),
                  found.stream().map(each -> "\n  " + each).collect(Collectors.joining())));
    }
    return found.stream().findFirst();
  }

  private static Inheritance of(RecordDirectory records, Map<String, byte[]> entries) {
    String written = Place.in(entries).map(Place::store).orElse(records.store());
    if (!written.equals(records.store())) {
      // They name their files in full, and the cluster that uses those would not be fenced out.
      throw new BadInputException(
          "the records in %s were written to %s, and need the files there; put the store back in that place, and name it so"
              .formatted(records.location(), written));
    }
    List<String> contents = new ArrayList<>();
    JobMetadata.unfinishedIn(entries)
        .forEach(job -> contents.add("the unfinished job " + job.name()));
    if (entries.keySet().stream().anyMatch(key -> key.startsWith("table-manifest-"))) {
      contents.add("published tables or kept graphs");
    }
    return new Inheritance(records, contents);
  }

  /** Fences the cluster that has them out. The new one takes them up when it first starts. */
  public void passTo(String cluster) throws IOException {
    var _ = records.takeOver(cluster);
  }

  @Override
  public String toString() {
    return records.name()
        + ", with "
        + (contents.isEmpty() ? "only finished jobs" : String.join(", ", contents));
  }
}
