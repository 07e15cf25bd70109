package tessera.server.ensemble;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.DurableFiles;

/**
 * Recognises a copy of the files of a release that kept no {@link DiskId}. Neither the directory's
 * stamp nor ZooKeeper's log has changed since the last transaction, unless a tool has copied it. No
 * tool can set a file's time of change back.
 */
final class EarlierCopy {
  /** For a slow disk, and for the clocks of a leader and a follower. */
  private static final long SLACK_MILLIS = 5000;

  private EarlierCopy() {}

  /** To be asked before ZooKeeper starts. The answer is kept, since that erases the evidence. */
  static boolean isIn(Path state) {
    Path stamp = state.resolve("node.properties");
    Path files = new DataDirectory(state).files;
    Path note = state.resolve("copied");
    try {
      if (!Files.exists(note)
          && Files.isDirectory(files)
          && !DiskId.isIn(files)
          && wasCopied(files, stamp)) {
        DurableFiles.write(note, "");
      }
      return Files.exists(note);
    } catch (IOException e) {
      // To take an original for a copy costs only room.
      LoggerFactory.getLogger(EarlierCopy.class).warn("{} may be a copy: {}", state, e.toString());
      return true;
    }
  }

  private static boolean wasCopied(Path files, Path stamp) throws IOException {
    File[] logs = FileTxnLog.getLogFiles(files.toFile().listFiles(), Long.MAX_VALUE);
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = Long.MAX_VALUE;
    if (logs.length == 0) {
      return false;
    }
    File newest = logs[logs.length - 1];
    try (var log =
        new FileTxnLog.FileTxnIterator(
            files.toFile(), Util.getZxidFromName(newest.getName(), FileTxnLog.LOG_FILE_PREFIX))) {
      for (boolean more = log.getHeader() != null; more; more = log.next()) {
        lastMillis = log.getHeader().getTime();
        firstMillis = Math.min(firstMillis, lastMillis);
      }
    }
    // A second pass of rsync leaves the stamp as it is.
    FileTime logChanged = changeTimeOf(newest.toPath());
    // A running cluster may log more between the copying of its stamp and that of its log. A member
    // that has caught up also has transactions from before its stamp, but went on writing its log.
    FileTime logMade = (FileTime) Files.getAttribute(newest.toPath(), "creationTime");
    boolean writtenAtOnce = logChanged.toMillis() - logMade.toMillis() <= SLACK_MILLIS;
    return changeTimeOf(stamp).toMillis() > (writtenAtOnce ? firstMillis : lastMillis)
        || !logChanged.equals(Files.getLastModifiedTime(newest.toPath()))
        || logChanged.toMillis() - SLACK_MILLIS > lastMillis;
  }

  private static FileTime changeTimeOf(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }
}
