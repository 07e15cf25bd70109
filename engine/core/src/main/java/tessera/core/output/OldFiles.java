package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * The files that a commit may remove or replace: the {@link OutputFiles} that were there when its
 * claim was made, and those that the jobs of earlier claims have published since. Methods block.
 *
 * @param followsOthers whether there were earlier claims
 */
record OldFiles(FileStore files, String location, String staging, boolean followsOthers) {
  private static final String REPLACED = "_replaces";

  /** Keeps the names of the output among these entries, which the job is going to replace. */
  void record(List<FileStore.Entry> content) throws IOException {
    String names =
        content.stream()
            .filter(OutputFiles.in(files, location))
            .map(entry -> entry.name() + "\n")
            .collect(Collectors.joining());
    files.write(staging + "/" + REPLACED, names.getBytes(UTF_8));
  }

  /**
   * The names of the old files. Throws if another entry is in the way: one with the name of a new
   * file, or one that readers would take for a part of the new output.
   */
  List<String> among(List<FileStore.Entry> content, Set<String> newNames, boolean overwrite)
      throws IOException {
    Optional<Set<String>> recorded = overwrite ? recorded() : Optional.of(Set.of());
    Predicate<String> mayBeOld = mayHaveName(overwrite, recorded);
    Predicate<FileStore.Entry> isOutput = OutputFiles.in(files, location);
    List<String> old = new ArrayList<>();
    for (FileStore.Entry entry : content) {
      boolean inTheWay = newNames.contains(entry.name()) || isOutput.test(entry);
      boolean wasThere = recorded.orElse(Set.of()).contains(entry.name());
      if (!entry.directory() && (wasThere || (inTheWay && mayBeOld.test(entry.name())))) {
        old.add(entry.name());
      } else if (inTheWay) {
        throw appeared(entry);
      }
    }
    return old;
  }

  /** Empty if the claim has no such list, as without {@code --overwrite}. */
  Optional<Set<String>> recorded() throws IOException {
    return OutputFiles.read(files, staging + "/" + REPLACED)
        .map(names -> names.lines().collect(Collectors.toSet()));
  }

  /**
   * The entries that are in the way, and were neither recorded nor are in the present marker. They
   * are the user's, unless the commit of an earlier claim is under way.
   */
  List<FileStore.Entry> unexplainedAmong(List<FileStore.Entry> content, Set<String> newNames)
      throws IOException {
    Optional<Set<String>> recorded = followsOthers ? recorded() : Optional.empty();
    if (recorded.isEmpty()) {
      return List.of();
    }
    Set<String> names = new HashSet<>(among(content, newNames, /* overwrite= */ true));
    names.removeAll(recorded.get());
    OutputFiles.markerOf(files, location)
        .ifPresent(
            marker -> {
              names.remove(OutputFiles.SUCCESS);
              marker.files().forEach(names::remove);
            });
    return content.stream().filter(entry -> names.contains(entry.name())).toList();
  }

  /** Which names an old file can have. */
  Predicate<String> mayHaveName(boolean overwrite) throws IOException {
    return mayHaveName(overwrite, recorded());
  }

  private Predicate<String> mayHaveName(boolean overwrite, Optional<Set<String>> recorded) {
    return name ->
        overwrite && (followsOthers || recorded.map(names -> names.contains(name)).orElse(true));
  }

  static BadInputException appeared(FileStore.Entry entry) {
    return new BadInputException(
        entry.location() + " appeared while the job ran; move it away, and resume the job");
  }
}
