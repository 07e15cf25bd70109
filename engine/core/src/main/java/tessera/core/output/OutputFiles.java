package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * Tells a job's output from all else, since {@code --overwrite} removes nothing else. Output is the
 * files that {@code _SUCCESS} lists, and those with the names that Tessera, Spark and Hadoop give
 * to parts, markers and checksums. It is never a directory. Methods block.
 */
public final class OutputFiles {
  static final String SUCCESS = Marker.NAME;

  private static final Pattern STANDARD_NAME =
      Pattern.compile(
          "_SUCCESS|_metadata|_common_metadata"
              + "|(\\.?part|\\w+-part|\\w+-[mr])-\\d{5}[-_0-9a-f]*(\\.(c\\d+"
              + "|txt|csv|tsv|json|parquet|orc|avro|fvecs"
              + "|gz|gzip|zst|zstd|bz2|xz|lz4|lz4hadoop|lz4raw|lzo|br|snappy|deflate|zlib)){0,3}");
  private static final Pattern CHECKSUM = Pattern.compile("\\.(.+)\\.crc");
  private static final int MAX_READ_BYTES = 64 << 20;

  private OutputFiles() {}

  static Map<String, Long> lengthsOf(List<FileStore.Entry> entries) {
    return entries.stream()
        .collect(Collectors.toMap(FileStore.Entry::name, FileStore.Entry::bytes, Math::max));
  }

  /** Throws {@link BadInputException} unless a job may replace these entries of a directory. */
  public static void requireReplaceable(
      FileStore files, String directory, boolean overwrite, List<FileStore.Entry> content)
      throws IOException {
    if (content.isEmpty()) {
      return;
    }
    Optional<FileStore.Entry> other =
        content.stream().filter(in(files, directory).negate()).findFirst();
    if (other.isPresent()) {
      throw new BadInputException(
          ("%s is not empty: it holds %s, and --overwrite replaces only a job's output;"
                  + " choose another --output")
              .formatted(directory, other.get().name()));
    }
    if (!overwrite) {
      throw new BadInputException(
          directory + " is not empty; choose another --output, or add --overwrite");
    }
  }

  /** Tells the directory's present output from any that replaces it. Empty if there is none. */
  public static String identify(FileStore files, String directory) throws IOException {
    Optional<Marker> marker = markerOf(files, directory);
    if (marker.isPresent()) {
      return "claim " + Long.toHexString(marker.get().claim());
    }
    List<String> versions =
        files.list(directory).stream()
            .filter(in(files, directory))
            .map(entry -> entry.name() + " " + entry.version())
            .toList();
    return versions.isEmpty() ? "" : versions.size() + " files with hash " + versions.hashCode();
  }

  /** Which entries of the directory are a job's output. */
  static Predicate<FileStore.Entry> in(FileStore files, String directory) throws IOException {
    return beside(markerOf(files, directory));
  }

  static Predicate<FileStore.Entry> beside(Optional<Marker> present) {
    Set<String> listed = present.map(marker -> Set.copyOf(marker.files())).orElse(Set.of());
    return entry -> {
      Matcher checksum = CHECKSUM.matcher(entry.name());
      String name = checksum.matches() ? checksum.group(1) : entry.name();
      return !entry.directory() && (listed.contains(name) || STANDARD_NAME.matcher(name).matches());
    };
  }

  /** Empty unless the directory has a marker that a job wrote. */
  static Optional<Marker> markerOf(FileStore files, String directory) throws IOException {
    return read(files, directory + "/" + SUCCESS).flatMap(Marker::parse);
  }

  /** A text file's content, if there is such a file. */
  static Optional<String> read(FileStore files, String location) throws IOException {
    Optional<FileStore.Entry> file = files.describe(location).filter(entry -> !entry.directory());
    if (file.isEmpty()) {
      return Optional.empty();
    }
    try {
      int length = (int) Math.min(file.get().bytes(), MAX_READ_BYTES);
      return Optional.of(new String(files.read(location, 0, length), UTF_8));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
