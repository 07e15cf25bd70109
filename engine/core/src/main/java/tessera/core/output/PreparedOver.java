package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.core.output.OutputFiles.SUCCESS;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.core.spi.FileStore;

/**
 * The old output that a publication was prepared over. A commit that is taken up again days later
 * replaces no other that has the same names. Methods block.
 */
record PreparedOver(OutputDirectory output, Publication publication) {
  /** A writer that died may have left half of the lines. */
  private static final String END = "/end\n";

  private String file() {
    return output.staging() + "/_over-" + publication.epoch();
  }

  /** As the output was once no earlier claim could change it. */
  private String settledFile() {
    return output.staging() + "/_settled-" + publication.epoch();
  }

  /** To be called once the earlier claims have been revoked, and before anything is moved. */
  void settle() throws IOException {
    FileStore files = output.files();
    if (!publication.overwrite() || publication.earlierStagings().isEmpty()) {
      return;
    }
    List<FileStore.Entry> present =
        files.list(output.location()).stream().filter(each -> !each.directory()).toList();
    if (files.describe(settledFile()).isEmpty() && files.describe(output.bin()).isPresent()) {
      write(settledFile(), present);
    }
  }

  private boolean earlierClaimMayHaveMovedFiles() throws IOException {
    for (String staging : publication.earlierStagings()) {
      if (output
          .files()
          .describe(output.location() + "/" + staging + "/" + OutputDirectory.BIN)
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Otherwise a file with a new name stops the commit anyway, until it is moved. */
  private boolean replacesLaterFiles() {
    return publication.overwrite() && Claims.followsOthers(output.claim());
  }

  void record(List<FileStore.Entry> old) throws IOException {
    if (!old.isEmpty() || replacesLaterFiles()) {
      write(file(), old);
    }
  }

  private void write(String file, List<FileStore.Entry> old) throws IOException {
    String lines =
        old.stream()
            .map(each -> each.name() + "/" + each.bytes() + "/" + each.version() + "\n")
            .collect(Collectors.joining());
    output.files().write(file, (lines + END).getBytes(UTF_8));
  }

  /**
   * Whether somebody has written over it since.
   *
   * @param byVersion false if the directory was copied as a whole, so that only lengths tell
   */
  boolean isReplaced(boolean byVersion) throws IOException {
    FileStore files = output.files();
    Map<String, String> recorded = new HashMap<>();
    Optional<String> settled =
        publication.earlierStagings().isEmpty()
            ? Optional.empty()
            : OutputFiles.read(files, settledFile()).filter(text -> text.endsWith(END));
    Optional<String> lines = settled.isPresent() ? settled : OutputFiles.read(files, file());
    lines
        .orElse("")
        .lines()
        .map(line -> line.split("/", 2))
        .forEach(fields -> recorded.put(fields[0], fields[fields.length - 1]));
    if (lines.isEmpty()) {
      return false;
    }
    List<FileStore.Entry> other =
        files.list(output.location()).stream()
            .filter(
                each -> {
                  String was = recorded.get(each.name());
                  if (was == null) {
                    return replacesLaterFiles() && OutputFiles.beside(Optional.empty()).test(each);
                  }
                  return !(byVersion
                      ? was.equals(each.bytes() + "/" + each.version())
                      : was.startsWith(each.bytes() + "/"));
                })
            .toList();
    if (other.isEmpty()) {
      return false;
    }
    // What a discard has left is cleared, so only a file in both listings counts.
    files.clearAfterDiscard(output.location(), Set.of(), output.bin());
    Set<FileStore.Entry> left = Set.copyOf(files.list(output.location()));
    List<String> written =
        other.stream().filter(left::contains).map(FileStore.Entry::name).toList();
    if (settled.isPresent() || !earlierClaimMayHaveMovedFiles()) {
      return !written.isEmpty();
    }
    // The job of an earlier claim may have committed meanwhile, or have begun to. It would have
    // removed the marker first, so anybody else's marker shows that the files are not its own.
    return !written.isEmpty()
        && OutputFiles.read(files, output.location() + "/" + SUCCESS)
            .filter(
                text ->
                    OutputFiles.Marker.parse(text)
                        .map(marker -> OutputDirectory.stagingName(marker.claim()))
                        .filter(publication.earlierStagings()::contains)
                        .isEmpty())
            .isPresent();
  }
}
