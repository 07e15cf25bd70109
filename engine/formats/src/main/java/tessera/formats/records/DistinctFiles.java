package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.FileStore.Identity;
import tessera.core.table.primitive.LongMap;
import tessera.protocol.encoding.Bytes;

/**
 * Refuses a file that one input holds twice, under any names and in any stores. There may be
 * millions, so it keeps only hashes of a file until another is like it.
 */
final class DistinctFiles {
  private record Found(Entry file, String store, long modifiedMillis) {
    /** Of two within one second. Some drivers give only whole seconds. */
    boolean mayHaveTimeOf(Found other) {
      return modifiedMillis == other.modifiedMillis
          || Math.min(modifiedMillis, other.modifiedMillis) % 1000 == 0;
    }
  }

  private static final int SAMPLE_BYTES = 1 << 16;

  private final FileStore files;
  private final List<Found> added = new ArrayList<>();

  // From a hash to the position of the first file that has it.
  private final LongMap byKey = new LongMap(LongMap.Use.CACHING, 1);
  private final LongMap byLikeness = new LongMap(LongMap.Use.CACHING, 1);

  /** The files that are alike, by the position of the first. */
  private final Map<Integer, List<Found>> groups = new HashMap<>();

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
    Identity identity = identityOf(file, resolved);
    Found found = new Found(file, identity.store().intern(), identity.modifiedMillis());
    added.add(found);
    refuseIfKnown(file, identity.key());
    if (identity.modifiedMillis() == 0 || file.bytes() == 0 || files.rules().isEarlier()) {
      return;
    }
    // What all of a file's names share, whatever their connectors.
    String likeness =
        resolved.substring(resolved.lastIndexOf('/') + 1)
            + '/'
            + file.bytes()
            + '/'
            + identity.modifiedMillis() / 1000;
    OptionalInt first = earlierWith(byLikeness, Codec.STRING.hash(likeness));
    if (first.isEmpty()) {
      return;
    }
    List<Found> alike =
        groups.computeIfAbsent(first.getAsInt(), at -> new ArrayList<>(List.of(added.get(at))));
    boolean inOneStore =
        alike.getFirst().store.equals(found.store) && !sampled.containsKey(alike.getFirst());
    alike.add(found);
    if (!inOneStore) {
      for (Found each :
          alike.subList(
              sampled.containsKey(alike.getFirst()) ? alike.size() - 1 : 0, alike.size())) {
        sampled.put(each, sampleOf(each.file.location(), file.bytes()));
      }
      refuseIfSame(found, alike);
    }
  }

  private Identity identityOf(Entry file, String resolved) throws IOException {
    // Earlier releases did not see behind a fallback of viewfs.
    boolean hidden = files.rules().isEarlier() && resolved.startsWith("viewfs:");
    return hidden || files.rules().isFirst() ? Identity.of(resolved) : files.identityOf(file);
  }

  private void refuseIfKnown(Entry file, String key) throws IOException {
    // A key whose hash another has taken gets the next.
    for (long hash = Codec.STRING.hash(key); ; hash++) {
      OptionalInt at = earlierWith(byKey, hash);
      if (at.isEmpty()) {
        return;
      }
      Entry other = added.get(at.getAsInt()).file;
      String earlier = other.location();
      if (identityOf(other, files.resolveLinks(earlier)).key().equals(key)) {
        throw new BadInputException(
            earlier.equals(file.location())
                ? earlier + ": more than one --input holds this file, which would count it twice"
                : "%s and %s are one file, which would count twice; name inputs that hold it once"
                    .formatted(earlier, file.location()));
      }
    }
  }

  /** If there is none, the hash becomes that of the file which was added last. */
  private OptionalInt earlierWith(LongMap positions, long hash) {
    int place = positions.add(hash);
    if (place >= 0) {
      return OptionalInt.of((int) positions.slots()[place + 1]);
    }
    positions.slots()[~place + 1] = added.size() - 1L;
    return OptionalInt.empty();
  }

  private void refuseIfSame(Found found, List<Found> alike) {
    for (Found other : alike) {
      if (!other.store.equals(found.store)
          && found.mayHaveTimeOf(other)
          && Objects.equals(sampled.get(other), sampled.get(found))) {
        throw new BadInputException(
            ("%s and %s have the same name, length, time and bytes, so they are one file, which"
                    + " would count twice; name inputs that hold it once")
                .formatted(other.file.location(), found.file.location()));
      }
    }
  }

  /** Parallel writers make different files that are alike in all else. */
  private String sampleOf(String location, long bytes) throws IOException {
    return Bytes.sha256(files.read(location, 0, SAMPLE_BYTES))
        + Bytes.sha256(files.read(location, Math.max(0, bytes - SAMPLE_BYTES), SAMPLE_BYTES));
  }
}
