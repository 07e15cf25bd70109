package tessera.testkit.world;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tessera.core.spi.FileStore.Entry;

/** What one disk or store holds, and what damage does to that. Nothing here takes time. */
public final class Disk {
  private String versionPrefix = "v";
  private static final long DELETES_SETTLE = 5 * EventQueue.SECOND;

  private final World world;
  private final DiskHealth health;
  private final NavigableMap<String, Content> entries = new TreeMap<>();

  /** Files whose removal a loss of power could still undo. */
  private final Map<String, Content> justDeleted = new LinkedHashMap<>();

  private long lastDelete;
  private long versions;

  Disk(World world) {
    this.world = world;
    health = new DiskHealth(world);
  }

  public DiskHealth health() {
    return health;
  }

  Optional<Entry> describe(String location) {
    return Optional.ofNullable(entries.get(location))
        .map(
            found ->
                new Entry(location, found.directory, found.length, versionPrefix + found.version));
  }

  /** A directory's children in name order. */
  List<Entry> list(String directory) {
    return under(directory).keySet().stream()
        .filter(location -> location.indexOf('/', directory.length() + 1) < 0)
        .map(location -> describe(location).orElseThrow())
        .toList();
  }

  /** The files directly in a directory, by name. */
  public SortedMap<String, byte[]> filesIn(String directory) {
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (Entry entry : list(directory)) {
      if (!entry.directory()) {
        files.put(entry.name(), read(entry.location()).orElseThrow());
      }
    }
    return files;
  }

  /** The locations of all files at any depth in a directory; of the whole disk for "". */
  public List<String> filesUnder(String directory) {
    return under(directory).entrySet().stream()
        .filter(entry -> !entry.getValue().directory)
        .map(Map.Entry::getKey)
        .toList();
  }

  private SortedMap<String, Content> under(String directory) {
    return entries.subMap(directory + '/', directory + (char) ('/' + 1));
  }

  public boolean exists(String location) {
    return describe(location).isPresent();
  }

  public void makeDirectory(String directory) {
    for (String at = directory; !at.isEmpty(); at = parent(at)) {
      entries.computeIfAbsent(at, _ -> new Content(true));
    }
  }

  private static String parent(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }

  void requireDirectoryOf(String location) throws NoSuchFileException {
    if (!hasDirectoryOf(location)) {
      throw new NoSuchFileException(location);
    }
  }

  private boolean hasDirectoryOf(String location) {
    Content directory = entries.get(parent(location));
    return parent(location).isEmpty() || (directory != null && directory.directory);
  }

  /** Truncates in place, as a real disk does: whoever else has the file open sees it. */
  Content create(String location) throws IOException {
    requireDirectoryOf(location);
    health.requireRoom(location);
    entries.computeIfAbsent(location, _ -> new Content(false));
    Content file = open(location);
    file.truncate();
    file.version = ++versions;
    return file;
  }

  void write(Content file, int position, byte[] bytes, int offset, int length) {
    file.write(position, bytes, offset, length);
    file.version = ++versions;
  }

  Content open(String location) throws IOException {
    Content file = entries.get(location);
    if (file == null) {
      throw new NoSuchFileException(location);
    } else if (file.directory) {
      throw new IOException(location + ": Is a directory");
    }
    return file;
  }

  /** Returns whether anything moved: repeating a move changes nothing. */
  boolean move(String source, String target) throws IOException {
    if (entries.containsKey(source)) {
      requireDirectoryOf(target);
      entries.put(target, open(source));
      entries.remove(source);
      return true;
    }
    if (!entries.containsKey(target)) {
      throw new NoSuchFileException(source);
    }
    return false;
  }

  void delete(String location) {
    if (world.eventQueue().now() - lastDelete > DELETES_SETTLE) {
      justDeleted.clear();
    }
    lastDelete = world.eventQueue().now();
    Content removed = entries.remove(location);
    if (removed != null && !removed.directory) {
      justDeleted.put(location, removed);
    }
    under(location).clear();
  }

  /** Places a durable file, as if it had been there all along. */
  public void put(String location, byte[] bytes) {
    makeDirectory(parent(location));
    Content file = new Content(false);
    write(file, 0, bytes, 0, bytes.length);
    file.durable = true;
    entries.put(location, file);
  }

  /** Overwrites the start of a file, and sets its time back. */
  public void editKeepingVersion(String location, byte[] bytes) {
    Objects.requireNonNull(entries.get(location)).write(0, bytes, 0, bytes.length);
  }

  public Optional<byte[]> read(String location) {
    return Optional.ofNullable(entries.get(location)).map(Content::toByteArray);
  }

  /**
   * A file that has just been committed, less any corruption that occurred while it was written.
   */
  public Optional<byte[]> readAsWritten(String location) {
    return Optional.ofNullable(entries.get(location))
        .map(file -> file.asWritten)
        .or(() -> read(location));
  }

  /** Whether the file exists and would survive a loss of power. */
  public boolean durable(String location) {
    Content file = entries.get(location);
    return file != null && file.durable;
  }

  /** A file that was not committed goes, is cut short, or keeps its length but not its bytes. */
  public void losePower() {
    SeededRandom random = world.random();
    if (world.eventQueue().now() - lastDelete <= DELETES_SETTLE) {
      for (Map.Entry<String, Content> file : justDeleted.entrySet()) {
        if (hasDirectoryOf(file.getKey()) && random.oneIn(2)) {
          entries.putIfAbsent(file.getKey(), file.getValue());
        }
      }
    }
    justDeleted.clear();
    for (String location : filesUnder("")) {
      Content file = entries.get(location);
      if (file != null && !file.durable) {
        world.reach("a write that was not durable was lost");
        if (!file.tear(random)) {
          entries.remove(location);
        }
      }
    }
  }

  /** Flips one bit of a file, or cuts it short. */
  public void corrupt(String location) {
    Optional.ofNullable(entries.get(location)).ifPresent(file -> file.corrupt(world.random()));
  }

  public boolean wasCorrupted(String location) {
    Content file = entries.get(location);
    return file != null && file.corrupted;
  }

  /** Loses one file, behind the back of whoever wrote it. */
  public void lose(String location) {
    entries.remove(location);
  }

  public void erase() {
    entries.clear();
    justDeleted.clear();
  }

  /** Takes a backup, and returns what puts the disk back to it. */
  public Runnable backUp() {
    Map<String, Content> backup = new TreeMap<>();
    entries.forEach((location, content) -> backup.put(location, content.copy()));
    return () -> {
      erase();
      backup.forEach((location, content) -> entries.put(location, content.copy()));
      losePower();
    };
  }

  /** Makes every file's version so long that a few files stand in for very many. */
  public void lengthenVersions(int characters) {
    versionPrefix = "v".repeat(characters);
  }
}
