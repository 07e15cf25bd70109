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
 * Recognises a copy of the files of a release that kept no {@link DiskId}. The directory's stamp
 * was written before ZooKeeper's last transaction, unless a tool has copied it since. No tool can
 * set a file's time of change back.
 */
final class EarlierCopy {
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
          && ((FileTime) Files.getAttribute(stamp, "unix:ctime")).toMillis()
              > lastTransactionMillis(files)) {
        DurableFiles.write(note, "");
      }
      return Files.exists(note);
    } catch (IOException e) {
      // To take an original for a copy costs only room.
      LoggerFactory.getLogger(EarlierCopy.class).warn("{} may be a copy: {}", state, e.toString());
      return true;
    }
  }

  private static long lastTransactionMillis(Path files) throws IOException {
    File[] logs = FileTxnLog.getLogFiles(files.toFile().listFiles(), Long.MAX_VALUE);
    long lastMillis = Long.MAX_VALUE;
    if (logs.length == 0) {
      return lastMillis;
    }
    File newest = logs[logs.length - 1];
    try (var log =
        new FileTxnLog.FileTxnIterator(
            files.toFile(), Util.getZxidFromName(newest.getName(), FileTxnLog.LOG_FILE_PREFIX))) {
      for (boolean more = log.getHeader() != null; more; more = log.next()) {
        lastMillis = log.getHeader().getTime();
      }
    }
    return lastMillis;
  }
}
