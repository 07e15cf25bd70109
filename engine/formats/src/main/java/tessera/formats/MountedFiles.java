package tessera.formats;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.formats.remote.StoreUri;

/**
 * Files at {@code viewfs://} locations. A call under a mount point goes to the store that is
 * mounted there, so it has that store's guarantees, locality and handling of silent machines.
 *
 * @param hadoop knows the mount table, and serves what is under no mount point
 * @param stores serves the mounted locations
 */
record MountedFiles(FileStore hadoop, FileStore stores) implements FileStore {
  private record Target(FileStore store, String location) {}

  private Target targetOf(String location) throws IOException {
    String target = hadoop.resolveLinks(location);
    return new Target(target.equals(location) ? hadoop : stores, target);
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    Target target = targetOf(location);
    return target.store.describe(target.location).map(entry -> renamed(entry, location));
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    Target target = targetOf(directory);
    return target.store.list(target.location).stream()
        .map(child -> renamed(child, StoreUri.child(directory, child.name())))
        .toList();
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    Target target = targetOf(location);
    Map<String, List<Block>> blocks = new LinkedHashMap<>();
    target
        .store
        .blocks(target.location)
        .forEach(
            (file, its) -> {
              String name = file.substring(file.lastIndexOf('/') + 1);
              blocks.put(
                  file.equals(target.location) ? location : StoreUri.child(location, name), its);
            });
    return blocks;
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    Target target = targetOf(location);
    return target.store.resolveLinks(target.location);
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    Target target = targetOf(directory);
    target.store.makeDirectory(target.location);
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    Target target = targetOf(directory);
    target.store.makePrivate(target.location);
  }

  @Override
  public Writer create(String location) throws IOException {
    Target target = targetOf(location);
    return target.store.create(target.location);
  }

  @Override
  public Writer createUncached(String location) throws IOException {
    Target target = targetOf(location);
    return target.store.createUncached(target.location);
  }

  @Override
  public Reader open(String location) throws IOException {
    Target target = targetOf(location);
    return target.store.open(target.location);
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    FileStore store = hadoop;
    Map<String, String> resolved = new LinkedHashMap<>();
    for (Map.Entry<String, String> move : targets.entrySet()) {
      Target source = targetOf(move.getKey());
      store = source.store;
      resolved.put(source.location, targetOf(move.getValue()).location);
    }
    store.move(resolved);
  }

  @Override
  public void makeBin(String bin) throws IOException {
    Target target = targetOf(bin);
    target.store.makeBin(target.location);
  }

  @Override
  public void discard(String directory, List<String> names, String bin) throws IOException {
    Target target = targetOf(directory);
    target.store.discard(target.location, names, targetOf(bin).location);
  }

  @Override
  public void delete(String location) throws IOException {
    Target target = targetOf(location);
    target.store.delete(target.location);
  }

  private static Entry renamed(Entry entry, String location) {
    return new Entry(location, entry.directory(), entry.bytes(), entry.version());
  }
}
