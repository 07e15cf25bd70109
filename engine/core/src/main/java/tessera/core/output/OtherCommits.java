package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.spi.FileStore;

/**
 * Tells the files that other claims' unfinished commits have moved into a directory from the
 * user's. A commit removes the plans and the marker that name such files, so each job first writes
 * down what it has learnt from them, for the job after it. Methods block.
 */
final class OtherCommits {
  private static final String INHERITED = "_inherited-";

  private final OutputDirectory output;
  private final FileStore files;
  private final OldFiles old;
  private final Set<String> planned = new TreeSet<>();
  private final Set<String> moved = new HashSet<>();

  /** The checksums of those that may be in both places, as an object store moves by copying. */
  private final Map<String, Set<Integer>> moving = new HashMap<>();

  OtherCommits(OutputDirectory output, OldFiles old) {
    this.output = output;
    this.old = old;
    files = output.files();
  }

  /**
   * Throws if one of these files has come since the claim was made, and no job has put it there.
   */
  void requireAuthorsOf(List<FileStore.Entry> found, List<Long> claims, long epoch)
      throws IOException {
    for (long claim : claims) {
      read(new OutputDirectory(files, output.location(), claim));
    }
    for (FileStore.Entry file : found) {
      if (old.isUnexplained(file)
          && !wasMoved(file)
          && files.describe(file.location()).isPresent()) {
        throw output.isClaimed() ? OldFiles.appeared(file) : output.revoked();
      }
      planned.add(file.name());
    }
    files.write(
        output.staging() + "/" + INHERITED + Long.toHexString(epoch),
        String.join("\n", planned).getBytes(UTF_8));
  }

  private void read(OutputDirectory other) throws IOException {
    if (other.claim() == output.claim()) {
      return;
    }
    List<FileStore.Entry> staged = files.list(other.staging());
    for (FileStore.Entry entry : staged) {
      if (entry.name().startsWith(INHERITED)) {
        OutputFiles.read(files, entry.location()).orElse("").lines().forEach(moved::add);
      }
    }
    Set<String> waiting = OutputFiles.lengthsOf(staged).keySet();
    Map<String, Integer> checksums = Checksums.recordedAmong(files, staged);
    other
        .planAmong(staged)
        .map(Publication::winners)
        .orElse(Map.of())
        .forEach(
            (name, stagedName) -> {
              planned.add(name);
              if (!waiting.contains(stagedName)) {
                moved.add(name);
              } else if (checksums.containsKey(stagedName)) {
                moving.computeIfAbsent(name, _ -> new TreeSet<>()).add(checksums.get(stagedName));
              }
            });
  }

  private boolean wasMoved(FileStore.Entry file) throws IOException {
    if (moved.contains(file.name())) {
      return true;
    }
    for (int checksum : moving.getOrDefault(file.name(), Set.of())) {
      if (Checksums.matches(files, file, checksum)) {
        return true;
      }
    }
    // A commit that has ended meanwhile has left its marker instead.
    return OutputFiles.markerOf(files, output.location())
        .filter(marker -> marker.files().contains(file.name()))
        .isPresent();
  }
}
