package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.core.output.OutputFiles.SUCCESS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tessera.core.output.OutputFiles.Marker;
import tessera.core.spi.FileStore;
import tessera.protocol.encoding.Bytes;

/**
 * The old output that a publication was prepared over. A commit may be taken up again days later,
 * when others have files of the same names there. So it replaces only the files that it recorded
 * when it was prepared, and those that the commit of an earlier claim is known to have written
 * since. Methods block.
 *
 * <p>A file is known by a <em>fingerprint</em>: its name, length and version, or else its checksum.
 * An earlier commit's fingerprints come from its staging directory, and once that is gone, from its
 * marker. Whoever removes either first copies them into its own staging directory. So they only
 * move towards higher claims, and a reader that goes the same way misses none.
 */
record PreparedOver(OutputDirectory output, Publication publication) {
  private static final String RECORDED = "_over-";

  /** Each line has the name of a staging directory, a slash, and a fingerprint. */
  private static final String EARLIER = "_earlier-";

  void record(List<FileStore.Entry> old) throws IOException {
    if (publication.overwrite()) {
      files().write(recordFile(), encode(old.stream().map(PreparedOver::fingerprint).toList()));
    }
  }

  /** To be called once that claim can no longer prepare, and before its files are removed. */
  void keepFingerprintsIn(String earlierStaging) throws IOException {
    Set<String> lines = ofMarker();
    lines.addAll(ofStaging(earlierStaging));
    keep(lines);
  }

  /** To be called once the earlier claims are revoked, and before the marker is removed. */
  void keepFingerprintsOfMarker() throws IOException {
    if (publication.overwrite() && Claims.followsOthers(output.claim())) {
      keep(ofMarker());
    }
  }

  /** The file is named by its content, so that a deposed leader replaces no other. */
  private void keep(Set<String> lines) throws IOException {
    if (!lines.isEmpty()) {
      lines.removeAll(keptAmong(files().list(output.staging())));
    }
    if (!lines.isEmpty()) {
      byte[] content = encode(lines);
      String name = EARLIER + Bytes.sha256(content).substring(0, 16) + "-" + publication.epoch();
      files().write(output.staging() + "/" + name, content);
    }
  }

  /**
   * Those of these files that somebody else has written. None if the publication is from stored
   * format 9 or earlier, which recorded only names.
   *
   * @param byVersion false if the directory was copied as a whole, so that only lengths tell
   */
  List<FileStore.Entry> foreignAmong(Collection<FileStore.Entry> present, boolean byVersion)
      throws IOException {
    Optional<String> recorded = OutputFiles.read(files(), recordFile());
    List<FileStore.Entry> changed =
        recorded.map(text -> without(text.lines().toList(), present, byVersion)).orElse(List.of());
    if (changed.isEmpty()) {
      return changed;
    }
    // What a discard has left is cleared, so only a file that is still listed afterwards counts.
    files().clearAfterDiscard(output.location(), Set.of(), output.bin());
    Set<String> lines = new TreeSet<>();
    for (String staging : publication.earlierLocations()) {
      files().clearAfterDiscard(output.location(), Set.of(), staging + "/" + OutputDirectory.BIN);
      lines.addAll(ofStaging(staging));
      lines.addAll(ofMarker());
    }
    lines.addAll(keptAmong(files().list(output.staging())));
    List<String> earlier =
        lines.stream()
            .map(line -> line.split("/", 2))
            .filter(fields -> publication.earlierStagings().contains(fields[0]))
            .map(fields -> fields[fields.length - 1])
            .toList();
    boolean hasChecksums = earlier.stream().anyMatch(fingerprint -> !fingerprint.contains("/"));
    List<FileStore.Entry> foreign = new ArrayList<>();
    for (FileStore.Entry file : without(earlier, changed, byVersion)) {
      Optional<Integer> checksum = hasChecksums ? Checksums.of(files(), file) : Optional.empty();
      if (checksum.map(Integer::toHexString).filter(earlier::contains).isEmpty()) {
        foreign.add(file);
      }
    }
    foreign.retainAll(Set.copyOf(files().list(output.location())));
    return foreign;
  }

  private static List<FileStore.Entry> without(
      List<String> fingerprints, Collection<FileStore.Entry> present, boolean byVersion) {
    UnaryOperator<String> compared =
        text -> byVersion ? text : text.replaceFirst("^([^/]*/[^/]*)/.*", "$1");
    Set<String> known = fingerprints.stream().map(compared).collect(Collectors.toSet());
    return present.stream()
        .filter(file -> !known.contains(compared.apply(fingerprint(file))))
        .toList();
  }

  /** A claim that has not prepared has moved nothing. */
  private Set<String> ofStaging(String staging) throws IOException {
    List<FileStore.Entry> staged = files().list(staging);
    Set<String> lines = keptAmong(staged);
    if (staged.stream().anyMatch(entry -> entry.name().startsWith(SUCCESS))) {
      String author = staging.substring(staging.lastIndexOf('/') + 1);
      for (int checksum : Checksums.recordedAmong(files(), staged).values()) {
        lines.add(author + "/" + Integer.toHexString(checksum));
      }
    }
    return lines;
  }

  private Set<String> ofMarker() throws IOException {
    Set<String> lines = new TreeSet<>();
    Optional<Marker> marker = OutputFiles.markerOf(files(), output.location());
    if (marker.isPresent()) {
      Map<String, Long> lengths = marker.get().lengths();
      for (FileStore.Entry file : files().list(output.location())) {
        if (file.name().equals(SUCCESS) || lengths.getOrDefault(file.name(), -1L) == file.bytes()) {
          lines.add(OutputDirectory.stagingName(marker.get().claim()) + "/" + fingerprint(file));
        }
      }
    }
    return lines;
  }

  private Set<String> keptAmong(List<FileStore.Entry> staged) throws IOException {
    Set<String> lines = new TreeSet<>();
    for (FileStore.Entry entry : staged) {
      if (entry.name().startsWith(EARLIER)) {
        OutputFiles.read(files(), entry.location()).orElse("").lines().forEach(lines::add);
      }
    }
    return lines;
  }

  private static String fingerprint(FileStore.Entry file) {
    return file.name() + "/" + file.bytes() + "/" + file.version();
  }

  private static byte[] encode(Collection<String> lines) {
    return String.join("\n", lines).getBytes(UTF_8);
  }

  private String recordFile() {
    return output.staging() + "/" + RECORDED + publication.epoch();
  }

  private FileStore files() {
    return output.files();
  }
}
