package tessera.core.listing;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.core.spi.ReadOnlyFileStore;
import tessera.internal.volume.Mounts;

/** A view of a store for those who list and read input. */
abstract class ReadOnlyFiles extends ReadOnlyFileStore {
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
  public <T, A> List<A> askEach(List<T> items, Question<T, A> question) throws IOException {
    return store.askEach(items, question);
  }

  @Override
  public Reader open(String location) throws IOException {
    return store.open(location);
  }
}
