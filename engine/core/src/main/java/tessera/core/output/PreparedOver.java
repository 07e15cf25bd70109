package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.core.output.OutputFiles.SUCCESS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.protocol.encoding.Bytes;

/**
 * The old output that a publication was prepared over. A commit may be taken up again days later,
 * when others have files of the same names there. So it replaces only the files that it recorded
 * when it was prepared, and those that the commit of an earlier claim is known to have written
 * since. Methods block.
 *
 * <p>A file is known by a <em>fingerprint</em>: its name, length and version, or else its checksum.
 * A length alone proves nothing. An earlier commit's fingerprints come from its staging directory,
 * and once that is gone, from its marker. Whoever removes either first copies them into its own
 * staging directory. So they only move towards higher claims, and a reader that goes the same way
 * misses none.
 */
record PreparedOver(OutputDirectory output, Publication publication) {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedOver.class);
  private static final String RECORDED = "_over-";

  /** Each line has the name of a staging directory, a slash, and a fingerprint. */
  private static final String EARLIER = "_earlier-";

  /**
   * The most that is read of an old output without checksums. One process reads it, and begins
   * again after each fault, so a larger one could keep its job from ending.
   */
  private static final long MAX_READ_BYTES = 1L << 30;

  /** Opening a file in a remote store costs about as much as reading this. */
  private static final long OPEN_BYTES = 1 << 20;

  void record(List<FileStore.Entry> old, Optional<Marker> marker) throws IOException {
    if (publication.overwrite()) {
      List<String> lines = new ArrayList<>(old.stream().map(PreparedOver::fingerprint).toList());
      List<String> listed = marker.map(PreparedOver::checksumsOf).orElse(List.of());
      lines.addAll(listed.isEmpty() ? readChecksums(old) : listed);
      files().write(recordFile(), encode(lines));
    }
  }

  /** A file that is left out is known by its version alone. */
  private Collection<String> readChecksums(List<FileStore.Entry> old) throws IOException {
    if (old.isEmpty()
        || old.stream().mapToLong(file -> file.bytes() + OPEN_BYTES).sum() > MAX_READ_BYTES) {
      return List.of();
    }
    Map<FileStore.Entry, String> checksums = new LinkedHashMap<>();
    for (FileStore.Entry file : old) {
      try {
        // What has no length may be a named pipe, which would never open.
        Optional<Integer> checksum =
            file.bytes() == 0 ? Optional.of(0) : Checksums.of(files(), file);
        checksum.ifPresent(sum -> checksums.put(file, Checksums.toHex(sum)));
      } catch (IOException | UncheckedIOException | BadInputException e) {
        // It can still be replaced. So can the rest, and each of them might take as long to fail.
        LOG.debug("cannot read {}: {}", file.location(), e.toString());
        break;
      }
    }
    // What was read may have been written since the listing, and is then somebody else's.
    checksums.keySet().retainAll(Set.copyOf(files().list(output.location())));
    return checksums.values();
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
   * @param wasCopied whether the directory was copied as a whole. If not, an old file with a new
   *     version is one that somebody has put back
   */
  List<FileStore.Entry> foreignAmong(Collection<FileStore.Entry> present, boolean wasCopied)
      throws IOException {
    Optional<String> recorded = OutputFiles.read(files(), recordFile());
    if (recorded.isEmpty()) {
      return List.of();
    }
    Set<String> known =
        new TreeSet<>(
            recorded.get().lines().filter(line -> wasCopied || !isChecksum(line)).toList());
    List<FileStore.Entry> changed =
        present.stream().filter(file -> !known.contains(fingerprint(file))).toList();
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
    lines.stream()
        .map(line -> line.split("/", 2))
        .filter(fields -> publication.earlierStagings().contains(fields[0]))
        .forEach(fields -> known.add(fields[fields.length - 1]));
    boolean hasChecksums = known.stream().anyMatch(PreparedOver::isChecksum);
    List<FileStore.Entry> foreign = new ArrayList<>();
    for (FileStore.Entry file : changed) {
      Optional<Integer> checksum = hasChecksums ? Checksums.of(files(), file) : Optional.empty();
      if (checksum.map(Checksums::toHex).filter(known::contains).isEmpty()) {
        foreign.add(file);
      }
    }
    foreign.retainAll(Set.copyOf(files().list(output.location())));
    return foreign;
  }

  /** A claim that has not prepared has moved nothing. */
  private Set<String> ofStaging(String staging) throws IOException {
    List<FileStore.Entry> staged = files().list(staging);
    Set<String> lines = keptAmong(staged);
    if (staged.stream().anyMatch(entry -> entry.name().startsWith(SUCCESS))) {
      String author = staging.substring(staging.lastIndexOf('/') + 1);
      for (int checksum : Checksums.recordedAmong(files(), staged).values()) {
        lines.add(author + "/" + Checksums.toHex(checksum));
      }
    }
    return lines;
  }

  private Set<String> ofMarker() throws IOException {
    Set<String> lines = new TreeSet<>();
    Optional<Marker> marker = OutputFiles.markerOf(files(), output.location());
    if (marker.isPresent()) {
      String author = OutputDirectory.stagingName(marker.get().claim());
      checksumsOf(marker.get()).forEach(checksum -> lines.add(author + "/" + checksum));
    }
    return lines;
  }

  /** Those that it lists, and its own. None if it is from stored format 9 or earlier. */
  private static List<String> checksumsOf(Marker marker) {
    if (marker.checksums().size() != marker.files().size()) {
      return List.of();
    }
    List<String> checksums = new ArrayList<>(marker.checksums());
    byte[] content = marker.encode();
    checksums.add(Checksums.toHex(Bytes.checksum(content, content.length)));
    return checksums;
  }

  private static boolean isChecksum(String fingerprint) {
    return !fingerprint.contains("/");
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
