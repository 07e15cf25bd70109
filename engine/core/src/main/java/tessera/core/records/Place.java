package tessera.core.records;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.FileStore;
import tessera.core.store.PathCheck;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Since;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * Where the records are copied to. It is one of them, and each leader writes it before anything
 * goes there.
 *
 * @param fork the one that writes there. A copy of a cluster must leave its original's alone
 * @param volumes those on the way to the store
 * @param sinceTerm nothing has been confirmed without the store from this term on
 * @param recordedAt nothing after this version has been confirmed before the store had it
 */
public record Place(
    String store,
    String name,
    Owner owner,
    int fork,
    Volumes volumes,
    long sinceTerm,
    @Since(12) MetadataVersion recordedAt) {
  static final String KEY = "records-place";

  RecordDirectory recordsIn(FileStore files) {
    return new RecordDirectory(files, store, name);
  }

  boolean isAt(RecordDirectory records) {
    return store.equals(records.store()) && name.equals(records.name());
  }

  /** On a task. Without its mount, a store only seems to be empty. */
  void requireMount(FileStore files) throws IOException {
    if (PathCheck.lacksMount(files, volumes, store)) {
      throw new IOException("it lacks the file system of " + store + "; mount it there");
    }
  }

  /** On a task. Throws if another file system may hide the owner. */
  Optional<Owner> findOwner(FileStore files, RecordSettings settings) throws IOException {
    requireMount(files);
    Optional<Owner> found = recordsIn(files).owner();
    if (found.isEmpty()) {
      recordsIn(files).requireSameStore(volumes, settings.wasMarked(store));
    }
    return found;
  }

  public static Optional<Place> in(Map<String, byte[]> entries) {
    return Optional.ofNullable(entries.get(KEY)).map(bytes -> Wire.decode(Place.class, bytes));
  }
}
