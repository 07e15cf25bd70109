package tessera.core.upgrade;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.core.spi.ReadOnlyFileStore;
import tessera.internal.volume.Mounts;

/** A store as a job of an earlier release reads it, which recorded no listing. */
public final class EarlierStore extends ReadOnlyFileStore {
  private final FileStore files;
  private final InputRules rules;

  private EarlierStore(FileStore files, InputRules rules) {
    this.files = files;
    this.rules = rules;
  }

  /** The store itself, for the current rules. */
  public static FileStore under(InputRules rules, FileStore files) {
    return rules.isEarlier() ? new EarlierStore(files, rules) : files;
  }

  @Override
  public InputRules rules() {
    return rules;
  }

  /** What any job has begun to write since the first load is no part of the input. */
  @Override
  public List<Entry> list(String directory) throws IOException {
    return files.list(directory).stream()
        .filter(entry -> !entry.name().matches("_staging-.*|_temporary"))
        .toList();
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return files.describe(location);
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return files.blocks(location);
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    return files.resolveLinks(location);
  }

  @Override
  public Mounts mounts() throws IOException {
    return files.mounts();
  }

  /** Each name counted as a file then, or the job would not have begun. */
  @Override
  public Identity identityOf(Entry file) {
    return Identity.of(file.location());
  }

  @Override
  public Reader open(String location) throws IOException {
    return files.open(location);
  }
}
