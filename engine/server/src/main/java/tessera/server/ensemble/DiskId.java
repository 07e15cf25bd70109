package tessera.server.ensemble;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.KnownDisks;
import tessera.net.cluster.DurableFiles;

/**
 * An id beside ZooKeeper's files, which changes whenever they are seen to have lost their past. A
 * copy of the files gets a new one, since it may be a backup: no copy keeps a file's inode and time
 * of change, even one that is written over the original. A snapshot of the whole device does.
 *
 * <p>Each start leaves a new empty mark, so that the files differ from any earlier backup, whose
 * logs may never change again. The record of the inodes is written last, and alone decides: a start
 * that is killed before that has changed nothing.
 */
final class DiskId {
  private static final Logger LOG = LoggerFactory.getLogger(DiskId.class);
  private static final String INODES = "disk-id-inode";
  private static final String MARK = "disk-start-";
  private static final String NO_LOG_YET = "no-log-yet";
  private static final long CLOCK_STEP_MILLIS = 1000;

  private final Path files;
  private final Path file;
  private final Path inode;
  private final BooleanSupplier copied;
  private volatile long id;

  /** {@code copied} says whether files without an id are an {@link EarlierCopy}. */
  DiskId(Path files, BooleanSupplier copied) {
    this.copied = copied;
    this.files = files;
    file = files.resolve("disk-id");
    inode = files.resolve(INODES);
  }

  static boolean isIn(Path files) {
    return Files.exists(files.resolve(INODES));
  }

  long get() {
    return id;
  }

  void load() throws IOException {
    Optional<String> saved = DurableFiles.readSealed(file);
    String recorded = DurableFiles.readSealed(inode).orElse("");
    boolean isOwn = saved.isPresent() && isOfAMark(recorded);
    if (!has("snapshot.*") || !logsAreIntact(isOwn ? changeTimeOf(file) : FileTime.fromMillis(0))) {
      renew();
    } else if (Files.notExists(inode) && !copied.getAsBoolean()) {
      // Format 9 gave its disks no id.
      id = KnownDisks.upgradedId(ThreadLocalRandom.current().nextLong());
      save(/* idToo= */ true);
    } else if (isOwn) {
      id = Long.parseLong(saved.orElseThrow());
      save(/* idToo= */ false);
    } else if (saved.isPresent() && recorded.equals(inodeOf(file))) {
      // Format 8 left no marks.
      id = Long.parseLong(saved.get());
      save(/* idToo= */ true);
    } else {
      renew();
    }
  }

  private boolean has(String pattern) throws IOException {
    try (DirectoryStream<Path> found = Files.newDirectoryStream(files, pattern)) {
      return found.iterator().hasNext();
    }
  }

  /** A leader's snapshot is about to replace the logs, and only the next write begins another. */
  void expectNoLog() throws IOException {
    Files.write(files.resolve(NO_LOG_YET), new byte[0]);
  }

  /** Once there is a log again, its absence is a loss. */
  void noticeLog() throws IOException {
    if (Files.exists(files.resolve(NO_LOG_YET)) && has("log.*")) {
      Files.delete(files.resolve(NO_LOG_YET));
      DurableFiles.sync(files);
    }
  }

  void renew() throws IOException {
    id = KnownDisks.newId(ThreadLocalRandom.current().nextLong());
    Files.deleteIfExists(file);
    save(/* idToo= */ true);
  }

  private void save(boolean idToo) {
    try {
      if (idToo) {
        DurableFiles.writeSealed(file, Long.toString(id));
      }
      List<Path> earlier = marks();
      Path mark = Files.createTempFile(files, MARK, "");
      DurableFiles.sync(mark);
      DurableFiles.sync(files);
      DurableFiles.writeSealed(inode, inodesWith(mark));
      for (Path each : earlier) {
        Files.delete(each);
      }
    } catch (IOException e) {
      // A member whose disk is full must still tell the others how far its history reaches.
      LOG.debug("the disk may get another id at the next start: {}", e.toString());
    }
  }

  /**
   * Tools like rsync put back only the files that differ, with their old times of modification.
   * ZooKeeper only ever writes to a log, which sets the time of change to the same. It allocates
   * each log ahead, so a shorter one was cut.
   *
   * @param idTime when the id was given. It already accounts for what happened to a log before
   */
  private boolean logsAreIntact(FileTime idTime) throws IOException {
    boolean any = false;
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(files, "log.*")) {
      for (Path log : logs) {
        FileTime changed = changeTimeOf(log);
        boolean replacedOrCut =
            changed.toMillis() - Files.getLastModifiedTime(log).toMillis() > CLOCK_STEP_MILLIS
                || Files.size(log) < ZooKeeperSettings.LOG_STEP_KIB * 1024L;
        if (replacedOrCut && changed.compareTo(idTime) >= 0) {
          return false;
        }
        any = true;
      }
    }
    return any || Files.exists(files.resolve(NO_LOG_YET));
  }

  private static FileTime changeTimeOf(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }

  private boolean isOfAMark(String recorded) throws IOException {
    for (Path mark : marks()) {
      if (recorded.equals(inodesWith(mark))) {
        return true;
      }
    }
    return false;
  }

  private List<Path> marks() throws IOException {
    try (Stream<Path> all = Files.list(files)) {
      return all.filter(each -> each.getFileName().toString().startsWith(MARK)).toList();
    }
  }

  private String inodesWith(Path mark) throws IOException {
    return inodeOf(file) + " " + inodeOf(mark);
  }

  private static String inodeOf(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "unix:ctime");
  }
}
