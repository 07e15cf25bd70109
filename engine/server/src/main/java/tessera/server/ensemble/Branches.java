package tessera.server.ensemble;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.DurableFiles;
import tessera.protocol.Message.MetadataVersion;

/**
 * The histories that this member started with, and gave up for a leader's that did not descend from
 * them.
 *
 * <p>After more disks were lost than the ensemble survives, it goes on from older records. Each of
 * its elections raises their epoch, so they outrank the good disks if those are put back. Only the
 * workers' marks can tell which branch is the right one:
 *
 * <ol>
 *   <li>A leader that halts for a mark records, in its branch, the version that it lacks.
 *   <li>A member that has that version does not count one that lacks it as heard, so it waits.
 *   <li>A member that lacks it, and hears that another has it, sets its files aside.
 *   <li>If the good disks came back before any worker, they have followed the wrong branch. They
 *       then find the version among the histories kept here, and take that one up again.
 * </ol>
 */
final class Branches {
  private static final Logger LOG = LoggerFactory.getLogger(Branches.class);
  private static final String PREFIX = "branch-";

  /** Most hold only a write that a leader had begun when it died. */
  private static final int KEPT = 3;

  private final Path directory;
  private Optional<MetadataVersion> sought = Optional.empty();
  private Optional<Path> found = Optional.empty();

  Branches(Path directory) {
    this.directory = directory;
  }

  /** Takes over a directory in ZooKeeper's layout. */
  synchronized void keep(Path history) throws IOException {
    List<Path> earlier = newestFirst();
    long number = earlier.isEmpty() ? 0 : numberOf(earlier.getFirst()) + 1;
    Files.move(history, directory.resolve(PREFIX + number), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory);
    sought = Optional.empty();
    for (Path old : earlier.stream().skip(KEPT - 1).toList()) {
      try (Stream<Path> files = Files.walk(old)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /** The history that has the version. Reads the disk only when asked for another than before. */
  synchronized Optional<Path> supplying(MetadataVersion lacked) throws IOException {
    if (!sought.equals(Optional.of(lacked))) {
      found = newestFirst().stream().filter(each -> supplies(each, lacked)).findFirst();
      sought = Optional.of(lacked);
    }
    return found;
  }

  /** Moves the files of the history that has the version, if one has, to a place that is free. */
  synchronized void takeUp(MetadataVersion lacked, Path files) throws IOException {
    Optional<Path> history = supplying(lacked);
    if (history.isPresent()) {
      LOG.warn("taking up the records in {} again, which have what the workers saw", history.get());
      Files.move(history.get().resolve(files.getFileName()), files, StandardCopyOption.ATOMIC_MOVE);
      Files.delete(history.get());
      sought = Optional.empty();
    }
  }

  private static boolean supplies(Path history, MetadataVersion lacked) {
    try {
      var database = new ObservedDatabase(new FileTxnSnapLog(history.toFile(), history.toFile()));
      try {
        database.loadDataBase();
        return database.ancestry().supplies(lacked);
      } finally {
        database.close();
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", history, e.toString());
      return false;
    }
  }

  private List<Path> newestFirst() throws IOException {
    try (Stream<Path> all = Files.list(directory)) {
      return all.filter(each -> each.getFileName().toString().matches(PREFIX + "[0-9]+"))
          .sorted(Comparator.comparingLong(Branches::numberOf).reversed())
          .toList();
    }
  }

  private static long numberOf(Path history) {
    return Long.parseLong(history.getFileName().toString().substring(PREFIX.length()));
  }
}
