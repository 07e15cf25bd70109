package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.core.output.OutputFiles.SUCCESS;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;

/**
 * Finds out how far earlier attempts at a commit have got, and whether anybody has changed its
 * directory since. Methods block.
 */
final class CommitCheck {
  private static final String VERSIONS = "_versions-";

  /** Made by the user, to vouch for moved files that have no checksum. */
  static final String UNCHANGED = "_unchanged";

  /** What an attempt at publishing finds. */
  enum Progress {
    NOTHING_MOVED,
    SOME_MOVED,
    /** Some have been moved, and nothing shows whether they are still the same. */
    UNVERIFIED,
    /** Somebody has removed a file, or has copied files of another output among the new ones. */
    CHANGED
  }

  private final OutputDirectory output;
  private final Publication publication;
  private final FileStore files;
  private final String location;

  CommitCheck(OutputDirectory output, Publication publication) {
    this.output = output;
    this.publication = publication;
    files = output.files();
    location = output.location();
  }

  /** Keeps the winners' versions, by which they are known once they have been moved. */
  void recordVersions(List<FileStore.Entry> staged) throws IOException {
    Set<String> winners = Set.copyOf(publication.winners().values());
    String lines =
        staged.stream()
            .filter(entry -> winners.contains(entry.name()))
            .map(entry -> entry.name() + "/" + entry.version() + "\n")
            .collect(Collectors.joining());
    files.write(versionsFile(), lines.getBytes(UTF_8));
  }

  /** By staged name. Empty if none were recorded. */
  private Map<String, String> recordedVersions() throws IOException {
    Map<String, String> versions = new TreeMap<>();
    OutputFiles.read(files, versionsFile()).stream()
        .flatMap(String::lines)
        .map(line -> line.split("/", 2))
        .forEach(fields -> versions.put(fields[0], fields[fields.length - 1]));
    return versions;
  }

  private String versionsFile() {
    return output.staging() + "/" + VERSIONS + publication.epoch();
  }

  Progress progress() throws IOException {
    // In this order, since files only move from the staging directory to the output.
    List<FileStore.Entry> entries = files.list(output.staging());
    Set<String> staged = OutputFiles.lengthsOf(entries).keySet();
    List<String> moved =
        publication.winners().entrySet().stream()
            .filter(file -> !staged.contains(file.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    boolean hasBin = files.describe(output.bin()).isPresent();
    if (hasBin && moved.isEmpty()) {
      return hasAnotherOutput(entries) ? Progress.CHANGED : Progress.NOTHING_MOVED;
    }
    Progress progress = progressAfterDiscard(moved);
    // Beside a bin, a staged file was more likely removed than moved.
    return hasBin && progress == Progress.UNVERIFIED ? Progress.CHANGED : progress;
  }

  /** The bin is looked for again, since another leader may have moved the new files meanwhile. */
  private boolean hasAnotherOutput(List<FileStore.Entry> staged) throws IOException {
    if (!publication.overwrite()) {
      return false;
    }
    List<FileStore.Entry> foreign =
        foreignAmong(
            files.list(location).stream().filter(each -> !each.directory()).toList(), staged);
    return !foreign.isEmpty()
        && foreign.stream().anyMatch(oldFiles().replacedBy(publication.winners().keySet()))
        && files.describe(output.bin()).isPresent();
  }

  private List<FileStore.Entry> foreignAmong(
      List<FileStore.Entry> present, List<FileStore.Entry> staged) throws IOException {
    Map<String, String> versions = recordedVersions();
    boolean wasCopied =
        staged.stream().noneMatch(each -> each.version().equals(versions.get(each.name())));
    return new PreparedOver(output, publication).foreignAmong(present, wasCopied);
  }

  private OldFiles oldFiles() throws IOException {
    return OldFiles.of(output, publication.overwrite());
  }

  /**
   * By now the old marker is gone, and so are the old parts that no new one replaces. Each moved
   * file is the one that was staged.
   */
  private Progress progressAfterDiscard(List<String> moved) throws IOException {
    // What a late discard leaves is cleared next, so only a file in both listings counts.
    Set<String> others =
        files.list(location).stream()
            .filter(OutputFiles.in(files, location))
            .map(FileStore.Entry::name)
            .filter(name -> !Glob.isHidden(name) && !publication.winners().containsKey(name))
            .collect(Collectors.toSet());
    output.clearAfterDiscard(publication);
    Optional<String> present = OutputFiles.read(files, location + "/" + SUCCESS);
    Optional<String> own = OutputFiles.read(files, output.stagedSuccessFile(publication));
    Map<String, FileStore.Entry> found = new TreeMap<>();
    files.list(location).forEach(entry -> found.put(entry.name(), entry));
    if ((present.isPresent() && !present.equals(own))
        || others.stream().anyMatch(found::containsKey)) {
      return Progress.CHANGED;
    }
    Map<String, Long> lengths = own.flatMap(Marker::parse).map(Marker::lengths).orElse(Map.of());
    Map<String, String> versions = recordedVersions();
    Map<String, FileStore.Entry> doubtful = new TreeMap<>();
    for (String name : moved) {
      FileStore.Entry file = found.get(name);
      if (file == null
          || file.directory()
          || lengths.getOrDefault(name, file.bytes()) != file.bytes()) {
        return Progress.CHANGED;
      }
      String staged = publication.winners().get(name);
      String version = versions.get(staged);
      if (version == null || !files.isMovedFrom(file, version)) {
        doubtful.put(staged, file);
      }
    }
    if (!doubtful.isEmpty()) {
      return verify(doubtful);
    }
    return moved.isEmpty() ? Progress.NOTHING_MOVED : Progress.SOME_MOVED;
  }

  /**
   * Reads moved files, given by their staged names. Another version proves nothing: some stores
   * give one with each move, and so does copying the whole directory to a sound disk.
   */
  private Progress verify(Map<String, FileStore.Entry> moved) throws IOException {
    List<FileStore.Entry> staged = files.list(output.staging());
    Map<String, Integer> checksums = Checksums.recordedAmong(files, staged);
    for (Map.Entry<String, FileStore.Entry> file : moved.entrySet()) {
      Integer checksum = checksums.get(file.getKey());
      if (checksum != null && !Checksums.matches(files, file.getValue(), checksum)) {
        return Progress.CHANGED;
      }
    }
    boolean known =
        checksums.keySet().containsAll(moved.keySet())
            || staged.stream().anyMatch(entry -> entry.name().equals(UNCHANGED));
    return known ? Progress.SOME_MOVED : Progress.UNVERIFIED;
  }

  /** Whether the commit would fail until somebody's file is moved away. */
  boolean hasFileInTheWay() throws IOException {
    // Listed before the bin is seen to exist, so none of these is one of the new files.
    List<FileStore.Entry> present = Claims.Listing.of(files, location).content();
    return (progress() == Progress.NOTHING_MOVED && files.describe(output.bin()).isPresent())
        ? oldFiles().firstInTheWay(present, publication.winners().keySet()).isPresent()
        : firstWithAStagedName().isPresent();
  }

  /** After an interruption: throws if somebody's file has taken the name of one that is staged. */
  void requireFreeNames() throws IOException {
    Optional<FileStore.Entry> file = firstWithAStagedName();
    if (file.isPresent()) {
      throw OldFiles.appeared(file.get());
    }
  }

  private Optional<FileStore.Entry> firstWithAStagedName() throws IOException {
    Map<String, FileStore.Entry> taken = new TreeMap<>();
    for (FileStore.Entry entry : files.list(location)) {
      String stagedName = publication.winners().get(entry.name());
      if (stagedName != null && !entry.directory()) {
        taken.put(stagedName, entry);
      }
    }
    List<FileStore.Entry> staged = files.list(output.staging());
    taken.keySet().retainAll(OutputFiles.lengthsOf(staged).keySet());
    if (taken.isEmpty()) {
      return Optional.empty();
    }
    List<FileStore.Entry> named = taken.values().stream().filter(oldFiles()::mayInclude).toList();
    Set<FileStore.Entry> old = new HashSet<>(named);
    foreignAmong(named, staged).forEach(old::remove);
    taken.values().removeIf(old::contains);
    Map<String, Integer> checksums = Checksums.recordedAmong(files, staged);
    for (Map.Entry<String, FileStore.Entry> file : taken.entrySet()) {
      // An object store moves by copying, so a file may be in both places.
      Integer checksum = checksums.get(file.getKey());
      if (checksum != null
          && !Checksums.matches(files, file.getValue(), checksum)
          && output.isPending(publication)) {
        return Optional.of(file.getValue());
      }
    }
    return Optional.empty();
  }
}
