package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.FileStore.Identity;
import tessera.protocol.encoding.Bytes;

/** Refuses a file that one input holds twice, under any names and in any stores. */
final class DistinctFiles {
  /** What all of a file's names share, whatever their connectors. */
  private record Likeness(String name, long bytes, long modifiedSeconds) {}

  private record Found(String location, String store, long modifiedMillis) {
    /** Of two within one second. Some drivers give only whole seconds. */
    boolean mayHaveTimeOf(Found other) {
      return modifiedMillis == other.modifiedMillis
          || Math.min(modifiedMillis, other.modifiedMillis) % 1000 == 0;
    }
  }

  private static final int SAMPLE_BYTES = 1 << 16;

  private final FileStore files;
  private final Map<String, String> byKey = new HashMap<>();
  private final Map<Likeness, List<Found>> byLikeness = new HashMap<>();

  /** Of the files that are like one in another store. */
  private final Map<Found, String> sampled = new HashMap<>();

  DistinctFiles(FileStore files) {
    this.files = files;
  }

  /**
   * Throws if the file has been added before.
   *
   * @param resolved its location without symbolic links
   */
  void add(Entry file, String resolved) throws IOException {
    Identity identity = files.rules().isFirst() ? Identity.of(resolved) : files.identityOf(file);
    // Earlier releases did not see behind a fallback of viewfs.
    boolean hidden = files.rules().isEarlier() && resolved.startsWith("viewfs:");
    String earlier = byKey.put(hidden ? resolved : identity.key(), file.location());
    if (earlier != null) {
      throw new BadInputException(
          earlier.equals(file.location())
              ? earlier + ": more than one --input holds this file, which would count it twice"
              : "%s and %s are one file, which would count twice; name inputs that hold it once"
                  .formatted(earlier, file.location()));
    }
    if (identity.modifiedMillis() == 0 || file.bytes() == 0 || files.rules().isEarlier()) {
      return;
    }
    String name = resolved.substring(resolved.lastIndexOf('/') + 1);
    List<Found> alike =
        byLikeness.computeIfAbsent(
            new Likeness(name, file.bytes(), identity.modifiedMillis() / 1000),
            _ -> new ArrayList<>(1));
    Found found = new Found(file.location(), identity.store(), identity.modifiedMillis());
    boolean inOneStore =
        alike.isEmpty()
            || (alike.getFirst().store.equals(found.store)
                && !sampled.containsKey(alike.getFirst()));
    alike.add(found);
    if (!inOneStore) {
      for (Found each :
          alike.subList(
              sampled.containsKey(alike.getFirst()) ? alike.size() - 1 : 0, alike.size())) {
        sampled.put(each, sampleOf(each.location, file.bytes()));
      }
      refuseIfSame(found, alike);
    }
  }

  private void refuseIfSame(Found found, List<Found> alike) {
    for (Found other : alike) {
      if (!other.store.equals(found.store)
          && found.mayHaveTimeOf(other)
          && Objects.equals(sampled.get(other), sampled.get(found))) {
        throw new BadInputException(
            ("%s and %s have the same name, length, time and bytes, so they are one file, which"
                    + " would count twice; name inputs that hold it once")
                .formatted(other.location, found.location));
      }
    }
  }

  /** Parallel writers make different files that are alike in all else. */
  private String sampleOf(String location, long bytes) throws IOException {
    return Bytes.sha256(files.read(location, 0, SAMPLE_BYTES))
        + Bytes.sha256(files.read(location, Math.max(0, bytes - SAMPLE_BYTES), SAMPLE_BYTES));
  }
}
