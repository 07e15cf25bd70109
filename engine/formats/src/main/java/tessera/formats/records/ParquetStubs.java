package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * Finds a Parquet file that was cut to less than its magic numbers, where no suffix says what it
 * was. Hive's parts have none, but the parts beside it show it.
 */
final class ParquetStubs {
  /** The magic number at both ends, and the length of the footer. */
  private static final int LEAST_BYTES = 12;

  /**
   * A marker such as {@code DONE} has no digit, and text in a file of its own says so by a suffix.
   */
  private static final Pattern PART =
      Pattern.compile("(?i)(?!.*(\\.(txt|[ct]sv|jsonl?|done|ok)|\\$folder\\$)$).*[0-9].*");

  private final List<FileStore.Entry> stubs = new ArrayList<>();

  /** By directory, one part that is long enough. */
  private final Map<String, FileStore.Entry> parts = new HashMap<>();

  void add(FileStore.Entry file) {
    if (file.bytes() >= LEAST_BYTES) {
      parts.computeIfAbsent(directoryOf(file), _ -> isPart(file) ? file : null);
    } else if (isPart(file)) {
      stubs.add(file);
    }
  }

  private static boolean isPart(FileStore.Entry file) {
    return PART.matcher(file.name()).matches();
  }

  /** A directory of nothing but stubs is judged by another of the input. */
  void refuseBesideParquet(FileStore files) throws IOException {
    Optional<FileStore.Entry> any =
        parts.values().stream().min(Comparator.comparing(FileStore.Entry::location));
    Set<FileStore.Entry> others = new HashSet<>();
    for (FileStore.Entry stub : any.isEmpty() ? List.<FileStore.Entry>of() : stubs) {
      FileStore.Entry part = parts.getOrDefault(directoryOf(stub), any.orElseThrow());
      if ("PAR1".startsWith(magicOf(files, stub))
          && others.add(part)
          && magicOf(files, part).equals("PAR1")) {
        throw new BadInputException(
            "%s: damaged Parquet file: it has only %d bytes, and %s is Parquet; restore it, or delete it if it is meant to be empty"
                .formatted(stub.location(), stub.bytes(), part.name()));
      }
    }
  }

  private static String magicOf(FileStore files, FileStore.Entry file) throws IOException {
    return file.bytes() == 0 ? "" : new String(files.read(file.location(), 0, 4), ISO_8859_1);
  }

  private static String directoryOf(FileStore.Entry file) {
    return TableFormats.parentOf(file.location()).orElse("");
  }
}
