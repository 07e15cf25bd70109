package tessera.server.ensemble;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.DurableFiles;

/**
 * An id beside ZooKeeper's files, which changes whenever they are seen to have lost their past. A
 * copy of the files gets a new one, since it may be a backup: no copy keeps a file's inode and time
 * of change, even one that is written over the original. A snapshot of the whole device does.
 */
final class DiskId {
  private static final Logger LOG = LoggerFactory.getLogger(DiskId.class);

  private final Path files;
  private final Path file;
  private final Path inode;
  private volatile long id;

  DiskId(Path files) {
    this.files = files;
    file = files.resolve("disk-id");
    inode = files.resolve("disk-id-inode");
  }

  long get() {
    return id;
  }

  void load() throws IOException {
    Optional<String> saved = DurableFiles.readSealed(file);
    try (DirectoryStream<Path> snapshots = Files.newDirectoryStream(files, "snapshot.*")) {
      if (saved.isPresent()
          && DurableFiles.readSealed(inode).equals(Optional.of(presentInode()))
          && snapshots.iterator().hasNext()) {
        id = Long.parseLong(saved.get());
        return;
      }
    }
    renew();
  }

  void renew() throws IOException {
    id = ThreadLocalRandom.current().nextLong();
    Files.deleteIfExists(file);
    try {
      DurableFiles.writeSealed(file, Long.toString(id));
      DurableFiles.writeSealed(inode, presentInode());
    } catch (IOException e) {
      // A member whose disk is full must still tell the others how far its history reaches.
      LOG.debug("the disk gets another id at the next start: {}", e.toString());
    }
  }

  private String presentInode() throws IOException {
    return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "unix:ctime");
  }
}
