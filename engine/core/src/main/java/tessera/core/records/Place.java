package tessera.core.records;

import java.util.Map;
import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * Where the records are copied to. It is one of them, and is written before anything goes there.
 *
 * @param fork the one that writes there. A copy of a cluster must leave its original's alone
 * @param volumes those on the way to the store
 * @param sinceTerm nothing has been confirmed without the store from this term on
 */
public record Place(
    String store,
    String name,
    RecordDirectory.Owner owner,
    int fork,
    Volumes volumes,
    long sinceTerm) {
  static final String KEY = "records-place";

  RecordDirectory recordsIn(FileStore files) {
    return new RecordDirectory(files, store, name);
  }

  public static Optional<Place> in(Map<String, byte[]> entries) {
    return Optional.ofNullable(entries.get(KEY)).map(bytes -> Wire.decode(Place.class, bytes));
  }
}
