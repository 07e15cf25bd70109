package tessera.formats.records;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Split;
import tessera.core.job.Glob;
import tessera.core.output.Marker;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.remote.StoreUri;

/**
 * Holds the files of an input to the {@code _SUCCESS} beside them, if Tessera wrote that. It checks
 * names and lengths, and opens no file but the marker. Readers check the {@link OpenSplit#verifying
 * checksums}.
 */
final class Manifests {
  private final FileStore files;

  /** By directory, the files that its marker lists. Empty if it has no marker of ours. */
  private final Map<String, Optional<Map<String, Marker.Part>>> listed = new HashMap<>();

  /** The directories that a glob has searched since it was last checked, with their children. */
  private final Map<String, List<Entry>> searched = new LinkedHashMap<>();

  Manifests(FileStore files) {
    this.files = files;
  }

  /** Notes a directory that a glob is searching. */
  void searching(String directory, List<Entry> children) {
    searched.put(directory, children);
  }

  /** Throws unless a glob has found, in each output, just the files that it would have at first. */
  void requireWhole(String glob) throws IOException {
    for (Map.Entry<String, List<Entry>> each : searched.entrySet()) {
      String directory = each.getKey();
      if (Glob.endsIn(glob, directory)) {
        requireWhole(
            directory,
            each.getValue(),
            name -> Glob.reaches(glob, StoreUri.child(directory, name)));
      }
    }
    searched.clear();
  }

  /** The same for a directory of which all files are read. */
  void requireWhole(String directory, List<Entry> children) throws IOException {
    requireWhole(directory, children, name -> !Glob.isHidden(name));
  }

  private void requireWhole(String directory, List<Entry> children, Predicate<String> isRead)
      throws IOException {
    Optional<Entry> marker =
        children.stream().filter(child -> child.name().equals(Marker.NAME)).findFirst();
    Map<String, Marker.Part> parts = remember(directory, marker).orElse(Map.of());
    if (parts.isEmpty()) {
      return;
    }
    Map<String, Long> found =
        children.stream()
            .filter(child -> !child.directory() && !child.isBrokenLink())
            .filter(child -> isRead.test(child.name()))
            .collect(Collectors.toMap(Entry::name, Entry::bytes, Math::max, LinkedHashMap::new));
    boolean readsOutput = false;
    for (Marker.Part part : parts.values()) {
      if (isRead.test(part.name())) {
        requireIntact(directory, part, Optional.ofNullable(found.remove(part.name())));
        readsOutput = true;
      }
    }
    found.entrySet().removeIf(file -> file.getValue() == 0 || file.getKey().equals(Marker.NAME));
    if (readsOutput && !found.isEmpty()) {
      throw mismatch(
          directory, found.keySet().iterator().next() + " was not written with the rest");
    }
  }

  /** What the marker beside a file says of it. Throws if the file has another length. */
  Optional<Marker.Part> partOf(Entry file) throws IOException {
    Optional<String> directory = TableFormats.parentOf(file.location());
    if (directory.isEmpty() || files.rules().isEarlier()) {
      return Optional.empty();
    }
    Optional<Map<String, Marker.Part>> parts = listed.get(keyOf(directory.get()));
    if (parts == null) {
      String beside = StoreUri.child(directory.get(), Marker.NAME);
      parts = remember(directory.get(), TableFormats.findIfAllowed(files, beside));
    }
    Optional<Marker.Part> part =
        parts.map(all -> all.isEmpty() ? Marker.unlisted(file.name()) : all.get(file.name()));
    part.ifPresent(known -> requireIntact(directory.get(), known, Optional.of(file.bytes())));
    return part;
  }

  private Optional<Map<String, Marker.Part>> remember(String directory, Optional<Entry> marker)
      throws IOException {
    Optional<Map<String, Marker.Part>> parts = listed.get(keyOf(directory));
    if (parts == null) {
      parts =
          marker.isEmpty() || files.rules().isEarlier()
              ? Optional.empty()
              : Marker.read(files, marker.get()).map(Marker::parts);
      listed.put(keyOf(directory), parts);
    }
    return parts;
  }

  private static String keyOf(String directory) {
    return StoreUri.child(directory, "");
  }

  private static void requireIntact(String directory, Marker.Part part, Optional<Long> bytes) {
    Optional<String> damage = part.damage(bytes);
    if (damage.isPresent()) {
      throw mismatch(directory, damage.get());
    }
  }

  /** Throws if its fields are wanted, and its writer has said that they cannot be told apart. */
  static void requireSplittable(Split split, Content content) {
    if (content.kind() != Content.Kind.LINES
        && split.dialect().filter(each -> each.splitting() == Splitting.AMBIGUOUS).isPresent()) {
      throw new BadInputException(
          split.location()
              + ": a field in it holds a tab or a space, which text cannot tell from a separator; write it again with --output-format parquet, or add --separator space if all its blanks separate fields");
    }
  }

  /** For a file whose checksum is not the one that its marker has. */
  static BadInputException changed(String location) {
    int slash = location.lastIndexOf('/');
    return mismatch(
        location.substring(0, slash),
        location.substring(slash + 1) + " has changed since it was written");
  }

  private static BadInputException mismatch(String directory, String difference) {
    return new BadInputException(
        "%s does not match its _SUCCESS: %s; restore the output, or remove _SUCCESS if you changed it on purpose"
            .formatted(directory, difference));
  }
}
