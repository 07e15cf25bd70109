package tessera.core.records;

import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.jar.JarDirectory;
import tessera.core.store.StoreLayout;

/**
 * Writes one leader's snapshots, changes and jars. Its methods block, and one task calls them at a
 * time. A log ends at its first failure, since the file may yet appear.
 */
final class LogWriter {
  /** With the rule that changes never outgrow their snapshot by much, this bounds a log. */
  static final int MOST_PARTS = 256;

  private static final int SLACK_BYTES = 4 << 20;

  final RecordDirectory records;
  final String directory;

  private final JarDirectory ownJars;
  private final Set<String> storedJars = new HashSet<>();
  private long log;
  private boolean hasSnapshot = true;
  private long parts;
  private long roomBytes;

  LogWriter(RecordDirectory records, String directory, JarDirectory ownJars) {
    this.records = records;
    this.directory = directory;
    this.ownJars = ownJars;
  }

  boolean isFull() {
    return parts >= MOST_PARTS || roomBytes <= 0;
  }

  /** A store that is put back keeps its owner, but nothing after a gap can be read. */
  boolean isWhole() throws IOException {
    return records.countParts(RecordDirectory.logIn(directory, log)) == parts;
  }

  /** Begins a log, and returns its number. The store may have lost anything meanwhile. */
  long writeSnapshot(long revision, RecordDirectory.Part all, Set<String> jars) throws IOException {
    if (!hasSnapshot) {
      records.files().delete(RecordDirectory.logIn(directory, log));
    }
    hasSnapshot = false;
    String location = RecordDirectory.logIn(directory, ++log);
    makeDirectory(location);
    for (String digest : new TreeSet<>(storedJars)) {
      if (records.files().describe(RecordDirectory.jarIn(directory, digest)).isEmpty()) {
        storedJars.remove(digest);
      }
    }
    addJars(jars);
    roomBytes = SLACK_BYTES + (long) records.write(location, 0, revision, all);
    hasSnapshot = true;
    parts = 1;
    return log;
  }

  void append(long revision, RecordDirectory.Part changes, Set<String> jars) throws IOException {
    addJars(jars);
    roomBytes -= records.write(RecordDirectory.logIn(directory, log), parts++, revision, changes);
  }

  /** Each leader has its own copies, so that a deposed one deletes none that is needed again. */
  private void addJars(Set<String> needed) throws IOException {
    for (String digest : new TreeSet<>(needed)) {
      if (!storedJars.contains(digest)) {
        for (byte[] jar : find(digest).stream().toList()) {
          String location = RecordDirectory.jarIn(directory, digest);
          makeDirectory(StoreLayout.parentOf(location));
          records.writeFile(location, jar);
          storedJars.add(digest);
        }
      }
    }
  }

  /** On another file system at the store's path, it would make that pass for the store. */
  private void makeDirectory(String location) throws IOException {
    if (records.owner().isEmpty()) {
      throw new IOException(records.location() + " has no owner");
    }
    records.files().makeDirectory(location);
  }

  /** This is also how controllers get back a jar that all of them have lost. */
  private Optional<byte[]> find(String digest) throws IOException {
    Optional<byte[]> jar = ownJars.read(digest);
    if (jar.isEmpty()) {
      jar = records.readJar(digest);
      if (jar.isPresent()) {
        ownJars.restore(digest, jar.get());
      }
    }
    return jar;
  }

  /** Deletes all other jars, and returns whether the store has every one of these. */
  boolean retainJars(Set<String> needed) throws IOException {
    for (String digest : new TreeSet<>(storedJars)) {
      if (!needed.contains(digest)) {
        storedJars.remove(digest);
        records.files().delete(RecordDirectory.jarIn(directory, digest));
      }
    }
    return storedJars.containsAll(needed);
  }
}
