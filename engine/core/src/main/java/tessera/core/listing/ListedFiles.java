package tessera.core.listing;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.api.Input;
import tessera.core.input.Scan;
import tessera.core.spi.FileStore;
import tessera.protocol.Volumes;

/**
 * A store as it was when a job's input was listed, for the input tables in the driver. Files that
 * came later are not in it. One that has changed or gone is found when it is opened.
 */
public final class ListedFiles extends ReadOnlyFiles {
  /**
   * Where the listed files' blocks were when they were first asked for. A NameNode takes seconds to
   * say, and a replica that has moved since costs only a remote read, so later epochs use them too.
   */
  public static final class KnownBlocks {
    private final Map<String, Map<String, List<Block>>> byPlace = new ConcurrentHashMap<>();
  }

  private final InputListing listing;
  private final Volumes volumes;
  private final boolean loaded;

  /** What tables have asked about beyond the listing, such as the directories above it. */
  private final Map<String, Optional<Entry>> outside = new ConcurrentHashMap<>();

  /** Listed files of tables that are gone or changed, each with what is there now. */
  private final Map<Entry, Optional<Entry>> vacuumed = new ConcurrentHashMap<>();

  private final KnownBlocks blocks;
  private final Map<String, String> bindings = new ConcurrentSkipListMap<>();

  /**
   * Asks the store nothing yet.
   *
   * @param ofJob the identities that the job was admitted with
   * @param loaded whether a load has accepted this listing, so that its files need no more checks
   */
  public ListedFiles(
      FileStore store, InputListing listing, Volumes ofJob, boolean loaded, KnownBlocks blocks) {
    super(store);
    this.blocks = blocks;
    this.listing = listing;
    this.loaded = loaded;
    volumes = ofJob.with(listing.volumes());
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    Optional<Optional<Entry>> listed = listing.find(location);
    if (listed.isPresent()) {
      Optional<Entry> lost = listed.get().filter(vacuumed::containsKey);
      if (lost.isPresent()) {
        requireUnchanged(lost.get(), vacuumed.getOrDefault(lost.get(), Optional.empty()));
      }
      return listed.get();
    }
    Optional<Entry> entry = outside.get(location);
    if (entry == null) {
      entry = store.describe(location);
      outside.put(location, entry);
    }
    return entry;
  }

  @Override
  public Optional<byte[]> pinOf(String table) {
    return Optional.ofNullable(listing.pins().get(table));
  }

  @Override
  public String bindingOf(String files, Question<String, String> binder) throws IOException {
    String binding = bindings.get(files);
    if (binding == null) {
      binding = binder.ask(files);
      bindings.put(files, binding);
    }
    return binding;
  }

  /** Takes the {@link #bindings} of an earlier load, so that no file is opened for them. */
  public void recall(Map<String, String> recorded) {
    bindings.putAll(recorded);
  }

  /** All that {@link #bindingOf} has answered or recalled. */
  public Map<String, String> bindings() {
    return new TreeMap<>(bindings);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    List<Entry> listed = listing.children().get(InputListing.keyOf(directory));
    return listed != null ? listed : store.list(directory);
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    Map<String, List<Block>> known = blocks.byPlace.get(location);
    if (known == null) {
      known = store.blocks(location);
      blocks.byPlace.put(location, known);
    }
    return known;
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    return loaded ? location : store.resolveLinks(location);
  }

  @Override
  public Identity identityOf(Entry file) throws IOException {
    try {
      return loaded ? Identity.of(file.location()) : store.identityOf(file);
    } catch (NoSuchFileException e) {
      requireUnchanged(file, Optional.empty());
      throw e;
    }
  }

  @Override
  public Reader open(String location) throws IOException {
    Optional<Entry> listed = listing.find(location).flatMap(entry -> entry);
    if (listed.isPresent()) {
      requireUnchanged(listed.get(), store.describe(location));
    }
    return store.open(location);
  }

  /**
   * After a worker has missed a file, which it would also without its mount: throws if that is
   * because files of these inputs are gone. A table's directory also holds files that its version
   * does not need, so one of those throws only once it is asked for.
   */
  public void requireNoneGone(List<? extends Input<?>> inputs) throws IOException {
    Lister then = new Lister(this, /* ownStaging= */ "");
    Lister now = new Lister(store, /* ownStaging= */ "");
    for (Input<?> input : inputs) {
      for (Lister.Source source : Lister.Source.of(input)) {
        // One request for each directory, and not for each file.
        var _ = now.filesOf(source);
        for (Entry file : then.filesOf(source)) {
          if (file.isBrokenLink() || listing.pins().containsKey(file.location())) {
            continue;
          }
          Optional<Entry> found = now.describe(file.location());
          if (listing.pins().keySet().stream()
              .map(InputListing::keyOf)
              .noneMatch(file.location()::startsWith)) {
            requireUnchanged(file, found);
          } else if (!found.equals(Optional.of(file))) {
            vacuumed.put(file, found);
          }
        }
      }
    }
  }

  private void requireUnchanged(Entry listed, Optional<Entry> now) throws IOException {
    if (now.filter(entry -> entry.version().equals(listed.version())).isEmpty()) {
      volumes.requireSame(listed.location(), store.mounts());
      throw now.isEmpty() ? Scan.missing(listed.location()) : Scan.changed(listed.location());
    }
  }
}
