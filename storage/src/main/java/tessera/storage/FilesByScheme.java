package tessera.storage;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.storage.generate.GeneratedVectors;
import tessera.storage.local.LocalFiles;

/** Passes each call to the store that its location's scheme names. */
final class FilesByScheme implements FileStore {
  private final FileStore local = new LocalFiles();
  private final FileStore generated = new GeneratedVectors();

  private FileStore storeOf(String location) {
    if (GeneratedVectors.isNamedBy(location)) {
      return generated;
    }
    int colon = location.startsWith("/") ? -1 : location.indexOf(":/");
    return switch (colon < 0 ? "file" : location.substring(0, colon)) {
      case "file" -> local;
      default ->
          throw new BadInputException(location + ": expected a path, hdfs://... or s3://...");
    };
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return storeOf(location).describe(location);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    return storeOf(directory).list(directory);
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return storeOf(location).blocks(location);
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    storeOf(directory).makeDirectory(directory);
  }

  @Override
  public Writer create(String location) throws IOException {
    return storeOf(location).create(location);
  }

  @Override
  public Reader open(String location) throws IOException {
    return storeOf(location).open(location);
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Map<FileStore, Map<String, String>> byStore = new LinkedHashMap<>();
    targets.forEach(
        (source, target) -> {
          FileStore store = storeOf(source);
          if (!store.equals(storeOf(target))) {
            throw new IllegalArgumentException(source + " and " + target + " are in two stores");
          }
          byStore.computeIfAbsent(store, _ -> new LinkedHashMap<>()).put(source, target);
        });
    for (Map.Entry<FileStore, Map<String, String>> moves : byStore.entrySet()) {
      moves.getKey().move(moves.getValue());
    }
  }

  @Override
  public void delete(String location) throws IOException {
    storeOf(location).delete(location);
  }
}
