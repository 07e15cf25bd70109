package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * The files that a commit may remove or replace: the {@link OutputFiles} that were there when its
 * claim was made, and those that the jobs of earlier claims have published since.
 *
 * @param recorded the names of the former; empty if the claim has no such list
 * @param followsOthers whether there were earlier claims
 * @param marker the one that the directory has now
 */
record OldFiles(Optional<Set<String>> recorded, boolean followsOthers, Optional<Marker> marker) {
  private static final String REPLACED = "/_replaces";
  private static final String VERSIONS = REPLACED + "-versions";

  /** Keeps the names of the output among these entries, which the job is going to replace. */
  static void record(OutputDirectory output, List<FileStore.Entry> content) throws IOException {
    String names =
        content.stream()
            .filter(OutputFiles.in(output.files(), output.location()))
            .map(entry -> entry.name() + "\n")
            .collect(Collectors.joining());
    if (!names.isEmpty()) {
      String versions = content.stream().map(OldFiles::versionOf).collect(Collectors.joining("\n"));
      output.files().write(output.staging() + VERSIONS, versions.getBytes(UTF_8));
    }
    output.files().write(output.staging() + REPLACED, names.getBytes(UTF_8));
  }

  static boolean areUnchanged(OutputDirectory output) throws IOException {
    Set<String> recorded =
        OutputFiles.read(output.files(), output.staging() + VERSIONS)
            .orElse("")
            .lines()
            .collect(Collectors.toSet());
    return output.files().list(output.location()).stream()
        .filter(OutputFiles.in(output.files(), output.location()))
        .map(OldFiles::versionOf)
        .allMatch(recorded::contains);
  }

  private static String versionOf(FileStore.Entry entry) {
    return entry.name() + "/" + entry.version();
  }

  /** Without {@code --overwrite} there are none. */
  static OldFiles of(OutputDirectory output, boolean overwrite) throws IOException {
    return new OldFiles(
        overwrite
            ? OutputFiles.read(output.files(), output.staging() + REPLACED)
                .map(names -> names.lines().collect(Collectors.toSet()))
            : Optional.of(Set.of()),
        overwrite && Claims.followsOthers(output.claim()),
        OutputFiles.markerOf(output.files(), output.location()));
  }

  /**
   * The entries that may be old files. Throws if another is in the way: one with the name of a new
   * file, or one that readers would take for a part of the new output.
   */
  List<FileStore.Entry> among(List<FileStore.Entry> content, Set<String> newNames) {
    Optional<FileStore.Entry> other = firstInTheWay(content, newNames);
    if (other.isPresent()) {
      throw appeared(other.get());
    }
    return content.stream().filter(replacedBy(newNames)).toList();
  }

  Optional<FileStore.Entry> firstInTheWay(List<FileStore.Entry> content, Set<String> newNames) {
    return content.stream()
        .filter(inTheWayOf(newNames).and(replacedBy(newNames).negate()))
        .findFirst();
  }

  /** Which entries a commit of files with these names would remove or replace. */
  Predicate<FileStore.Entry> replacedBy(Set<String> newNames) {
    Predicate<FileStore.Entry> inTheWay = inTheWayOf(newNames);
    return entry ->
        !entry.directory() && (inTheWay.test(entry) ? mayInclude(entry) : wasThere(entry));
  }

  private Predicate<FileStore.Entry> inTheWayOf(Set<String> newNames) {
    return OutputFiles.beside(marker).or(entry -> newNames.contains(entry.name()));
  }

  /** Whether it has come since the claim was made, and is not in the marker. */
  boolean isUnexplained(FileStore.Entry entry) {
    return recorded.isPresent()
        && !wasThere(entry)
        && !entry.name().equals(OutputFiles.SUCCESS)
        && marker.filter(present -> present.files().contains(entry.name())).isEmpty();
  }

  boolean mayInclude(FileStore.Entry entry) {
    return followsOthers || recorded.isEmpty() || wasThere(entry);
  }

  private boolean wasThere(FileStore.Entry entry) {
    return recorded.orElse(Set.of()).contains(entry.name());
  }

  static BadInputException appeared(FileStore.Entry entry) {
    return new BadInputException(
        entry.location() + " appeared while the job ran; move it away, and resume the job");
  }
}
