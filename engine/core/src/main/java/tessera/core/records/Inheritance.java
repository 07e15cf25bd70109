package tessera.core.records;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.core.metadata.JobMetadata;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.FileStore;

/**
 * Records in a store that a new cluster can start from. Methods block.
 *
 * @param contents in words, what would be lost with them
 * @param writtenMillis when they last changed, or 0 if the store does not say
 */
public record Inheritance(RecordDirectory records, List<String> contents, long writtenMillis) {
  /**
   * Finds them, and reads them whole, so that no cluster is fenced out for records that are
   * damaged. Empty if the store has none.
   *
   * @param name may be empty unless several clusters share the store
   */
  public static Optional<Inheritance> find(FileStore files, String store, String name)
      throws IOException {
    List<Inheritance> found = new ArrayList<>();
    List<String> left = new ArrayList<>();
    for (RecordDirectory each : RecordDirectory.allIn(files, store)) {
      if (name.isEmpty()
          ? !each.name().contains(RecordDirectory.ASIDE)
          : each.name().equals(name)) {
        Optional<Owner> gone = each.left();
        if (gone.isPresent()) {
          left.add(whyLeft(each, gone.get()));
        } else {
          for (Map<String, byte[]> entries : each.read().stream().toList()) {
            found.add(of(each, entries));
          }
        }
      }
    }
    if (found.isEmpty() && !left.isEmpty()) {
      throw new BadInputException(String.join("\n", left));
    } else if (found.size() + left.size() > 1) {
      // Whoever means a cluster that has left must not fence another.
      throw new BadInputException(
          "%s has the records of %d clusters; choose one with --records NAME:%s"
              .formatted(
                  store,
                  found.size() + left.size(),
                  Stream.concat(found.stream(), left.stream())
                      .map(each -> "\n  " + each)
                      .collect(Collectors.joining())));
    }
    return found.stream().findFirst();
  }

  /** Whether any other cluster keeps its records in the store, or has left jobs' files there. */
  public static boolean isUsedBesides(String cluster, FileStore files, String store)
      throws IOException {
    for (RecordDirectory each : RecordDirectory.allIn(files, store)) {
      if (each.owner().filter(it -> !it.cluster().equals(cluster)).isPresent()
          && (each.head().isPresent() || each.left().isPresent())) {
        return true;
      }
    }
    return false;
  }

  static String whyLeft(RecordDirectory records, Owner left) {
    return "the cluster of the records in %s has left that store, and gone on with another or none. Start from its latest store. If it confirmed nothing elsewhere, delete %s"
        .formatted(records.location(), records.markOf(left));
  }

  private static Inheritance of(RecordDirectory records, Map<String, byte[]> entries)
      throws IOException {
    String written = Place.in(entries).map(Place::store).orElse(records.store());
    if (!Arguments.resolve("/", written).equals(Arguments.resolve("/", records.store()))) {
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
    FileStore.Entry latest = records.head().orElseThrow().file();
    return new Inheritance(records, contents, records.files().identityOf(latest).modifiedMillis());
  }

  /** Fences the cluster that has them out. The new one takes them up when it first starts. */
  public void passTo(String cluster) throws IOException {
    var _ = records.takeOver(Long.MAX_VALUE, cluster);
  }

  @Override
  public String toString() {
    return records.name()
        + (writtenMillis == 0
            ? ""
            : ", last written at " + Instant.ofEpochSecond(writtenMillis / 1000))
        + ", with "
        + (contents.isEmpty() ? "only finished jobs" : String.join(", ", contents));
  }
}
