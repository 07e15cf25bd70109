package tessera.core.listing;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.internal.volume.Mounts;

/** A view of a store for those who list and read input. */
abstract class ReadOnlyFiles implements FileStore {
  final FileStore store;

  ReadOnlyFiles(FileStore store) {
    this.store = store;
  }

  @Override
  public InputRules rules() {
    return store.rules();
  }

  @Override
  public Mounts mounts() throws IOException {
    return store.mounts();
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return store.blocks(location);
  }

  @Override
  public Reader open(String location) throws IOException {
    return store.open(location);
  }

  @Override
  public final void makeDirectory(String directory) {
    throw readOnly();
  }

  @Override
  public final Writer create(String location) {
    throw readOnly();
  }

  @Override
  public final void move(Map<String, String> targets) {
    throw readOnly();
  }

  @Override
  public final void delete(String location) {
    throw readOnly();
  }

  private static UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException("input is only read");
  }
}
