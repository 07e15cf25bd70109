package tessera.core.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tessera.core.jar.JarDirectory;
import tessera.core.spi.FileStore.Entry;
import tessera.core.store.StoreLayout;
import tessera.protocol.encoding.Bytes;

/**
 * Writes one leader's snapshots, changes and jars, and reads them back. Its methods block, and one
 * task calls them at a time. A log ends at its first failure, since the file may yet appear. A call
 * that was given up may go on, but only with the log in which it began.
 */
final class LogWriter {
  /** With the rule that changes never outgrow their snapshot by much, this bounds a log. */
  static final int MOST_PARTS = 256;

  private static final int SLACK_BYTES = 4 << 20;

  /** Reads may cost money, so files take turns, and a large one then rests. */
  private static final int FILES_PER_AUDIT = 32;

  private static final int BYTES_PER_AUDIT = 4 << 20;

  /** Writes wait only while files of up to this size are read. */
  private static final int SMALL_BYTES = 64 << 10;

  private enum Jar {
    STORED,
    DAMAGED
  }

  private final class Log {
    final long number;
    final String location;

    /** What the store is known to have, by digest. */
    final Map<String, Jar> jars;

    long parts;
    long roomBytes;

    Log(long number, Map<String, Jar> jars) {
      this.number = number;
      this.jars = new ConcurrentSkipListMap<>(jars);
      location = RecordDirectory.logIn(directory, number);
    }
  }

  final RecordDirectory records;
  final String directory;

  private final JarDirectory ownJars;
  private final AtomicLong audits = new AtomicLong();

  /** By location: the audit from which a file is due to be read. */
  private final Map<String, Long> dueAudits = new ConcurrentHashMap<>();

  private volatile List<Entry> listed = List.of();
  private volatile Log latest;

  LogWriter(RecordDirectory records, String directory, JarDirectory ownJars) {
    this.records = records;
    this.directory = directory;
    this.ownJars = ownJars;
    latest = new Log(0, Map.of());
  }

  boolean isFull() {
    return latest.parts >= MOST_PARTS || latest.roomBytes <= 0;
  }

  /**
   * Whether every file is listed, and the small ones whose turn it is pass their checksums. A store
   * that is put back keeps its owner, and HDFS keeps the name of a file whose blocks are lost.
   */
  boolean isWhole() throws IOException {
    Log log = latest;
    audits.incrementAndGet();
    int known = log.jars.size();
    List<Entry> jars = listJars(log);
    List<Entry> parts = records.partsOf(log.location);
    listed = Stream.concat(jars.stream(), parts.stream()).toList();
    dueAudits.keySet().retainAll(listed.stream().map(Entry::location).toList());
    listed.forEach(file -> dueAudits.putIfAbsent(file.location(), audits.get()));
    return parts.size() == log.parts
        && jars.size() == known
        && areIntact(file -> file.bytes() <= SMALL_BYTES);
  }

  /** The same for the large files that the last audit listed. It may run beside any other call. */
  boolean areLargeFilesIntact() throws IOException {
    return areIntact(file -> file.bytes() > SMALL_BYTES);
  }

  private boolean areIntact(Predicate<Entry> which) throws IOException {
    long audit = audits.get();
    Map<String, Long> dueAt = Map.copyOf(dueAudits);
    ToLongFunction<Entry> due = file -> dueAt.getOrDefault(file.location(), Long.MAX_VALUE);
    List<Entry> chosen = new ArrayList<>();
    long bytes = 0;
    for (Entry file :
        listed.stream().filter(which).sorted(Comparator.comparingLong(due)).toList()) {
      if (due.applyAsLong(file) <= audit
          && chosen.size() < FILES_PER_AUDIT
          && bytes < BYTES_PER_AUDIT) {
        chosen.add(file);
        bytes += file.bytes();
        dueAudits.put(file.location(), audit + 1 + file.bytes() / BYTES_PER_AUDIT);
      }
    }
    return !records.files().askEach(chosen, this::isIntact).contains(false);
  }

  /** Forgets the jars that the store has lost, and returns the others. */
  private List<Entry> listJars(Log log) throws IOException {
    if (log.jars.isEmpty()) {
      return List.of();
    }
    List<Entry> files =
        records.files().list(StoreLayout.parentOf(RecordDirectory.jarIn(directory, "any"))).stream()
            .filter(file -> log.jars.containsKey(file.name()))
            .toList();
    log.jars.keySet().retainAll(files.stream().map(Entry::name).toList());
    return files;
  }

  /**
   * A file that cannot be read is as bad as a damaged one, unless it has been given up meanwhile.
   */
  private boolean isIntact(Entry file) {
    boolean isJar = file.location().equals(RecordDirectory.jarIn(directory, file.name()));
    String problem = "it fails its checksum";
    try {
      if (!isJar) {
        var _ = records.readPart(file);
        return true;
      }
      byte[] jar = records.files().read(file.location(), 0, Math.toIntExact(file.bytes()));
      if (Bytes.sha256(jar).equals(file.name())) {
        latest.jars.replace(file.name(), Jar.STORED);
        return true;
      }
    } catch (IOException | UncheckedIOException e) {
      problem = e.toString();
    }
    boolean isNeeded =
        isJar
            ? latest.jars.replace(file.name(), Jar.DAMAGED) != null
            : file.location().startsWith(latest.location);
    if (isNeeded) {
      LoggerFactory.getLogger(LogWriter.class).warn("replacing {}: {}", file.location(), problem);
    }
    return !isNeeded;
  }

  /** Begins a log, and returns its number. The store may have lost anything meanwhile. */
  long writeSnapshot(long revision, RecordDirectory.Part all, Set<String> jars) throws IOException {
    Log last = latest;
    Log log = new Log(last.number + 1, last.jars);
    latest = log;
    if (last.number > 0 && last.parts == 0) {
      records.files().delete(last.location);
    }
    makeDirectory(log.location);
    var _ = listJars(log);
    addJars(log, jars);
    log.roomBytes = SLACK_BYTES + (long) records.write(log.location, 0, revision, all);
    log.parts = 1;
    return log.number;
  }

  void append(long revision, RecordDirectory.Part changes, Set<String> jars) throws IOException {
    Log log = latest;
    addJars(log, jars);
    log.roomBytes -= records.write(log.location, log.parts++, revision, changes);
  }

  /** Each leader has its own copies, so that a deposed one deletes none that is needed again. */
  private void addJars(Log log, Set<String> needed) throws IOException {
    for (String digest : new TreeSet<>(needed)) {
      String location = RecordDirectory.jarIn(directory, digest);
      Jar known = log.jars.get(digest);
      Optional<byte[]> jar =
          switch (known) {
            case null -> find(digest);
            case DAMAGED -> ownJars.read(digest);
            case STORED -> Optional.empty();
          };
      if (jar.isPresent()) {
        makeDirectory(StoreLayout.parentOf(location));
        // A jar that only failed one read must not be cut short by a write that fails.
        records.writeFile(known == null ? location : location + ".new", jar.get());
        if (known != null) {
          records.files().move(Map.of(location + ".new", location));
        }
        log.jars.put(digest, Jar.STORED);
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
    Log log = latest;
    for (String digest : List.copyOf(log.jars.keySet())) {
      if (!needed.contains(digest)) {
        log.jars.remove(digest);
        records.files().delete(RecordDirectory.jarIn(directory, digest));
      }
    }
    return needed.stream().allMatch(digest -> log.jars.get(digest) == Jar.STORED);
  }
}
